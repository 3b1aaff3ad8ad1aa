#include "planner/trial.hpp"

#include "testbed/check/check.hpp"
#include "testbed/scenario/sections.hpp"
#include "testbed/simulator/simulator.hpp"

namespace ridgecast::planner {

testbed::SitePlan build_trial_plan(const Design& design, const std::filesystem::path& directory) {
  const toml::table table = provision::build_plan_scenario(design.plan, design.inputs, directory);
  testbed::Scenario scenario =
      testbed::convert_scenario(table, directory / "plan.toml", {.client = std::nullopt});
  for (testbed::AudienceGroup& group : scenario.audience) {
    if (group.watch.empty()) group.count = 0;
  }
  for (testbed::ContentSource& source : scenario.sources) source.input.reset();
  return testbed::build_site_plan(scenario);
}

Trial run_trial(const Design& design, const testbed::RunOptions& options) {
  testbed::run_simulation(build_trial_plan(design, options.output_directory), options);
  const testbed::History history = testbed::load_history(options.output_directory);
  const testbed::RunIndex run(history);
  const testbed::CheckResult result = testbed::check_run(run);
  const boost::json::value& good_ratio = result.summary.at("good_session_ratio");
  if (good_ratio.is_null()) {
    throw_invalid_input("{} has no session that starts 10 s or more before duration_s",
                        design.inputs.crowd_path.string());
  }
  return {design, good_ratio.to_number<double>(),
          result.summary.at("played_kbps").at("mean").to_number<double>(),
          testbed::compute_site_advice(run, result.sessions)};
}

}  // namespace ridgecast::planner
