#pragma once

#include "cell/response_queue.hpp"
#include "consumer/layer_policy.hpp"
#include "testbed/browser/gateway_server.hpp"
#include "testbed/cdn/caching_proxy.hpp"

namespace ridgecast::testbed {

/// The `cdn` baseline behind Ridgecast's page, admission, steering and handling of dozing phones.
/// Each viewer's rendition follows its own throughput, as in an HLS player, and responses go first
/// come, first served.
class CdnBackend final : public GatewayBackend, public gateway::PlayerService {
 public:
  CdnBackend(HttpHost& host, std::vector<std::uint32_t> rendition_kbps);
  ~CdnBackend() override;

  CachingProxy& get_proxy() { return proxy_; }

  gateway::PlayerService& get_players() override { return *this; }
  MessageBody build_body(const gateway::PlayerResponse& response) override;
  /// Its player falls back to the lowest rendition early, so it is best with the longest buffer.
  std::optional<Duration> get_fixed_live_delay() const override { return PlayoutTarget::kMaxDelay; }
  OperationHandle serve_pole(const Message& request,
                             const std::function<void(const Message&)>& send_response) override;

  OperationHandle serve_request(const gateway::PlayerRequest& request,
                                gateway::PlayerConnection connection) override;
  gateway::ResponseQueue* get_response_queue() override {
    return responses_ ? &*responses_ : nullptr;
  }
  gateway::LiveEdgeTracker& get_live_edges() override { return live_edges_; }
  unsigned estimate_layer_count(const StreamPtr& /*stream*/) override { return 1; }

 private:
  class Request;

  /// Returns the throughput history that the viewer's player would hold.
  std::shared_ptr<LayerPolicy> get_policy(ViewerId viewer, const gateway::PlayerRequest& request);

  HttpHost& host_;
  std::vector<std::uint32_t> rendition_kbps_;
  CachingProxy proxy_;
  gateway::LiveEdgeTracker live_edges_;
  std::optional<gateway::ResponseQueue> responses_;
  std::map<ViewerId, std::pair<StreamId, std::shared_ptr<LayerPolicy>>> policies_;
};

}  // namespace ridgecast::testbed
