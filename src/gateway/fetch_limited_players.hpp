#pragma once

#include "gateway/client_fetch_limiter.hpp"
#include "gateway/playout/player_service.hpp"

namespace ridgecast::gateway {

/// Passes the segment requests of HLS players and pages on within their client's fetch limit.
class FetchLimitedPlayers final : public PlayerService {
 public:
  /// The arguments outlive this object.
  FetchLimitedPlayers(Scheduler& scheduler, const SegmentTransport& transport,
                      PlayerService& players);

  OperationHandle serve_request(const PlayerRequest& request, PlayerConnection connection) override;
  ResponseQueue* get_response_queue() override { return players_.get_response_queue(); }
  LiveEdgeTracker& get_live_edges() override { return players_.get_live_edges(); }
  unsigned estimate_layer_count(const StreamPtr& stream) override {
    return players_.estimate_layer_count(stream);
  }

 private:
  Scheduler& scheduler_;
  PlayerService& players_;
  ClientFetchLimiter limiter_;
};

}  // namespace ridgecast::gateway
