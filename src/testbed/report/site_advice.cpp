#include "testbed/report/site_advice.hpp"

#include <set>

#include "survey/connectivity.hpp"
#include "testbed/check/airtime.hpp"

namespace ridgecast::testbed {
namespace {

/// Candidate positions lie on a square lattice with this many steps in one backbone range.
constexpr int kStepsPerRange = 9;
/// An access radio limits its viewers if it is this busy for a quarter of the run.
constexpr double kLimitingBusyRatio = 0.6;

using DemandList = std::vector<const SessionDemand*>;

/// Returns the demands that have a path in `before` and none in `after`.
DemandList list_lost_demands(const SiteTopology& topology, const Components& before,
                             const Components& after) {
  DemandList lost;
  for (const SessionDemand& demand : topology.get_demands()) {
    if (!topology.has_path(demand, after) && topology.has_path(demand, before))
      lost.push_back(&demand);
  }
  return lost;
}

std::vector<FailurePoint> find_failure_points(const SiteTopology& topology) {
  const SitePlan& plan = topology.get_plan();
  const Components before = topology.find_components();
  std::vector<FailurePoint> points;
  for (NodeIndex pole = 0; pole < plan.pole_count; ++pole) {
    const Components after = topology.find_components(pole);
    FailurePoint point{pole, plan.nodes[pole].label,
                       list_lost_demands(topology, before, after).size()};
    for (NodeIndex index = 0; index < plan.nodes.size(); ++index) {
      const PlannedNode& node = plan.nodes[index];
      if (node.role == DeviceRole::phone) break;
      const std::vector<NodeIndex>& links = topology.get_linked_poles(index);
      if (index == pole || after.reaches_largest(links) || !before.reaches_largest(links)) continue;
      if (node.role == DeviceRole::relay) {
        ++point.cut_off_pole_count;
      } else {
        point.cut_off_sources.push_back(node.is_relay() ? node.label : node.group);
      }
    }
    if (point.session_count + point.cut_off_pole_count + point.cut_off_sources.size() > 0) {
      points.push_back(std::move(point));
    }
  }
  std::ranges::stable_sort(points, std::greater(), [](const FailurePoint& point) {
    return std::pair(point.session_count, point.cut_off_pole_count);
  });
  return points;
}

class PolePlanner {
 public:
  explicit PolePlanner(const SiteTopology& topology)
      : topology_(topology), plan_(topology.get_plan()), components_(topology.find_components()) {
    const double step_m = plan_.settings.backbone.range_m / kStepsPerRange;
    std::set<std::pair<double, double>> lattice;
    for (NodeIndex pole = 0; pole < plan_.pole_count; ++pole) {
      const Position center = plan_.nodes[pole].get_position();
      for (int column = -kStepsPerRange; column <= kStepsPerRange; ++column) {
        for (int row = -kStepsPerRange; row <= kStepsPerRange; ++row) {
          const Position point{(std::round(center.x / step_m) + column) * step_m,
                               (std::round(center.y / step_m) + row) * step_m};
          if (compute_distance(center, point) < plan_.settings.backbone.range_m)
            lattice.emplace(point.x, point.y);
        }
      }
    }
    for (const auto& [x, y] : lattice) candidates_.push_back({x, y});
  }

  /// Serves the most sessions that have no path.
  PoleSuggestion suggest_for_coverage() const {
    DemandList unserved;
    for (const SessionDemand& demand : topology_.get_demands()) {
      if (!topology_.has_path(demand, components_)) unserved.push_back(&demand);
    }
    return select_position(PoleBenefit::coverage, unserved, [&](Position position) {
      return topology_.count_paths_through(position, unserved, components_);
    });
  }

  /// Saves the most sessions when `pole` fails.
  PoleSuggestion suggest_for_redundancy(NodeIndex pole) const {
    const Components after = topology_.find_components(pole);
    const DemandList lost = list_lost_demands(topology_, components_, after);
    const Circle area{plan_.nodes[pole].get_position(), plan_.settings.backbone.range_m};
    return select_position(PoleBenefit::redundancy, lost, [&](Position position) {
      return area.contains(position) ? topology_.count_paths_through(position, lost, after) : 0;
    });
  }

 private:
  /// Of the positions with the highest `count_sessions`, returns the most central one, which has
  /// the most margin in range.
  PoleSuggestion select_position(PoleBenefit benefit, const DemandList& demands,
                                 const std::function<std::size_t(Position)>& count_sessions) const {
    if (demands.empty()) return {};
    std::size_t best_count = 1;
    std::vector<Position> best_positions;
    for (const Position position : candidates_) {
      const std::size_t count = count_sessions(position);
      if (count > best_count) best_positions.clear();
      if (count >= best_count) best_positions.push_back(position);
      best_count = std::max(count, best_count);
    }
    if (best_positions.empty()) return {};
    Position mean;
    for (const Position position : best_positions) {
      mean.x += position.x / static_cast<double>(best_positions.size());
      mean.y += position.y / static_cast<double>(best_positions.size());
    }
    const Position best = std::ranges::min(
        best_positions, {}, [&](Position position) { return compute_distance(position, mean); });
    const PlannedNode& nearest = plan_.nodes[topology_.find_backbone_poles(best).at(0)];
    PoleSuggestion suggestion{
        benefit,
        best_count,
        best,
        nearest.label,
        {best.x - nearest.get_position().x, best.y - nearest.get_position().y}};
    if (plan_.projection) {
      const SurveyPoint degrees = plan_.projection->unproject_point({best.x, best.y});
      suggestion.latitude = degrees.y;
      suggestion.longitude = degrees.x;
    }
    return suggestion;
  }

  const SiteTopology& topology_;
  const SitePlan& plan_;
  Components components_;
  std::vector<Position> candidates_;
};

std::vector<SurveyedPole> list_poles(const SitePlan& plan) {
  std::vector<SurveyedPole> poles;
  for (const PlannedNode& node : std::span(plan.nodes).first(plan.pole_count)) {
    poles.push_back({node.label, {node.get_position().x, node.get_position().y}});
  }
  return poles;
}

std::set<NodeIndex> find_busy_access_poles(const RunIndex& run) {
  std::vector<Duration> busy_times(run.plan.pole_count);
  std::set<NodeIndex> poles;
  visit_airtime_samples(run, [&](const Event& event, const AirtimeSample& sample) {
    if (event.node >= run.plan.pole_count || run.settings.is_backbone_channel(sample.channel))
      return;
    if (sample.busy >= kLimitingBusyRatio * kAirtimeSamplePeriod)
      busy_times[event.node] += kAirtimeSamplePeriod;
    if (busy_times[event.node] >= run.settings.duration / 4) poles.insert(event.node);
  });
  return poles;
}

BadSessionCauses find_bad_session_causes(const RunIndex& run, const SiteTopology& topology) {
  const std::set<NodeIndex> busy_poles = find_busy_access_poles(run);
  const Components components = topology.find_components();
  BadSessionCauses causes;
  std::map<std::string, std::size_t> counts_by_pole;
  for (const SessionDemand& demand : topology.get_demands()) {
    if (demand.session->is_good()) continue;
    if (!topology.has_path(demand, components)) {
      ++causes.no_path_count;
    } else if (busy_poles.contains(demand.viewer_poles[0])) {
      ++causes.full_access_count;
      const std::string& label = run.plan.nodes[demand.viewer_poles[0]].label;
      if (counts_by_pole[label]++ == 0) causes.full_access_poles.push_back(label);
    } else {
      ++causes.other_count;
    }
  }
  std::ranges::stable_sort(causes.full_access_poles, std::greater(),
                           [&](const std::string& label) { return counts_by_pole[label]; });
  return causes;
}

std::vector<std::string> list_unreachable_streams(const SiteTopology& topology) {
  const Components components = topology.find_components();
  std::set<std::string> names;
  for (const PlannedPublication& publication : topology.get_plan().publications) {
    if (!components.reaches_largest(topology.get_linked_poles(publication.publisher)))
      names.insert(publication.name);
  }
  return {names.begin(), names.end()};
}

std::vector<std::string> list_unmeasured_groups(const SitePlan& plan,
                                                const std::vector<Session>& sessions) {
  std::set<std::string> names;
  for (const PlannedNode& node : plan.nodes) {
    if (node.role == DeviceRole::phone && !plan.get_group(node).choices.empty())
      names.insert(node.group);
  }
  for (const Session& session : sessions) {
    if (session.is_counted) names.erase(plan.nodes[session.node].group);
  }
  return {names.begin(), names.end()};
}

}  // namespace

SiteAdvice compute_site_advice(const RunIndex& run, const std::vector<Session>& sessions) {
  const SiteTopology topology(run.plan, sessions);
  SiteAdvice advice{.single_points_of_failure = find_failure_points(topology),
                    .isolated_poles = describe_isolated_poles(list_poles(run.plan),
                                                              run.settings.backbone.range_m),
                    .unreachable_streams = list_unreachable_streams(topology),
                    .incomplete_streams = list_incomplete_streams(run),
                    .unmeasured_groups = list_unmeasured_groups(run.plan, sessions)};
  if (run.settings.power) advice.batteries = forecast_batteries(run, *run.settings.power);

  const PolePlanner planner(topology);
  advice.bad_session_causes = find_bad_session_causes(run, topology);
  std::vector<PoleSuggestion>& suggestions = advice.next_pole;
  suggestions = {planner.suggest_for_coverage()};
  if (!advice.single_points_of_failure.empty()) {
    suggestions.push_back(planner.suggest_for_redundancy(advice.single_points_of_failure[0].node));
  }
  std::erase_if(suggestions, [](const PoleSuggestion& item) { return item.session_count == 0; });
  return advice;
}

}  // namespace ridgecast::testbed
