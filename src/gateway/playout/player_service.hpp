#pragma once

#include "cell/player_request.hpp"
#include "cell/response_queue.hpp"
#include "gateway/playout/live_edge_tracker.hpp"

namespace ridgecast::gateway {

using cell::kPageFileDelay;
using cell::kThumbnailDelay;
using cell::PlayerConnection;
using cell::PlayerRequest;
using cell::PlayerResponse;
using cell::ResponseQueue;

/// Returns the key under which `segment` is cached, which for a cut is its source's.
inline SegmentKey get_cache_key(const Stream& stream, SegmentNumber segment) {
  return stream.cut ? SegmentKey{stream.cut->source, stream.cut->first_segment + segment}
                    : SegmentKey{stream.id, segment};
}

/// Answers players' segment requests: Ridgecast's PlayoutService, or a baseline's proxy.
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
  /// Returns the base layer of `key`, if it has arrived for a request that waits for further
  /// layers.
  virtual std::optional<Segment> find_base_layer(SegmentKey /*key*/) const { return std::nullopt; }
  /// Returns how long the access radio takes to send a segment before `key` to all of its viewers.
  virtual Duration estimate_burst_time(SegmentKey /*key*/) { return 0s; }
  /// Returns how many layers of `stream` a viewer here can expect.
  virtual unsigned estimate_layer_count(const StreamPtr& stream) = 0;
};

}  // namespace ridgecast::gateway
