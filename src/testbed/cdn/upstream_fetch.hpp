#pragma once

#include <map>

#include "testbed/browser/http_host.hpp"
#include "testbed/browser/messages.hpp"
#include "testbed/cdn/connection_pool.hpp"
#include "testbed/cdn/rendition_cache.hpp"

namespace ridgecast::testbed {

using UpstreamPools = std::map<Neighbor, ConnectionPool>;

RenditionKey decode_rendition_request(const Message& request);

/// Fetches one rendition from the next proxy towards its origin, over a pooled connection. If the
/// origin cannot supply it, the node's custody supplies the lowest rendition.
class UpstreamFetch {
 public:
  /// Ends within kMaxRequestLifetime. At the origin, it waits for an unpublished live segment.
  /// `on_done` must destroy the fetch.
  UpstreamFetch(HttpHost& host, UpstreamPools& pools, StreamPtr stream, RenditionKey key,
                Callback<RenditionPtr> on_done);

 private:
  void check_upstream();
  void send_request(Neighbor next_hop);
  void on_response(const Slices& slices);
  void fetch_from_custody();
  void finish_fetch(Result<RenditionPtr> result);

  HttpHost& host_;
  UpstreamPools& pools_;
  Router& router_;
  StreamPtr stream_;
  RenditionKey key_;
  Callback<RenditionPtr> on_done_;
  TimePoint deadline_;
  std::unique_ptr<TcpSocket> socket_;
  std::optional<TimePoint> response_start_;
  TimePoint next_keepalive_at_;
  OperationHandle custody_fetch_;
  Timer timer_;
};

}  // namespace ridgecast::testbed
