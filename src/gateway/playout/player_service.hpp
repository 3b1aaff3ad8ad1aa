#pragma once

#include "cell/cell.hpp"
#include "gateway/playout/live_edge_tracker.hpp"
#include "gateway/playout/response_queue.hpp"

namespace ridgecast::gateway {

/// One segment request of a player that has no node of its own.
struct PlayerRequest {
  StreamPtr stream;
  SegmentNumber segment = 0;
  unsigned max_layer_count = kMaxLayerCount;
  /// How long the player can wait for enhancement layers; 0 asks for the quickest answer. Absent:
  /// one second for a prefetched segment, and 0 for any other, which is a start or a seek.
  std::optional<Duration> enhancement_timeout;
  /// How long the player can go on without the segment, if it says so.
  std::optional<Duration> buffered_time;
  /// How long the player has already been starting or frozen.
  Duration stalled_time{};
  /// The player says that its session has begun. A pole believes that only of one it knows.
  bool is_playing = false;
  /// The layer count of the player's previous segment, which another pole may have sent.
  unsigned received_layer_count = 0;
  /// The most layers to fetch ahead for the player's next requests, if not `max_layer_count`.
  std::optional<unsigned> prefetch_layer_count;
  /// The response will have only the sound of the base layer.
  bool is_sound_only = false;
  /// The live segment exceeds the delay limit. The player may skip the next ones, so they are not
  /// prefetched.
  bool is_overdue = false;
  /// Sets the thresholds with which `buffered_time` is compared.
  PlayoutTarget target;
};

/// Returns the key under which `segment` is cached, which for a cut is its source's.
inline SegmentKey get_cache_key(const Stream& stream, SegmentNumber segment) {
  return stream.cut ? SegmentKey{stream.cut->source, stream.cut->first_segment + segment}
                    : SegmentKey{stream.id, segment};
}

struct PlayerResponse {
  /// ErrorCode::over_capacity is a refusal.
  Result<Segment> segment;
  AccessCategory category = AccessCategory::video;
  std::chrono::seconds retry_after{};
  /// When a live segment was published, if that is known.
  std::optional<TimePoint> published_at;
};

/// `admission` is not `admitted`.
inline Error to_error(cell::Admission admission) {
  return admission == cell::Admission::moved
             ? Error{ErrorCode::not_ready, "this phone is being moved to another pole"}
             : Error{ErrorCode::over_capacity, "this pole's radio has no room for another viewer"};
}

/// The connection on which one request arrived.
struct PlayerConnection {
  /// Absent for a player on this device, which uses no airtime.
  std::optional<cell::Client> client;
  /// Runs once, and must not destroy the request's handle.
  std::function<void(const PlayerResponse&)> send_response;
  /// Returns the bytes that the client has not acknowledged: SIOCOUTQ and what is queued before it.
  std::function<std::size_t()> get_outstanding_bytes;
  /// Optional. Returns true if those bytes wait for the client to read, and so take no airtime.
  std::function<bool()> is_receiver_stalled;
  /// Identifies the client's address, or the one that a proxy names. Its connections share limits.
  std::optional<std::size_t> address_hash;
};

/// Answers players' segment requests: Ridgecast's ViewerScheduler, or a baseline's proxy.
class PlayerService {
 public:
  virtual ~PlayerService() = default;

  /// Keep the handle until the client has the response. It must not outlive this service.
  [[nodiscard]] virtual OperationHandle serve_request(const PlayerRequest& request,
                                                      PlayerConnection connection) = 0;
  /// Returns the queue of the access radio, or null without one. A response that follows no request
  /// at once, or exceeds a few frames, must wait in it.
  virtual ResponseQueue* get_response_queue() = 0;
  virtual LiveEdgeTracker& get_live_edges() = 0;
  /// Returns how many layers of `stream` a viewer here can expect.
  virtual unsigned estimate_layer_count(const StreamPtr& stream) = 0;
};

/// How long a response other than a segment yields to segments.
inline constexpr Duration kPageFileDelay = 2s;
inline constexpr Duration kThumbnailDelay = 60s;

}  // namespace ridgecast::gateway
