#pragma once

#include "gateway/playout/playout_service.hpp"
#include "gateway/playout/request_limiter.hpp"
#include "gateway/playout/response_queue.hpp"

namespace ridgecast::gateway {

/// Shares a pole's access radio among its browsers. A request passes the client's RequestLimiter
/// and the Cell's admission, gets its segment from the PlayoutService, and waits in the
/// ResponseQueue. It loses the enhancement layers that would make any base layer late.
class ViewerScheduler : public PlayerService {
 public:
  /// With a null `cell`, every request is answered as soon as its segment arrives.
  ViewerScheduler(Environment& environment, PlayoutService& playout, SegmentTransport& transport,
                  cell::Cell* cell);

  OperationHandle serve_request(const PlayerRequest& request, PlayerConnection connection) override;
  ResponseQueue* get_response_queue() override { return responses_ ? &*responses_ : nullptr; }
  LiveEdgeTracker& get_live_edges() override { return playout_.get_live_edges(); }
  unsigned estimate_layer_count(const StreamPtr& stream) override {
    return playout_.choose_layer_count({.stream = stream, .max_layer_count = layer_limit_});
  }

  std::size_t count_viewers() const { return cell_ != nullptr ? cell_->count_browsers() : 0; }
  /// Returns the layer ceiling of the latest request that accepted all layers.
  unsigned get_layer_limit() const { return layer_limit_; }
  /// Returns the access radio's TCP goodput in bytes a second, or 0 without a radio.
  double estimate_byte_capacity() { return responses_ ? responses_->get_byte_capacity() : 0; }

 private:
  class ScheduledRequest;

  /// Gives the cell the state of the ResponseQueue, at most once in each socket poll period.
  void update_cell();
  /// Tells the cell, and pauses enhancement layers, if waiting responses are short of time.
  void check_slack();

  Environment& environment_;
  PlayoutService& playout_;
  SegmentTransport& transport_;
  cell::Cell* cell_;
  RequestLimiter limiter_;
  std::optional<ResponseQueue> responses_;
  TimePoint next_update_at_ = TimePoint::min();
  unsigned layer_limit_ = kMaxLayerCount;
};

}  // namespace ridgecast::gateway
