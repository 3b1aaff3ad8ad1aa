// Simulates a scenario while its first pole sends a package to all others, and prints how long that
// takes. `ridgecast check OUTPUT_DIRECTORY` then gives the viewers' figures.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "fleet/memory_host.hpp"
#include "fleet/updater.hpp"
#include "support/test_mesh.hpp"
#include "testbed/simulator/simulator.hpp"
#include "testbed/workload/workload_spec.hpp"

namespace ridgecast::fleet {
namespace {

constexpr Duration kSendTime = 45s;
/// The order to switch is sent this long before the end. It is timed, and no pole restarts.
constexpr Duration kSwitchLeadTime = 15s;

struct Rollout {
  Identity site;
  Bytes package;
  Duration switch_time{};
};

/// Seconds since the respective order.
struct PoleDelays {
  double staged = HUGE_VAL;
  double restart = HUGE_VAL;
};

class PoleService final : public Operation {
 public:
  PoleService(Node& node, const Rollout& rollout, bool is_origin, PoleDelays& delays)
      : scheduler_(node.get_environment().scheduler),
        rollout_(rollout),
        is_origin_(is_origin),
        delays_(delays),
        distributor_(node),
        updater_(node, distributor_, host_, [] { return Services(); }) {
    timer_.start_after(0s);
  }

 private:
  void poll_host() {
    timer_.start_after(250ms);
    const Duration now = scheduler_.now().time_since_epoch();
    if (is_origin_ && now == kSendTime) {
      const Release release{1, compute_file_id(rollout_.package)};
      distributor_.submit_order(sign_order({.sequence = 1, .newest = release}, rollout_.site));
      submit_file(distributor_, rollout_.package, rollout_.site);
    }
    const Release release = distributor_.get_store().get_order().newest;
    if (is_origin_ && now == rollout_.switch_time)
      distributor_.submit_order(sign_order({2, release, release}, rollout_.site));
    if (host_.is_staged(release.get_id()) &&
        host_.staged_files[release.get_id()].package == release.package)
      delays_.staged = std::min(delays_.staged, to_seconds(now - kSendTime));
    if (host_.is_restart_requested)
      delays_.restart = std::min(delays_.restart, to_seconds(now - rollout_.switch_time));
  }

  Scheduler& scheduler_;
  const Rollout& rollout_;
  bool is_origin_;
  PoleDelays& delays_;
  MemoryHost host_{scheduler_};
  Distributor distributor_;
  Updater updater_;
  Timer timer_{scheduler_, [this] { poll_host(); }};
};

void print_delays(std::string_view title, const std::vector<PoleDelays>& poles,
                  double PoleDelays::*member) {
  std::vector<double> delays(poles.size());
  std::ranges::transform(poles, delays.begin(), member);
  std::ranges::sort(delays);
  fmt::print("{}: {} of {} poles; first {:.1f} s, median {:.1f} s, last {:.1f} s\n", title,
             delays.size() - std::ranges::count(delays, HUGE_VAL), delays.size(), delays.front(),
             delays[delays.size() / 2], delays.back());
}

}  // namespace
}  // namespace ridgecast::fleet

int main(int argc, char** argv) {
  using namespace ridgecast;
  using namespace ridgecast::fleet;
  std::filesystem::path scenario_path;
  testbed::RunOptions options{.is_audit_enabled = false, .thread_count = 1};
  int duration_s = 660;
  std::size_t package_mb = 20;
  CLI::App app("Time a fleet release during a scenario.");
  app.add_option("scenario", scenario_path)->required();
  app.add_option("output_directory", options.output_directory)->required();
  app.add_option("--duration", duration_s, "Seconds")->capture_default_str();
  app.add_option("--package-mb", package_mb, "0 sends nothing")->capture_default_str();
  app.add_option("--threads", options.thread_count)->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  testbed::Scenario scenario = testbed::load_scenario(scenario_path);
  scenario.settings.duration = duration_s * 1s;
  const testbed::SitePlan plan = build_site_plan(scenario);
  Rollout rollout{.package = test::make_payloads(1, {package_mb * 1'000'000})[0],
                  .switch_time = scenario.settings.duration - kSwitchLeadTime};
  // The poles are the first nodes of a plan.
  std::vector<PoleDelays> poles(std::ranges::count(create_node_configs(plan, &rollout.site),
                                                   NodeRole::relay, &NodeConfig::role));
  run_simulation(plan, options, [&](testbed::NodeIndex index, Node& node) -> OperationHandle {
    if (node.get_config().role != NodeRole::relay) return nullptr;
    return std::make_unique<PoleService>(node, rollout, index == 0 && package_mb > 0,
                                         poles.at(index));
  });
  print_delays("staged intact", poles, &PoleDelays::staged);
  print_delays("restart requested", poles, &PoleDelays::restart);
}
