#pragma once

#include "base/token_bucket.hpp"
#include "gateway/playout/playout_service.hpp"
#include "gateway/playout/request_limiter.hpp"
#include "gateway/playout/response_queue.hpp"
#include "gateway/playout/viewer_table.hpp"
#include "link/link_layer.hpp"

namespace ridgecast::gateway {

struct PlayerResponse {
  /// ErrorCode::over_capacity is a refusal. ErrorCode::not_ready means that the phone has been
  /// asked to move to another pole.
  Result<Segment> segment;
  AccessCategory category = AccessCategory::video;
  std::chrono::seconds retry_after{};
};

/// The connection on which one request arrived.
struct PlayerConnection {
  /// Absent for a player on this device, which uses no airtime.
  std::optional<ViewerId> viewer;
  /// Runs once, and must not destroy the request's handle.
  std::function<void(const PlayerResponse&)> send_response;
  /// See QueuedResponse.
  std::function<std::size_t()> get_outstanding_bytes;
  /// Returns the phone's address on the access radio, if it is known.
  std::function<std::optional<LinkAddress>()> find_station;
};

/// Shares a pole's access radio among its browsers. A request passes the client's RequestLimiter
/// and the ViewerTable, gets its segment from the PlayoutService, and waits in the ResponseQueue.
/// It loses the enhancement layers that would make any base layer late.
class ViewerScheduler {
 public:
  /// With a null `access_face`, every request is answered as soon as its segment arrives.
  ViewerScheduler(Environment& environment, PlayoutService& playout, SegmentTransport& transport,
                  Face* access_face);

  /// Keep the handle until the client has the response. It must not outlive this scheduler.
  [[nodiscard]] OperationHandle serve_request(const PlayerRequest& request,
                                              PlayerConnection connection);
  std::size_t count_viewers() { return viewers_.count_viewers(); }
  /// Returns the layer ceiling of the latest request that accepted all layers.
  unsigned get_layer_limit() const { return layer_limit_; }
  /// Returns the access radio's TCP goodput in bytes a second, or 0 without a radio.
  double estimate_byte_capacity() const;

 private:
  class ScheduledRequest;

  /// Applies to browsers, to node phones and to neighbouring poles on the same channel.
  void pause_enhancement_layers();
  void record_delivery(std::size_t byte_count, std::optional<Duration> backlog_time);

  Environment& environment_;
  PlayoutService& playout_;
  SegmentTransport& transport_;
  Face* access_face_;
  RequestLimiter limiter_;
  ViewerTable viewers_;
  TokenBucket start_waits_;
  ResponseQueue responses_;
  // Exponentially decaying sums for TCP alone. The face's own service time also counts the small
  // frames of node phones, and the time that they wait behind TCP.
  double delivered_frame_count_ = 0;
  double delivery_seconds_ = 0;
  TimePoint delivered_at_;
  unsigned layer_limit_ = kMaxLayerCount;
};

/// Returns the radio that phones use, or null if `link` has none.
Face* find_access_face(LinkLayer& link);

}  // namespace ridgecast::gateway
