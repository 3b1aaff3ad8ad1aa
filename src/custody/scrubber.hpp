#pragma once

#include "custody/fetch_queue.hpp"
#include "custody/ledger.hpp"

namespace ridgecast::custody {

/// Slowly reads and verifies every segment in custody, and fetches the corrupt parts again.
class Scrubber {
 public:
  Scrubber(const CustodyContext& context, Ledger& ledger, FetchQueue& fetch_queue);

 private:
  void on_corruption(SegmentKey stored_key);
  void on_tick();
  void verify_next_segment();
  void verify_current_segment();
  /// Returns false if `key` needs no repair.
  bool request_repair(SegmentKey key);

  const CustodyContext& context_;
  Ledger& ledger_;
  FetchQueue& fetch_queue_;
  SegmentKey cursor_;
  std::set<SegmentKey> damaged_keys_;
  OperationHandle prefetch_;
  Timer timer_;
};

}  // namespace ridgecast::custody
