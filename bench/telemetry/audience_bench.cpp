// Simulates a scenario with an operator at one pole, and compares the sessions on the map at the
// end of the run with those that the checker reconstructs from the history.

#include <fmt/format.h>

#include "promises/alert_log.hpp"
#include "promises/checked_audience.hpp"

int main(int argument_count, char** arguments) {
  using namespace ridgecast;
  using namespace ridgecast::testbed;
  if (argument_count != 5) {
    fmt::print(stderr,
               "Usage: audience_bench SCENARIO OUTPUT_DIRECTORY OPERATOR_POLE_INDEX SEED\n");
    return 2;
  }
  Scenario scenario = load_scenario(arguments[1], {.client = ClientType::browser});
  scenario.settings.seed = std::stoull(arguments[4]);
  AlertLog log{.pole = std::stoi(arguments[3]), .start = 10s};
  run_simulation(build_site_plan(scenario),
                 {.output_directory = arguments[2], .is_audit_enabled = false, .thread_count = 1},
                 create_telemetry_factory(log));
  const History history = load_history(arguments[2]);
  auto checked_counts = count_checked_sessions(check_run(RunIndex(history)).sessions);
  const auto print_counts = [](std::string_view source, std::string_view stage,
                               const audience::AudienceCounts& counts) {
    const double session_count = counts.session_count;
    fmt::print(
        "{:7} {:24} {:6} sessions, good {:.4f}, refused {:.4f}, slow {:.4f}, froze {:.4f}, {} "
        "viewers\n",
        source, stage, counts.session_count, counts.good_count / session_count,
        counts.refused_count / session_count, counts.slow_start_count / session_count,
        counts.frozen_count / session_count, counts.viewer_count);
  };
  log.last_audience.stages.push_back({kAllStages, "", log.last_audience.total});
  for (const telemetry::StageSummary& stage : log.last_audience.stages) {
    print_counts("map", stage.name, stage.counts);
    print_counts("summary", stage.name, checked_counts[stage.name]);
  }
}
