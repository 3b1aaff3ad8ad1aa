#pragma once

#include "command.hpp"
#include "testbed/driver/run_options.hpp"
#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::cli {

/// The arguments that `simulate` and `emulate` share.
struct ScenarioOptions : CommonOptions {
  std::filesystem::path scenario_path;
  std::optional<std::uint64_t> seed;
  double audience_scale = 1;
  std::string footage_path;
  testbed::ScenarioOverrides overrides{.client = std::nullopt};
  testbed::RunOptions run;
};

void add_scenario_options(CLI::App& command, ScenarioOptions& options);

/// Loads the scenario, expands it and encodes its footage.
testbed::SitePlan prepare_plan(const ScenarioOptions& options);

using ScenarioDriver = std::function<void(const testbed::SitePlan&, const testbed::RunOptions&)>;

/// Loads the scenario, runs it with `driver`, and checks and prints the results.
void run_scenario(const ScenarioOptions& options, const ScenarioDriver& driver);

}  // namespace ridgecast::cli
