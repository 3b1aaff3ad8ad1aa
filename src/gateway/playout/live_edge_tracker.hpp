#pragma once

#include "base/environment.hpp"
#include "consumer/consumer.hpp"
#include "consumer/delay_controller.hpp"

namespace ridgecast::gateway {

/// Remembers the newest segment of each live stream in use, so that all players of a stream cause
/// at most one query in the mesh for each segment duration.
class LiveEdgeTracker {
 public:
  LiveEdgeTracker(Environment& environment, Consumer& consumer);
  ~LiveEdgeTracker();

  /// Finds the newest published segment. The handle must not outlive this tracker.
  [[nodiscard]] OperationHandle find_live_edge(const StreamPtr& stream,
                                               Callback<SegmentNumber> on_done);
  /// Reports that the base layer of `key` has arrived.
  std::optional<SegmentNumber> find_rounded_edge(StreamId stream, SegmentNumber interval) const;
  void prefetch_live_edge(const StreamPtr& stream);
  void record_arrival(SegmentKey key, std::optional<TimePoint> published_at);
  /// Reports that all the fetched layers of one segment arrived `elapsed` after its publication.
  void record_layer_transit_time(StreamId stream, Duration elapsed);
  /// Records the path's present `base_transit_time`, and returns what is known of `stream`.
  TransitEstimator update_transit(StreamId stream, Duration base_transit_time);
  /// Returns the stream time up to which the camera has captured by now, or zero unless `stream` is
  /// a running feed. `segment` exists. A player's live delay is the result minus its position.
  Duration estimate_live_position(const StreamPtr& stream, SegmentNumber segment,
                                  std::optional<TimePoint> published_at);

 private:
  class Waiter;
  struct Feed;

  /// Returns null if the table is full.
  Feed* acquire_feed(StreamId stream);
  void query_live_edge(const StreamPtr& stream, Feed& feed, Duration lifetime = kSegmentDuration);

  Environment& environment_;
  Consumer& consumer_;
  std::map<StreamId, std::unique_ptr<Feed>> feeds_;
};

}  // namespace ridgecast::gateway
