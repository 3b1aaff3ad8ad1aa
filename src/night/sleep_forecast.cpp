#include "night/sleep_forecast.hpp"

#include <cmath>
#include <numeric>

#include "night/schedule.hpp"

namespace ridgecast::night {
namespace {

constexpr int kForecastTurnCount = 12;

std::size_t to_index(NodeId id) { return static_cast<std::size_t>(id); }

}  // namespace

std::vector<double> forecast_sleep_ratios(std::span<const SitePosition> positions,
                                          double link_range_m, double access_range_m) {
  std::vector<Candidate> poles;
  std::vector<std::vector<SitePosition>> served_points;
  for (const SitePosition& position : positions) {
    poles.push_back({NodeId{poles.size()}, 1, false, position});
    std::vector<SitePosition> others;
    for (const SitePosition& other : positions) {
      if (&other == &position ||
          std::hypot(other.x - position.x, other.y - position.y) > link_range_m)
        continue;
      poles.back().links.push_back(static_cast<NodeId>(&other - positions.data()));
      others.push_back(other);
    }
    served_points.push_back(list_served_points(position, others, access_range_m));
  }
  const double turn_ratio = 1 - to_seconds(get_settling_time(kDefaultTurnLength) +
                                           get_election_time(kDefaultTurnLength)) /
                                    to_seconds(kDefaultTurnLength);
  std::vector<double> ratios(poles.size());
  std::vector<std::size_t> order(poles.size());
  std::iota(order.begin(), order.end(), 0);
  for (int turn = 0; turn < kForecastTurnCount; ++turn) {
    std::ranges::stable_sort(order, {}, [&](std::size_t index) { return ratios[index]; });
    std::vector<bool> is_asleep(poles.size());
    for (Candidate& pole : poles) {
      pole.is_guardian = false;
      pole.battery_level = ratios[to_index(pole.id)];
    }
    for (const std::size_t index : order) {
      if (poles[index].is_guardian) continue;
      Duties duties{.points = served_points[index], .range_m = access_range_m};
      std::vector<Candidate> candidates;
      for (const NodeId neighbor : poles[index].links) {
        if (is_asleep[to_index(neighbor)]) continue;
        duties.neighbors.push_back(neighbor);
        candidates.push_back(poles[to_index(neighbor)]);
      }
      for (const NodeId guardian : select_guardians(duties, std::move(candidates))) {
        poles[to_index(guardian)].is_guardian = true;
        is_asleep[index] = true;
      }
      if (is_asleep[index]) ratios[index] += turn_ratio / kForecastTurnCount;
    }
  }
  return ratios;
}

}  // namespace ridgecast::night
