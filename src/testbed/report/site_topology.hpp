#pragma once

#include "testbed/check/session.hpp"

namespace ridgecast::testbed {

/// The connected sets of poles, with at most one pole removed.
struct Components {
  static constexpr int kRemoved = -1;

  std::vector<int> pole_components;
  int largest = kRemoved;

  /// Returns true if a path leads from one of `first_poles` to one of `second_poles`.
  bool connects(std::span<const NodeIndex> first_poles,
                std::span<const NodeIndex> second_poles) const;
  bool reaches_largest(std::span<const NodeIndex> poles) const;
};

/// What one on-site session needs of the site, at its midpoint.
struct SessionDemand {
  const Session* session = nullptr;
  Position position;
  std::vector<NodeIndex> viewer_poles;  ///< Nearest first.
  NodeIndex publisher = 0;
};

/// Who can reach whom by the radios' ranges alone, whatever the faults and the load.
class SiteTopology {
 public:
  /// `plan` and `sessions` outlive this object.
  SiteTopology(const SitePlan& plan, const std::vector<Session>& sessions);

  const SitePlan& get_plan() const { return plan_; }
  const std::vector<SessionDemand>& get_demands() const { return demands_; }
  /// Returns the poles that a pole, a publisher or the off-site relay has links to.
  const std::vector<NodeIndex>& get_linked_poles(NodeIndex node) const { return links_[node]; }
  /// Returns the poles in backbone range, nearest first.
  std::vector<NodeIndex> find_backbone_poles(Position position) const {
    return backbone_.find_poles(position);
  }

  Components find_components(std::optional<NodeIndex> removed_pole = {}) const;
  bool has_path(const SessionDemand& demand, const Components& components) const {
    return components.connects(demand.viewer_poles, links_[demand.publisher]);
  }
  /// Returns how many of `demands` have a path through a new pole at `position`.
  std::size_t count_paths_through(Position position, std::span<const SessionDemand* const> demands,
                                  const Components& components) const;

 private:
  const SitePlan& plan_;
  PoleIndex backbone_;
  std::vector<std::vector<NodeIndex>> links_;
  std::vector<SessionDemand> demands_;
};

}  // namespace ridgecast::testbed
