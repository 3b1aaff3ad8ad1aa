#include "scenario_options.hpp"

#include <boost/mp11/algorithm.hpp>
#include <iostream>

#include "baselines/baselines.hpp"
#include "progress.hpp"
#include "testbed/footage/footage.hpp"
#include "testbed/report/results.hpp"

namespace ridgecast::cli {
namespace {

void run_plan(const testbed::SitePlan& plan, testbed::RunOptions options,
              const ScenarioDriver& driver) {
  Progress progress;
  const std::string text =
      fmt::format("Running {} with {} nodes", plan.settings.name, plan.nodes.size());
  options.on_progress = [&](Duration time) {
    if (time <= plan.settings.duration) {
      progress.show_fraction(text, to_seconds(time), to_seconds(plan.settings.duration));
    } else if (options.is_audit_enabled) {
      progress.show_text("Auditing custody");
    }
  };
  driver(plan, options);
}

/// Adds an option whose value is the name of one of the enumerators of `Enumeration`.
template <typename Enumeration>
void add_enumeration_option(CLI::App& command, const std::string& name, auto& output,
                            const std::string& description) {
  std::map<std::string, Enumeration> values;
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<Enumeration>>(
      [&](auto enumerator) { values[enumerator.name] = enumerator.value; });
  command
      .add_option_function<std::string>(
          name, [values, &output](const std::string& text) { output = values.at(text); },
          description)
      ->check(CLI::IsMember(values));
}

}  // namespace

void add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  command.add_option("SCENARIO", options.scenario_path, "The scenario file (TOML)")->required();
  command
      .add_option("-o,--output", options.run.output_directory,
                  "The directory for summary.json, report.html and the history")
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "must not be empty" : ""; });
  command.add_option("--seed", options.seed, "Replace the scenario's seed")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX).description(""));
  command
      .add_option("--strategy", options.run.strategy,
                  "ridgecast, ndn or cdn; ridgecast-MECHANISM turns a mechanism off")
      ->check([](const std::string& name) {
        const Result<Strategy> strategy = create_strategy(name);
        return strategy ? std::string() : strategy.error().message;
      })
      ->capture_default_str();
  command
      .add_option("--audience-scale", options.audience_scale,
                  "Multiply the count of each watching group")
      ->capture_default_str();
  add_enumeration_option<testbed::Profile>(command, "--profile", options.overrides.profile,
                                           "Replace the scenario's profile");
  add_enumeration_option<testbed::ClientType>(
      command, "--client", options.overrides.client,
      "The client of the on-site groups that name none (default: the profile's, "
      "which is browser in field and node in lab)");
  command
      .add_option("--layers", options.overrides.max_layer_count,
                  "Publish only the first N layers or renditions")
      ->check(CLI::Range(1, 4));
  command
      .add_option("--footage", options.footage_path,
                  "The video of each camera and clip that has no input")
      ->check(CLI::ExistingFile);
  command
      .add_option("--threads", options.run.thread_count,
                  "Worker threads (default: by the size of the site)")
      ->check(CLI::Range(1, 1024));
  command.add_flag_callback(
      "--skip-audit", [&options] { options.run.is_audit_enabled = false; },
      "Omit the custody audit after the run");
}

testbed::SitePlan prepare_plan(const ScenarioOptions& options) {
  testbed::Scenario scenario = testbed::load_scenario(options.scenario_path, options.overrides);
  if (scenario.survey) print_warnings(scenario.survey->warnings);
  scenario.settings.seed = options.seed.value_or(scenario.settings.seed);
  testbed::SitePlan plan = testbed::build_site_plan(scenario, options.audience_scale);
  for (testbed::PlannedPublication& publication : plan.publications) {
    if (!publication.input && !options.footage_path.empty())
      publication.input = {options.footage_path};
  }
  Progress progress;
  testbed::encode_footage(plan, [&](const std::string& path, double completed, double total) {
    progress.show_fraction("Encoding " + path, completed, total);
  });
  return plan;
}

void run_scenario(const ScenarioOptions& options, const ScenarioDriver& driver) {
  run_plan(prepare_plan(options), options.run, driver);
  const int status =
      testbed::write_results(options.run.output_directory, std::cout, options.is_json);
  if (status != 0) throw CLI::RuntimeError(status);
}

}  // namespace ridgecast::cli
