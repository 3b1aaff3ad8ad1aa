#pragma once

#include <list>

#include "base/token_bucket.hpp"
#include "directory/context.hpp"

namespace ridgecast::directory {

/// Floods new records: broadcasts each a few times, at a bounded rate. Reconciliation repairs what
/// the flood misses.
class RecordPusher {
 public:
  explicit RecordPusher(const Context& context);

  void push_records(const Bundle& records);
  /// Reports that a neighbour has broadcast `records`.
  void on_push_overheard(const Bundle& records);

 private:
  struct QueuedRecord {
    SignedRecord record;
    bool is_for_phones = false;
    unsigned remaining_count = 0;
    /// The record is one of many new names, and neighbours' broadcasts can suppress it.
    bool is_bulk = false;
    unsigned overheard_count = 0;
  };

  void schedule_broadcast(Duration min_delay);
  void broadcast_next_bundle();

  const Context& context_;
  std::list<QueuedRecord> queue_;
  TokenBucket full_flood_limit_{2s, 12};
  Timer timer_;
};

}  // namespace ridgecast::directory
