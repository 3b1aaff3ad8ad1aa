// Simulates a scenario with and without an operator at one pole, and compares the busy time of the
// backbone channel. Cameras and viewers are removed, because their variance would hide the effect.
// Each pole is given sessions of kStageCount stages, so that its report has the size of a busy one.

#include <fmt/format.h>

#include <numeric>

#include "promises/alert_log.hpp"
#include "testbed/history/history.hpp"
#include "testbed/simulator/simulator.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Interval kWatchPeriod{30s, 210s};
constexpr std::uint32_t kStageCount = 9;

/// Returns the percentage of kWatchPeriod in which each pole's backbone channel was busy.
std::vector<double> measure_busy_percentages(const SitePlan& plan,
                                             const std::filesystem::path& output_directory,
                                             std::optional<NodeIndex> operator_pole) {
  AlertLog log{.pole = operator_pole, .start = kWatchPeriod.start};
  run_simulation(
      plan, {.output_directory = output_directory, .is_audit_enabled = false, .thread_count = 1},
      [&](NodeIndex index, Node& node) {
        for (std::uint32_t stage = 1; stage <= kStageCount; ++stage)
          node.get_audience().add_ended_session(stage,
                                                {audience::StageId{stage}, {.has_started = true}});
        return create_telemetry_factory(log)(index, node);
      });
  if (operator_pole) {
    fmt::print("{} of {} poles have a current report; {} alerts\n",
               std::ranges::count_if(log.last_nodes, &telemetry::PoleStatus::has_current_report),
               log.last_nodes.size(), log.alerts.size());
  }
  std::vector<double> percentages(plan.nodes.size());
  load_history(output_directory)
      .visit_events<AirtimeSample>([&](const Event& event, const AirtimeSample& sample) {
        if (sample.channel != 0 || event.time <= kWatchPeriod.start) return;
        percentages[event.node] +=
            100 * to_seconds(sample.busy) / to_seconds(kWatchPeriod.get_length());
      });
  return percentages;
}

}  // namespace
}  // namespace ridgecast::testbed

int main(int argument_count, char** arguments) {
  using namespace ridgecast::testbed;
  if (argument_count != 4) {
    fmt::print(stderr, "Usage: telemetry_bench SCENARIO OUTPUT_DIRECTORY OPERATOR_POLE_INDEX\n");
    return 2;
  }
  Scenario scenario = load_scenario(arguments[1]);
  scenario.settings.duration = kWatchPeriod.end;
  scenario.sources.clear();
  scenario.audience.clear();
  scenario.faults.clear();
  const SitePlan plan = build_site_plan(scenario);
  const std::vector<double> idle = measure_busy_percentages(plan, arguments[2], std::nullopt);
  std::vector<double> added = measure_busy_percentages(plan, arguments[2], std::stoi(arguments[3]));
  std::ranges::transform(added, idle, added.begin(), std::minus());
  fmt::print("channel time added by telemetry: {:.2f}% at the worst pole, {:.2f}% on average\n",
             std::ranges::max(added), std::reduce(added.begin(), added.end()) / added.size());
}
