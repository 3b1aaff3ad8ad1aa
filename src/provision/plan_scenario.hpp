#pragma once

#include "provision/wifi_plan.hpp"
#include "toml/toml_value.hpp"

/// The scenario in which the simulator runs a WifiPlan. The functions throw Failure.
namespace ridgecast::provision {

struct PlanInputs {
  Survey survey;
  /// A scenario file whose poles, channels and rates the plan replaces. Empty: a token audience.
  std::filesystem::path crowd_path;
};

/// Returns `requested_path` or, if that is empty, the copy that an earlier run saved, if any.
std::filesystem::path find_crowd_path(const std::filesystem::path& requested_path,
                                      const std::filesystem::path& output_directory);

/// Returns `survey` as CSV, with the channels of `plan`.
std::string format_planned_survey(const WifiPlan& plan, Survey survey);

/// Writes the poles and their channels to `directory`, and returns a scenario that reads them from
/// there. The values from the crowd's file keep their lines, for error messages.
toml::table build_plan_scenario(const WifiPlan& plan, const PlanInputs& inputs,
                                const std::filesystem::path& directory);

/// Writes that scenario and a copy of the crowd to `directory`. Returns the scenario's path.
std::filesystem::path save_plan_scenario(const WifiPlan& plan, const PlanInputs& inputs,
                                         const std::filesystem::path& directory);

}  // namespace ridgecast::provision
