#pragma once

#include "forwarder/pending_table.hpp"

namespace ridgecast {

/// Requests a live segment while the one before it is arriving. A request at any other time may
/// find the parent receiving from a hidden sender, and its retries then destroy that burst.
class LivePrefetcher {
 public:
  explicit LivePrefetcher(PendingTable& table) : table_(table) {}

  /// Adds a demand for the segment after `entry`, if any viewer waits for `entry`.
  void prefetch_next_segment(const PendingEntry& entry, TimePoint now);

 private:
  struct Prefetch final : Demand {
    explicit Prefetch(LivePrefetcher& prefetcher) : owner(prefetcher) {}
    void on_entry_updated() override {}
    void on_demand_failed(ErrorCode /*reason*/) override {
      owner.prefetches_.erase(get_entry().get_key());
    }

    LivePrefetcher& owner;
  };

  PendingTable& table_;
  boost::unordered_flat_map<SegmentKey, std::unique_ptr<Prefetch>> prefetches_;
};

}  // namespace ridgecast
