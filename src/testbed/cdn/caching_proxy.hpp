#pragma once

#include "gateway/playout/live_edge_tracker.hpp"
#include "gateway/playout/response_queue.hpp"
#include "testbed/browser/http_server.hpp"
#include "testbed/cdn/upstream_fetch.hpp"

namespace ridgecast::testbed {

/// The `cdn` baseline: a caching HTTP proxy on each pole, and the origin server on each publisher.
/// It collapses the requests for one rendition of one segment, holds a live request until its
/// segment is published, and answers phones first come, first served.
class CachingProxy final : public HttpServer {
 public:
  explicit CachingProxy(HttpHost& host);
  ~CachingProxy() override;

  /// Caches `rendition` and answers the requests that wait for it.
  void store_rendition(RenditionKey key, const Result<RenditionPtr>& rendition);

 private:
  struct Waiter final : Operation, gateway::WaiterHook {
    Callback<RenditionPtr> on_done;
  };
  struct PendingFetch {
    std::optional<UpstreamFetch> fetch;
    gateway::WaiterList<Waiter> waiters;
  };

  void serve_segment(ServerExchange& exchange, const StreamPtr& stream,
                     const HttpQuery& query) override;
  gateway::LiveEdgeTracker& get_live_edges() override { return live_edges_; }
  void queue_response(ServerExchange& exchange, const StreamPtr& stream, SegmentNumber segment,
                      const Result<RenditionPtr>& rendition);
  bool is_phone(Neighbor client) const;
  void steer_phone(Neighbor phone);

  TimePoint next_steering_at_;
  RenditionCache cache_;
  gateway::LiveEdgeTracker live_edges_;
  gateway::ResponseQueue phone_responses_;
  UpstreamPools upstream_pools_;
  std::map<RenditionKey, PendingFetch> pending_;
};

}  // namespace ridgecast::testbed
