#pragma once

#include "directory/announcement.hpp"

/// A pole sleeps only while its guardians, which take over all its duties, stay awake.
namespace ridgecast::night {

/// What must hold without the pole.
struct Duties {
  /// The awake neighbours. Each is a guardian or has a link to one, and those guardians are
  /// connected among themselves.
  std::vector<NodeId> neighbors;
  /// Each is within `range_m` of a guardian.
  std::vector<SitePosition> points;
  double range_m = 0;
  /// The other holders of its segments. Each group has a guardian.
  std::vector<std::vector<NodeId>> holder_groups;
};

/// An awake pole.
struct Candidate {
  NodeId id{};
  /// From 0 to 1; absent on mains power.
  std::optional<double> battery_level;
  /// It stays awake anyway.
  bool is_guardian = false;
  std::optional<SitePosition> position;
  /// The nodes to which it has a link of low loss.
  std::vector<NodeId> links;
};

/// Returns samples of the ground that the pole at `position` serves: within `range_m` of it, no
/// nearer to one of `other_poles`, and not beyond the outermost of all these poles.
std::vector<SitePosition> list_served_points(SitePosition position,
                                             std::span<const SitePosition> other_poles,
                                             double range_m);

/// Returns a set of `candidates` that fulfils `duties` and from which none can be removed, or an
/// empty one if there is none. It prefers existing guardians, and then fuller batteries.
std::vector<NodeId> select_guardians(const Duties& duties, std::vector<Candidate> candidates);

}  // namespace ridgecast::night
