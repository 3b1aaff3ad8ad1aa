#pragma once

#include "consumer/consumer.hpp"
#include "gateway/playout/player_service.hpp"

namespace ridgecast::gateway {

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
