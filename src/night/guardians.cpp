#include "night/guardians.hpp"

#include <boost/dynamic_bitset.hpp>
#include <cmath>
#include <numbers>

namespace ridgecast::night {
namespace {

constexpr int kSamplesPerRange = 16;

/// A set of candidates, by index.
using CandidateSet = boost::dynamic_bitset<>;

double compute_squared_distance(SitePosition first, SitePosition second) {
  return (first.x - second.x) * (first.x - second.x) + (first.y - second.y) * (first.y - second.y);
}

bool is_in_convex_hull(SitePosition point, std::span<const SitePosition> corners) {
  std::vector<double> angles;
  for (const SitePosition corner : corners)
    angles.push_back(std::atan2(corner.y - point.y, corner.x - point.x));
  std::ranges::sort(angles);
  angles.push_back(angles.front() + 2 * std::numbers::pi);
  return std::ranges::adjacent_find(angles, [](double angle, double next) {
           return next - angle > std::numbers::pi;
         }) == angles.end();
}

bool is_connected(const CandidateSet& members, std::span<const CandidateSet> links) {
  if (members.none()) return false;
  CandidateSet reached(members.size());
  reached.set(members.find_first());
  for (CandidateSet visited(members.size()); visited != reached;) {
    const std::size_t index = (reached - visited).find_first();
    visited.set(index);
    reached |= links[index] & members;
  }
  return reached == members;
}

}  // namespace

std::vector<SitePosition> list_served_points(SitePosition position,
                                             std::span<const SitePosition> other_poles,
                                             double range_m) {
  const auto is_served = [&](SitePosition point) {
    const double squared_distance = compute_squared_distance(point, position);
    return squared_distance <= range_m * range_m &&
           std::ranges::none_of(other_poles, [&](SitePosition other) {
             return compute_squared_distance(point, other) < squared_distance;
           });
  };
  std::vector<SitePosition> corners(other_poles.begin(), other_poles.end());
  corners.push_back(position);
  std::vector<SitePosition> points{position};
  const double step = range_m / kSamplesPerRange;
  for (int column = -kSamplesPerRange; column <= kSamplesPerRange; ++column) {
    for (int row = -kSamplesPerRange; row <= kSamplesPerRange; ++row) {
      const SitePosition point{position.x + column * step, position.y + row * step};
      if (is_served(point) && is_in_convex_hull(point, corners)) points.push_back(point);
    }
  }
  // The hull of a row of poles has no area.
  for (const SitePosition other : other_poles) {
    for (int index = 1; index <= kSamplesPerRange; ++index) {
      const double share = 0.5 * index / kSamplesPerRange;
      const SitePosition point{std::lerp(position.x, other.x, share),
                               std::lerp(position.y, other.y, share)};
      if (is_served(point)) points.push_back(point);
    }
  }
  return points;
}

std::vector<NodeId> select_guardians(const Duties& duties, std::vector<Candidate> candidates) {
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tuple(candidate.is_guardian, candidate.battery_level.value_or(2), candidate.id);
  });
  const auto select_candidates = [&](const auto& predicate) {
    CandidateSet selected(candidates.size());
    for (std::size_t index = 0; index < candidates.size(); ++index)
      selected[index] = predicate(candidates[index]);
    return selected;
  };
  const auto select_listed = [&](const std::vector<NodeId>& ids) {
    return select_candidates(
        [&](const Candidate& candidate) { return std::ranges::count(ids, candidate.id) > 0; });
  };
  const CandidateSet adjacent = select_listed(duties.neighbors);
  std::vector<CandidateSet> links;
  links.reserve(candidates.size());
  for (const Candidate& candidate : candidates) links.push_back(select_listed(candidate.links));

  // Each of these sets needs a guardian.
  std::vector<CandidateSet> alternatives;
  for (const NodeId neighbor : duties.neighbors) {
    alternatives.push_back(adjacent & select_candidates([&](const Candidate& candidate) {
                             return candidate.id == neighbor ||
                                    std::ranges::count(candidate.links, neighbor) > 0;
                           }));
  }
  for (const SitePosition point : duties.points) {
    alternatives.push_back(select_candidates([&](const Candidate& candidate) {
      return candidate.position && compute_squared_distance(point, *candidate.position) <=
                                       duties.range_m * duties.range_m;
    }));
  }
  for (const auto& group : duties.holder_groups) alternatives.push_back(select_listed(group));

  CandidateSet guardians = ~CandidateSet(candidates.size());
  const auto is_sufficient = [&] {
    return std::ranges::all_of(
               alternatives, [&](const CandidateSet& set) { return set.intersects(guardians); }) &&
           is_connected(guardians & adjacent, links);
  };
  if (!is_sufficient()) return {};
  // A pole can be needed only to connect another, which is removed later.
  for (CandidateSet previous; std::exchange(previous, guardians) != guardians;) {
    for (std::size_t index = 0; index < candidates.size(); ++index) {
      if (guardians.test_set(index, false) && !is_sufficient()) guardians.set(index);
    }
  }
  std::vector<NodeId> ids;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (guardians[index]) ids.push_back(candidates[index].id);
  }
  return ids;
}

}  // namespace ridgecast::night
