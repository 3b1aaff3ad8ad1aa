#pragma once

#include "custody/inventory.hpp"

namespace ridgecast::custody {

/// Checks estimated lengths against the poles, with one inventory at a time for all viewers.
class FeedEndVerifier {
 public:
  FeedEndVerifier(const InventoryService::Context& context, InventoryService& inventory_service)
      : context_(context), inventory_service_(inventory_service) {}

  /// See InventoryService::poll_feed_end().
  FeedEndState poll_feed_end(const Stream& stream);
  /// See InventoryService::poll_stored_length().
  StoredFeedLength poll_stored_length(const Stream& stream);

 private:
  struct Verdict {
    SegmentNumber segment_count = 0;
    FeedEndState state = FeedEndState::pending;
    TimePoint next_check_at = TimePoint::min();
    /// A complete inventory has listed later segments.
    bool was_exceeded = false;
  };

  struct Measurement {
    StoredFeedLength length;
    TimePoint next_check_at = TimePoint::min();
  };

  void on_inventory(StreamId id, SegmentNumber segment_count, const Result<Inventory>& inventory);

  const InventoryService::Context& context_;
  InventoryService& inventory_service_;
  std::map<StreamId, Verdict> verdicts_;
  std::map<StreamId, Measurement> measurements_;
  OperationHandle inventory_;
};

}  // namespace ridgecast::custody
