#pragma once

#include <set>

#include "custody/custody_context.hpp"

namespace ridgecast {

/// A pole's part in custody: it fetches, stores and acknowledges the segments offered to it, and
/// restores lost copies of them.
class Custodian {
 public:
  virtual ~Custodian() = default;
  /// While `is_low` is true, this pole's copies do not count, so other poles take further ones.
  virtual void set_battery_low(bool is_low) = 0;
  /// Returns each distinct set of the other poles that have a whole copy of one of its segments.
  virtual std::vector<std::vector<NodeId>> list_holder_groups() const = 0;
  /// Returns the origins of its segments.
  virtual std::set<NodeId> list_publishers() const = 0;
};

/// `capacity_bytes` is that of the context's store.
std::unique_ptr<Custodian> create_custodian(const CustodyContext& context,
                                            std::uint64_t capacity_bytes);

}  // namespace ridgecast
