#pragma once

#include "custody/inventory.hpp"

namespace ridgecast::custody {

inline constexpr std::string_view kRosterKey = "pole-roster/1";

/// The durable list of all poles that a pole or publisher has had a route to, itself included.
class PoleRoster {
 public:
  explicit PoleRoster(const InventoryService::Context& context);

  /// Returns the poles that are reachable now.
  std::set<NodeId> list_reachable_poles() const;
  /// Returns the number of listed poles whose keys are not revoked.
  unsigned count_poles() const;

 private:
  void add_reachable_poles();

  const InventoryService::Context& context_;
  /// Sorted.
  std::vector<NodeId> poles_;
  std::size_t destination_count_ = 0;
  TimePoint next_full_update_at_;
  Timer timer_;
};

}  // namespace ridgecast::custody
