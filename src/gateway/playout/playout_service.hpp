#pragma once

#include "cell/last_hop_scheduler.hpp"
#include "consumer/consumer.hpp"
#include "gateway/playout/player_service.hpp"

namespace ridgecast::gateway {

/// Supplies a LastHopScheduler with segments from the mesh, with one fetch for any number of
/// players. It fetches ahead of each player, so that live requests are pending before their segment
/// is published. It does no I/O and keeps no state for a player between requests.
class PlayoutService : public PlayerService {
 public:
  /// `cell` is null without an access radio.
  PlayoutService(Environment& environment, Consumer& consumer, SegmentTransport& transport,
                 cell::Cell* cell);
  ~PlayoutService() override;

  OperationHandle serve_request(const PlayerRequest& request, PlayerConnection connection) override;
  ResponseQueue* get_response_queue() override { return scheduler_.get_response_queue(); }
  LiveEdgeTracker& get_live_edges() override { return live_edges_; }
  std::optional<Segment> find_base_layer(SegmentKey key) const override;
  Duration estimate_burst_time(SegmentKey key) override;
  unsigned estimate_layer_count(const StreamPtr& stream) override {
    return limit_to_mesh(stream, scheduler_.get_layer_limit());
  }
  cell::LastHopScheduler& get_scheduler() { return scheduler_; }

  /// Ends within kMaxRequestLifetime. The handle must not outlive this service.
  [[nodiscard]] OperationHandle fetch_segment(const PlayerRequest& request,
                                              const cell::LayerPlan& plan,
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

 private:
  class SharedFetch;
  class Waiter;

  /// Returns the fetch of a segment, new and idle if there is none.
  std::shared_ptr<SharedFetch> get_fetch(const StreamPtr& stream, SegmentNumber segment);
  /// Returns how many of `layer_count` layers the mesh is expected to supply.
  unsigned limit_to_mesh(const StreamPtr& stream, unsigned layer_count);
  void prefetch_after(const PlayerRequest& request, unsigned layer_count);

  Environment& environment_;
  Consumer& consumer_;
  const SegmentTransport& transport_;
  LiveEdgeTracker live_edges_;
  std::map<SegmentKey, std::shared_ptr<SharedFetch>> fetches_;
  cell::LastHopScheduler scheduler_;
};

}  // namespace ridgecast::gateway
