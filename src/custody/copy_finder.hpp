#pragma once

#include "custody/inventory.hpp"
#include "custody/replicator.hpp"

namespace ridgecast::custody {

/// Looks on every pole for the segments that a publisher and its nearest poles lack. The holders'
/// receipts then let the Replicator count their copies, and copy from them.
class CopyFinder {
 public:
  CopyFinder(const CustodyContext& context, Ledger& ledger, Replicator& replicator);

 private:
  /// Takes the inventory of the next stream that needs one, unless one is being taken.
  void start_next_inventory();
  void apply_inventory(StreamId stream, const Inventory& inventory);

  const CustodyContext& context_;
  Ledger& ledger_;
  Replicator& replicator_;
  /// When the latest inventory of each stream ended, until it is due again.
  std::map<StreamId, TimePoint> inventory_times_;
  OperationHandle inventory_;
  Timer timer_;
};

}  // namespace ridgecast::custody
