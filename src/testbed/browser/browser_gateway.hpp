#pragma once

#include "gateway/playout/viewer_scheduler.hpp"
#include "testbed/browser/http_server.hpp"

namespace ridgecast::testbed {

/// Serves a pole's simulated browsers through the ViewerScheduler that its HTTP gateway also uses.
class BrowserGateway final : public HttpServer {
 public:
  /// Returns the payload of one layer, in slices of the given size.
  using LayerSlicer = std::function<Slices(const Segment&, unsigned layer, std::size_t slice_size)>;

  BrowserGateway(HttpHost& host, LayerSlicer slice_layer);
  ~BrowserGateway() override { stop_server(); }

 private:
  void serve_segment(ServerExchange& exchange, const StreamPtr& stream,
                     const HttpQuery& query) override;
  gateway::LiveEdgeTracker& get_live_edges() override { return playout_.get_live_edges(); }

  LayerSlicer slice_layer_;
  gateway::PlayoutService playout_;
  gateway::ViewerScheduler scheduler_;
};

}  // namespace ridgecast::testbed
