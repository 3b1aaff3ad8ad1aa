// Simulates a scenario with an operator at one pole, and prints its faults and the map's alerts.

#include <fmt/format.h>

#include "promises/alert_log.hpp"

int main(int argument_count, char** arguments) {
  using namespace ridgecast;
  using namespace ridgecast::testbed;
  if (argument_count != 4) {
    fmt::print(stderr, "Usage: alert_bench SCENARIO OUTPUT_DIRECTORY OPERATOR_POLE_INDEX\n");
    return 2;
  }
  const SitePlan plan = build_site_plan(load_scenario(arguments[1]));
  AlertLog log{.pole = std::stoi(arguments[3]), .start = 10s};
  run_simulation(plan,
                 {.output_directory = arguments[2], .is_audit_enabled = false, .thread_count = 1},
                 create_telemetry_factory(log));
  for (const PlannedFault& fault : plan.faults) {
    for (const NodeIndex target : fault.targets) {
      fmt::print("fault {:3} s: {} {}\n", fault.period.start / 1s, plan.nodes[target].label,
                 boost::describe::enum_to_string(fault.action, ""));
    }
  }
  for (const auto& [label, alert, period] : log.alerts) {
    fmt::print("alert {:3}-{:3} s: {} {}\n", period.start / 1s, period.end / 1s, label,
               alert.message);
  }
}
