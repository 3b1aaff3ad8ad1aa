#pragma once

#include "consumer/consumer.hpp"
#include "gateway/playout/live_edge_tracker.hpp"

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
  /// The most layers to fetch ahead for the player's next requests, if not `max_layer_count`.
  std::optional<unsigned> prefetch_layer_count;
  /// The response will have only the sound of the base layer.
  bool is_sound_only = false;
};

/// Serves segments to any number of players with one fetch for each segment. It chooses the
/// layers, and fetches ahead of each player, so that live requests are pending before their segment
/// is published. It does no I/O and keeps no state for a player between requests.
class PlayoutService {
 public:
  PlayoutService(Environment& environment, Consumer& consumer, const SegmentTransport& transport);
  ~PlayoutService();

  /// Ends within kMaxRequestLifetime. The handle must not outlive this service.
  [[nodiscard]] OperationHandle fetch_segment(const PlayerRequest& request,
                                              Callback<Segment> on_done);
  /// See LiveEdgeTracker::find_live_edge().
  [[nodiscard]] OperationHandle find_live_edge(const StreamPtr& stream,
                                               Callback<SegmentNumber> on_done) {
    return live_edges_.find_live_edge(stream, std::move(on_done));
  }
  /// See LiveEdgeTracker::estimate_live_position().
  Duration estimate_live_position(const StreamPtr& stream, SegmentNumber segment) {
    return live_edges_.estimate_live_position(
        stream, segment, transport_.estimate_publication_time({stream->id, segment}));
  }
  LiveEdgeTracker& get_live_edges() { return live_edges_; }
  /// Returns how many of the requested layers the mesh is expected to supply.
  unsigned choose_layer_count(const PlayerRequest& request);

 private:
  class SharedFetch;
  class Waiter;

  /// Returns the fetch of a segment, new and idle if there is none.
  std::shared_ptr<SharedFetch> get_fetch(const StreamPtr& stream, SegmentNumber segment);
  void prefetch_after(PlayerRequest request);

  Environment& environment_;
  Consumer& consumer_;
  const SegmentTransport& transport_;
  LiveEdgeTracker live_edges_;
  std::map<SegmentKey, std::shared_ptr<SharedFetch>> fetches_;
};

}  // namespace ridgecast::gateway
