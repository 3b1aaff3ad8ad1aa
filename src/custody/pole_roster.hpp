#pragma once

#include "custody/inventory_messages.hpp"

namespace ridgecast::custody {

inline constexpr std::string_view kRosterKey = "pole-roster/1";
/// The roster of a store that two sites wrote. Only its poles with issued keys count.
inline constexpr std::string_view kMixedRosterKey = "mixed-pole-roster/1";

/// The durable list of all poles that a pole or publisher has had a route to, itself included. A
/// route to a pole on a fallback store does not count: that pole passes on nothing that it stored.
class PoleRoster {
 public:
  explicit PoleRoster(const InventoryService::Context& context);

  /// Returns the poles that are reachable now.
  std::set<NodeId> list_reachable_poles() const;
  RosterCounts count_poles() const;
  /// Notes a datagram from `node`, which is therefore alive.
  void record_contact(NodeId node);

 private:
  unsigned count_revoked_poles(const std::set<NodeId>& poles) const;
  bool has_route_to_store(NodeId node) const;
  void add_reachable_poles();
  void settle_revocations();

  const InventoryService::Context& context_;
  std::set<NodeId> poles_;
  /// It is not stored, because nothing on a disk shows that the disk is not an old image.
  std::set<NodeId> contacted_poles_;
  /// The revoked keys in `poles_` when all the other poles last had a route. It is stored.
  std::set<NodeId> settled_revocations_;
  /// From then on, a route shows that its pole has been alive since this node started.
  TimePoint routes_trusted_at_;
  bool is_upgraded_ = false;
  std::size_t destination_count_ = 0;
  TimePoint next_full_update_at_;
  Timer timer_;
};

}  // namespace ridgecast::custody
