#pragma once

#include <list>

#include "base/token_bucket.hpp"
#include "directory/push_repeater.hpp"

namespace ridgecast::directory {

/// Returns true for the first record of a name, which cannot concern a phone yet.
bool is_new_name(const RecordIndex& index, const Buffer& packet);

/// Floods new records: broadcasts each a few times, at a bounded rate. Reconciliation repairs what
/// the flood misses.
class RecordPusher {
 public:
  explicit RecordPusher(const Context& context);

  /// With no `source`, this node is the origin. Bulk records then get all their copies, because no
  /// other node could make up for a loss.
  void push_records(const Bundle& records, std::optional<Neighbor> source);
  /// Reports that `sender` has pushed `records`.
  void on_push_overheard(Neighbor sender, const Bundle& records);

 private:
  struct QueuedRecord {
    SignedRecord record;
    bool is_for_phones = false;
    unsigned remaining_count = 0;
    /// The record is one of many new names, and neighbours' broadcasts can suppress it.
    bool is_bulk = false;
    unsigned overheard_count = 0;
    bool was_broadcast = false;
  };

  /// Returns as many records from the front of the queue as fit one frame.
  RecordPush fill_frame() const;
  void schedule_broadcast(Duration min_delay);
  void broadcast_next_bundle();
  void repeat_new_versions();

  const Context& context_;
  std::list<QueuedRecord> queue_;
  PushRepeater repeater_{context_};
  TokenBucket full_flood_limit_{2s, 12};
  Timer timer_;
  /// A phone whose link fails too briefly to stall its video has no reason to resolve the name
  /// again, so the first record of a feed's new version is repeated to phones for longer than that.
  std::list<QueuedRecord> new_versions_;
  Timer repeat_timer_;
};

}  // namespace ridgecast::directory
