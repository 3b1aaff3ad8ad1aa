#pragma once

#include "custody/replicator.hpp"
#include "custody/segment_set_table.hpp"

namespace ridgecast::custody {

/// Releases a pole's surplus copies: those that it has never acknowledged to a publisher, once
/// kCustodyCopyCount other poles have verified theirs.
///
/// A pole that is asked to confirm a copy abandons its own attempt to release it. Of any poles that
/// release a segment, the last to begin was therefore confirmed by three that keep it.
class SurplusReleaser {
 public:
  /// `on_released` runs after releases, and must make the other nodes audit this pole.
  SurplusReleaser(const CustodyContext& context, Ledger& ledger, Replicator& replicator,
                  std::function<void()> on_released);

  /// Returns false if `receipt` does not answer the current attempt.
  bool on_receipt_received(NodeId source, const Receipt& receipt);
  void abandon_release(SegmentKey key) { attempts_.erase(key); }
  /// Returns true if this pole has released `key`, and has not taken it again.
  bool is_released(SegmentKey key) const;
  void forget_release(SegmentKey key);
  /// Records that this pole has no custody of `key`, although it may store it.
  void mark_released(SegmentKey key) {
    released_.add_segments(key.stream, key.segment, key.segment + 1);
  }
  void commit_marks() { released_.commit_changes(); }

 private:
  struct Attempt {
    std::set<NodeId> pending_poles;
    /// The layer count that each pole with a charged battery has verified.
    std::vector<unsigned> confirmed_counts;
  };

  /// Returns the poles that may hold `obligation`, and have been in reach for some time.
  std::vector<NodeId> list_candidates(const Obligation& obligation);
  bool is_pole_stable(NodeId pole);
  void start_next_batch();
  /// Returns true if it has released `key`.
  bool try_release_copy(SegmentKey key, const Attempt& attempt);
  /// In the earliest releases a publisher's withdrawal ended custody. What they have evicted for
  /// that reason is not lost.
  void release_evicted_segments();
  void review_stream(StreamId stream);

  const CustodyContext& context_;
  Ledger& ledger_;
  Replicator& replicator_;
  /// Tells a released copy from a lost one.
  SegmentSetTable released_;
  std::map<NodeId, TimePoint> reachable_since_;
  /// The last key that the current pass over the ledger has visited.
  std::optional<SegmentKey> cursor_;
  /// It is drawn for each batch, so that no earlier receipt counts.
  std::uint64_t nonce_ = 0;
  std::map<SegmentKey, Attempt> attempts_;
  TimePoint next_notice_at_ = TimePoint::min();
  Timer batch_timer_;
  Timer notice_timer_;
};

}  // namespace ridgecast::custody
