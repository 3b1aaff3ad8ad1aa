#include "scenario_options.hpp"
#include "subcommands.hpp"
#include "testbed/crowd/crowd.hpp"
#include "testbed/emulator/emulator.hpp"

namespace ridgecast::cli {
namespace {

struct EmulateOptions : ScenarioOptions {
  std::vector<std::string> gateways;
  std::filesystem::path web_root;
  bool has_real_gateways = false;
  std::vector<std::string> hosts;
  std::size_t host_index = 0;
};

void run_emulate(const EmulateOptions& options) {
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  testbed::EmulatorOptions emulator{.daemon_program = program.parent_path() / "ridgecastd",
                                    .has_real_gateways = options.has_real_gateways,
                                    .crowd_program = program,
                                    .host_addresses = options.hosts,
                                    .host_index = options.host_index,
                                    .web_root = options.web_root};
  if (const char* token = std::getenv("RIDGECAST_OPERATOR_TOKEN")) emulator.operator_token = token;
  for (const std::string& gateway : options.gateways) {
    const std::size_t separator = gateway.rfind('=');
    if (separator == std::string::npos)
      throw_invalid_input(R"(--gateway must be LABEL=HOST:PORT, not "{}")", gateway);
    emulator.gateway_addresses[gateway.substr(0, separator)] = gateway.substr(separator + 1);
  }
  if (options.hosts.size() == 1) throw_invalid_input("--hosts needs at least two addresses");
  if (options.host_index > 0 && options.host_index >= options.hosts.size()) {
    throw_invalid_input("--host-index is {}, but --hosts has {} addresses", options.host_index,
                        options.hosts.size());
  }
  if (options.host_index > 0) {
    testbed::run_emulation(prepare_plan(options), options.run, emulator);
    return options.print_result({{"results_host", options.hosts.front()}},
                                "The run has ended. Its results are on " + options.hosts.front());
  }
  run_scenario(options, [&](const testbed::SitePlan& plan, const testbed::RunOptions& run) {
    testbed::run_emulation(plan, run, emulator);
  });
}

}  // namespace

void add_emulate_command(CLI::App& app) {
  auto [command, options] = add_command(
      app,
      {"emulate",
       "Run a scenario in real time, with one ridgecastd process for each node",
       {"ridgecast emulate scenarios/smoke.toml --output results/smoke",
        "ridgecast emulate scenarios/smoke.toml -o results/smoke --gateway pole-0=127.0.0.1:8080",
        "ridgecast emulate scenarios/festival-full.toml -o results/full --real-gateways "
        "--footage stage.mp4"}},
      run_emulate);
  add_scenario_options(command, options);
  command
      .add_option("--gateway", options.gateways,
                  "Run the HTTP gateway on a node (repeatable); the operator's token is "
                  "$RIDGECAST_OPERATOR_TOKEN")
      ->type_name("LABEL=HOST:PORT")
      ->allow_extra_args(false);
  command.add_option("--web-root", options.web_root, "The built web pages that gateways serve")
      ->check(CLI::ExistingDirectory);
  CLI::Option* real_gateways = command.add_flag(
      "--real-gateways", options.has_real_gateways,
      "Run every pole's HTTP gateway, and the browsers as clients of it over real TCP "
      "(needs root)");
  CLI::Option* hosts =
      command
          .add_option(
              "--hosts", options.hosts,
              "Spread the run over these hosts, each of which runs this command. The first runs "
              "the radios and gets the results")
          ->type_name("HOST:PORT,...")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->needs(real_gateways);
  CLI::Option* host_index = command.add_option("--host-index", options.host_index,
                                               "This host's position in --hosts, from 0");
  host_index->needs(hosts);
  hosts->needs(host_index);

  // The emulator's own child process, which --help does not list.
  app.add_subcommand(testbed::kCrowdCommand)
      ->group("")
      ->add_option_function<std::string>("SETTINGS", testbed::run_crowd)
      ->required();
}

}  // namespace ridgecast::cli
