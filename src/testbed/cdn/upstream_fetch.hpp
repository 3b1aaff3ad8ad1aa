#pragma once

#include "testbed/browser/http_host.hpp"
#include "testbed/cdn/rendition_cache.hpp"

namespace ridgecast::testbed {

/// Fetches one rendition from the next proxy towards its origin, over a pooled connection. If the
/// origin cannot supply it, the node's custody supplies the lowest rendition.
class UpstreamFetch {
 public:
  /// Ends within kMaxRequestLifetime. At the origin, it waits for an unpublished live segment.
  /// `on_done` must destroy the fetch.
  UpstreamFetch(HttpHost& host, StreamPtr stream, RenditionKey key, Callback<RenditionPtr> on_done);

 private:
  void check_upstream();
  void send_request(Neighbor next_hop);
  void on_response(const Result<Slices>& slices);
  void fetch_from_custody();
  void finish_fetch(Result<RenditionPtr> result);

  HttpHost& host_;
  Router& router_;
  StreamPtr stream_;
  RenditionKey key_;
  Callback<RenditionPtr> on_done_;
  TimePoint deadline_;
  std::unique_ptr<ClientExchange> exchange_;
  OperationHandle custody_fetch_;
  Timer timer_;
};

}  // namespace ridgecast::testbed
