#pragma once

#include "custody/inventory_collector.hpp"
#include "custody/replicator.hpp"
#include "custody/segment_set_table.hpp"

namespace ridgecast::custody {

/// Counts the copies of the segments that a publisher has released, evicted ones included. It asks
/// the poles what they have in custody after the publisher's start, whenever a holder may have lost
/// copies, and repeatedly while a segment has too few.
class CopyMonitor {
 public:
  CopyMonitor(const CustodyContext& context, Ledger& ledger, Replicator& replicator,
              const SegmentSetTable& released);

  void schedule_count(StreamId stream);
  void schedule_all_counts();
  /// Returns false if `body` is not a pole's answer.
  bool on_datagram(NodeId source, ByteSpan body);
  /// Discards the result for `key`, for which new receipts have been or will be collected.
  void discard_count(SegmentKey key);
  void erase_stream(StreamId stream);

  /// Returns the released segments that have fewer than kCustodyCopyCount complete copies.
  SegmentSet list_degraded_segments(StreamId stream) const;
  /// Returns those of them that neither this node nor a pole in reach has whole.
  SegmentSet list_lost_segments(StreamId stream) const;
  /// Returns the fewest copies of a degraded segment; 0 if not counted since this node started.
  unsigned get_min_copy_count(StreamId stream) const;
  /// Returns true from a holder's notice of its sleep until `stream` has been counted without it.
  bool is_count_outdated(StreamId stream) const { return outdated_streams_.contains(stream); }

 private:
  struct StreamState {
    TimePoint due_at = TimePoint::max();
    unsigned min_copy_count = 0;
    /// The segments of which no pole of the site has a complete copy, and when they last grew.
    SegmentSet absent_segments;
    TimePoint absent_since;
  };
  /// One round of queries.
  struct Count {
    StreamPtr stream;
    /// Those that were released when it began.
    SegmentSet segments;
    bool is_site_wide = false;
    unsigned sleep_count = 0;
  };

  bool has_pole_in_reach() const;
  void start_due_count();
  void start_count(StreamPtr stream, bool is_site_wide);
  void finish_count(const Count& count, const InventoryCollector& collector);
  /// Copies the result to the obligations of `stream`. `copied_segments` may still have a copy.
  void update_obligations(StreamId stream, const SegmentSet& copied_segments);
  void schedule_retry(StreamId stream);

  const CustodyContext& context_;
  Ledger& ledger_;
  Replicator& replicator_;
  const SegmentSetTable& released_;
  /// It is durable, so that a restart out of range does not make a publication safe again.
  SegmentSetTable degraded_;
  std::map<StreamId, StreamState> streams_;
  /// How many times a holder has announced a sleep.
  unsigned sleep_count_ = 0;
  std::set<StreamId> outdated_streams_;
  std::unique_ptr<InventoryCollector> collector_;
  TimePoint next_site_wide_at_ = TimePoint::min();
  Timer timer_;
};

}  // namespace ridgecast::custody
