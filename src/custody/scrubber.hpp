#pragma once

#include "custody/fetch_queue.hpp"
#include "custody/ledger.hpp"

namespace ridgecast::custody {

/// Slowly reads and verifies every segment in custody, and fetches the corrupt parts again. It
/// reports each lost segment once.
class Scrubber {
 public:
  /// `on_damage` runs each time that a stored segment turns out to be damaged.
  Scrubber(const CustodyContext& context, Ledger& ledger, FetchQueue& fetch_queue,
           std::function<void()> on_damage);

  /// Records that this pole lacks layers of `key` that it has acknowledged.
  void record_loss(SegmentKey key);
  /// Returns true if every read has failed or stalled for some time. A pass of the scrub would
  /// take a day to find all the lost copies.
  bool is_disk_unreadable() const;

 private:
  void on_corruption(SegmentKey stored_key);
  void mark_damaged(SegmentKey key);
  void on_tick();
  void report_losses();
  void verify_next_segment();
  void verify_segment(SegmentKey key);
  /// Returns false if `key` needs no repair.
  bool request_repair(SegmentKey key);

  const CustodyContext& context_;
  Ledger& ledger_;
  FetchQueue& fetch_queue_;
  std::function<void()> on_damage_;
  SegmentKey cursor_;
  std::set<SegmentKey> damaged_keys_;
  /// The recent losses. Several nodes' audits reveal the same ones.
  std::set<SegmentKey> lost_keys_;
  TimePoint last_loss_at_;
  /// The start of the first read since the last that succeeded.
  std::optional<TimePoint> failing_since_;
  std::size_t unreported_count_ = 0;
  OperationHandle prefetch_;
  Timer timer_;
};

}  // namespace ridgecast::custody
