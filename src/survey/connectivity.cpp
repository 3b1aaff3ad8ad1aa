#include "survey/connectivity.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

namespace ridgecast {
namespace {

/// The shortest distance from a pole of a group to a pole outside it.
struct GroupGap {
  double distance_m = HUGE_VAL;
  std::string_view inner_label;
  std::string_view outer_label;
};

struct PoleGroup {
  std::vector<std::string_view> labels;
  GroupGap gap;
};

/// Returns the connected groups, in the order of their first poles.
std::vector<PoleGroup> find_pole_groups(const std::vector<SurveyedPole>& poles, double range_m) {
  // The first test avoids most square roots.
  const auto is_within = [&](std::size_t first, std::size_t second, double distance_m) {
    const SurveyPoint from = poles[first].position;
    const SurveyPoint to = poles[second].position;
    return std::max(std::abs(from.x - to.x), std::abs(from.y - to.y)) <= distance_m &&
           compute_distance(from, to) <= distance_m;
  };
  boost::disjoint_sets_with_storage<> sets(poles.size());
  for (std::size_t pole = 0; pole < poles.size(); ++pole) {
    for (std::size_t other = 0; other < pole; ++other) {
      if (is_within(pole, other, range_m)) sets.union_set(pole, other);
    }
  }
  std::vector<PoleGroup> groups;
  std::map<std::size_t, std::size_t> indices_by_set;
  for (std::size_t pole = 0; pole < poles.size(); ++pole) {
    const auto [entry, is_new] = indices_by_set.emplace(sets.find_set(pole), groups.size());
    PoleGroup& group = is_new ? groups.emplace_back() : groups[entry->second];
    group.labels.push_back(poles[pole].label);
    for (std::size_t other = 0; other < poles.size(); ++other) {
      if (sets.find_set(other) == entry->first || !is_within(pole, other, group.gap.distance_m)) {
        continue;
      }
      group.gap = {compute_distance(poles[pole].position, poles[other].position), poles[pole].label,
                   poles[other].label};
    }
  }
  return groups;
}

std::string describe_group(const PoleGroup& group, double range_m) {
  const auto& [distance_m, inner_label, outer_label] = group.gap;
  if (group.labels.size() == 1) {
    return fmt::format(
        "{} has no neighbour within {:.0f} m: the nearest pole, {}, is {:.0f} m away", inner_label,
        range_m, outer_label, distance_m);
  }
  return fmt::format(
      "{} poles ({}) have no neighbour within {:.0f} m outside their group: {} is {:.0f} m from {}",
      group.labels.size(), fmt::join(group.labels, ", "), range_m, inner_label, distance_m,
      outer_label);
}

}  // namespace

std::vector<std::string> describe_isolated_poles(const std::vector<SurveyedPole>& poles,
                                                 double range_m) {
  std::vector<PoleGroup> groups = find_pole_groups(poles, range_m);
  if (groups.size() < 2) return {};
  if (groups.size() == poles.size()) {
    const GroupGap gap = std::ranges::min_element(groups, {}, [](const PoleGroup& group) {
                           return group.gap.distance_m;
                         })->gap;
    return {fmt::format(
        "no pole is in range of another ({:.0f} m): the closest, {} and {}, are {:.0f} m apart; "
        "check that the coordinates are not in feet",
        range_m, gap.inner_label, gap.outer_label, gap.distance_m)};
  }
  const auto largest_group = std::ranges::max_element(
      groups, {}, [](const PoleGroup& group) { return group.labels.size(); });
  std::vector<std::string> descriptions;
  constexpr double kMetresPerFoot = 0.3048;
  if (2 * largest_group->labels.size() < poles.size() &&
      2 * find_pole_groups(poles, range_m / kMetresPerFoot).size() <= groups.size()) {
    descriptions.push_back(
        fmt::format("the poles form {} groups out of each other's range ({:.0f} m); check that the "
                    "coordinates are not in feet",
                    groups.size(), range_m));
  }
  groups.erase(largest_group);
  for (const PoleGroup& group : groups) descriptions.push_back(describe_group(group, range_m));
  return descriptions;
}

}  // namespace ridgecast
