#pragma once

#include "custody/inventory.hpp"
#include "producer/handover.hpp"

namespace ridgecast::producer {

/// A feed ends this long after its client has gone. Players follow a restart within that time.
inline constexpr Duration kAbandonedFeedTimeout = 30s;

/// Ends the feeds that a restart of this node interrupted, if the node's own key signed them and no
/// version has replaced them. It asks the poles for their length, because the node's disk may lack
/// segments that they have acknowledged.
class FeedRecovery {
 public:
  FeedRecovery(const CustodyContext& context, Handover& handover,
               InventoryService& inventory_service);

 private:
  void review_next_feed();
  void on_inventory(const StreamPtr& feed, const Result<Inventory>& inventory);

  const CustodyContext& context_;
  Handover& handover_;
  InventoryService& inventory_service_;
  std::vector<StreamPtr> feeds_;
  OperationHandle operation_;
  Timer timer_;
};

}  // namespace ridgecast::producer
