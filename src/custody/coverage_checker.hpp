#pragma once

#include <boost/circular_buffer.hpp>

#include "base/token_bucket.hpp"
#include "custody/pole_roster.hpp"

namespace ridgecast::custody {

/// Takes the inventories that confirm "not found", one at a time for all lookups of a node.
class CoverageChecker {
 public:
  /// As InventoryService::start_inventory() with no stream.
  using InventoryStarter = std::function<OperationHandle(Duration, const Callback<Inventory>&)>;

  CoverageChecker(Environment& environment, const PoleRoster& roster,
                  InventoryStarter start_inventory);

  /// See Directory::set_coverage_source().
  std::optional<Coverage> poll_coverage(TimePoint since);
  /// Charges the budget for a directory inventory of another node, once for each `nonce`. Every
  /// pole hears each of them, so the budget holds for the whole site.
  void charge_budget(std::uint32_t nonce);

 private:
  void start_check();
  void finish_check(Coverage coverage);

  Environment& environment_;
  const PoleRoster& roster_;
  InventoryStarter start_inventory_;
  /// One token for each pole that is queried.
  TokenBucket query_budget_;
  boost::circular_buffer_space_optimized<std::uint32_t> charged_nonces_{32};
  /// Poles that lose one another's queries share no budget, and would repeat their checks
  /// without a pause.
  Duration backoff_{};
  TimePoint backoff_end_ = TimePoint::min();
  TimePoint started_at_ = TimePoint::min();
  /// The outcome of the last finished check, and its start.
  Coverage coverage_ = Coverage::partial;
  TimePoint covered_at_ = TimePoint::min();
  bool is_check_pending_ = false;
  OperationHandle inventory_;
  Timer start_timer_;
};

}  // namespace ridgecast::custody
