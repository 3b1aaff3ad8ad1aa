#pragma once

#include "consumer/consumer.hpp"
#include "gateway/playout/access_budget.hpp"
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
};

/// Serves segments to any number of players with one fetch for each segment. It chooses the
/// layers, and fetches ahead of each player, so that live requests are pending before their segment
/// is published. It does no I/O and keeps no state for a player between requests.
class PlayoutService {
 public:
  /// `access_face` is the radio that carries the players' traffic, or null if none does.
  PlayoutService(Environment& environment, Consumer& consumer, Face* access_face);
  ~PlayoutService();

  /// Ends within kMaxRequestLifetime. The handle must not outlive this service.
  [[nodiscard]] OperationHandle fetch_segment(const PlayerRequest& request,
                                              Callback<Segment> on_done);
  /// See LiveEdgeTracker::find_live_edge().
  [[nodiscard]] OperationHandle find_live_edge(const StreamPtr& stream,
                                               Callback<SegmentNumber> on_done) {
    return live_edges_.find_live_edge(stream, std::move(on_done));
  }
  LiveEdgeTracker& get_live_edges() { return live_edges_; }
  AccessBudget& get_budget() { return budget_; }

 private:
  class SharedFetch;
  class Waiter;

  unsigned choose_layer_count(const PlayerRequest& request);
  /// Returns the fetch of a segment, new and idle if there is none.
  std::shared_ptr<SharedFetch> get_fetch(const StreamPtr& stream, SegmentNumber segment);
  void prefetch_after(const PlayerRequest& request);

  Environment& environment_;
  Consumer& consumer_;
  AccessBudget budget_;
  LiveEdgeTracker live_edges_;
  std::map<SegmentKey, std::shared_ptr<SharedFetch>> fetches_;
};

}  // namespace ridgecast::gateway
