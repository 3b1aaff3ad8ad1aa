#pragma once

#include "custody/distant_messages.hpp"
#include "custody/fetch_queue.hpp"
#include "custody/holder_map.hpp"
#include "custody/surplus_releaser.hpp"

namespace ridgecast::custody {

/// Keeps fourth copies for distant custodians. They are outside the ledger: no receipt lists them,
/// and the store evicts them when custody needs the room. On the disk they are the stored segments
/// that SurplusReleaser lists as released, which no release takes into custody at its start.
class DistantCopyHolder {
 public:
  struct Listeners {
    std::function<void(StreamId)> on_stored;
    /// Runs for a copy that has entered the ledger, because its custodians are gone.
    std::function<void(SegmentKey)> on_promoted;
  };

  DistantCopyHolder(const CustodyContext& context, std::uint64_t capacity_bytes, Ledger& ledger,
                    SurplusReleaser& releaser, FetchQueue& fetch_queue, const HolderMap& map,
                    Listeners listeners);

  void on_offer(NodeId source, const DistantOffer& offer);
  void set_battery_low(bool is_low) { is_battery_low_ = is_low; }
  const SegmentSets& get_segments() const { return held_sets_; }
  bool has_copy(SegmentKey key) const;
  /// Stops keeping `key` as a fourth copy. The store may then evict it, unless it is pinned.
  void forget_copy(SegmentKey key);

 private:
  /// The segments of one stream that have yet to be fetched, and the custodian that has them.
  struct Backlog {
    NodeId source{};
    SegmentSet segments;
  };

  bool has_room() const;
  unsigned estimate_min_hop_count(NodeId source, const DistantOffer& offer) const;
  void add_copy(SegmentKey key);
  void run_fetches();
  /// Returns false if a fetch has failed or been slow.
  bool remove_ended_fetches();
  std::optional<FetchQueue::Request> take_next_request();
  /// Forgets the copies of `stream` that are out of custody.
  void review_stream(StreamId stream);
  void review_copies();
  void promote_copy(SegmentKey key, std::span<const NodeId> custodians);

  const CustodyContext& context_;
  std::uint64_t capacity_bytes_;
  Ledger& ledger_;
  SurplusReleaser& releaser_;
  FetchQueue& fetch_queue_;
  const HolderMap& map_;
  Listeners listeners_;
  /// Their sum is DistantReply::epoch.
  std::optional<std::uint32_t> first_epoch_;
  std::uint32_t loss_count_ = 0;
  bool is_battery_low_ = false;
  SegmentSets held_sets_;
  /// It overestimates after an eviction, until the next review.
  std::uint64_t held_bytes_ = 0;
  /// The copies for which the previous review found no custodian in reach.
  SegmentSets orphaned_sets_;
  /// The custodian that last offered each held stream, and those heard since the previous review.
  std::map<StreamId, NodeId> sources_;
  std::set<NodeId> heard_sources_;
  std::map<StreamId, Backlog> backlogs_;
  std::map<SegmentKey, TimePoint> fetch_start_times_;
  TimePoint paused_until_ = TimePoint::min();
  Duration pause_{};
  Timer fetch_timer_;
  Timer review_timer_;
};

}  // namespace ridgecast::custody
