// Simulates a scenario on one thread while every pole captures all that it overhears, or nothing,
// and prints the CPU time and the capture rates. The poles discard the frames.

#include <fmt/format.h>

#include <numeric>

#include "link/link_layer.hpp"
#include "testbed/simulator/simulator.hpp"

int main(int argument_count, char** arguments) {
  using namespace ridgecast;
  using namespace ridgecast::testbed;
  if (argument_count != 5) {
    fmt::print(stderr, "Usage: capture_bench SCENARIO OUTPUT_DIRECTORY DURATION_S on|off\n");
    return 2;
  }
  Scenario scenario = load_scenario(arguments[1], {.client = std::nullopt});
  scenario.settings.duration = std::chrono::seconds(std::stoi(arguments[3]));
  const SitePlan plan = build_site_plan(scenario);
  const bool is_capturing = std::string_view(arguments[4]) == "on";

  // By pole, in the current second.
  std::vector<std::size_t> frame_counts(plan.pole_count);
  std::size_t total_count = 0;
  std::size_t peak_count = 0;
  const auto sample_counts = [&](Duration time) {
    if (time % 1s != 0s) return;
    total_count += std::reduce(frame_counts.begin(), frame_counts.end());
    peak_count = std::max(peak_count, std::ranges::max(frame_counts));
    std::ranges::fill(frame_counts, 0);
  };
  const auto start_capture = [&](NodeIndex index, Node& node) {
    if (is_capturing && index < plan.pole_count) {
      LinkDevice& device = node.get_link_layer().get_face(0).get_device();
      device.set_capture_filter(CaptureFilter{});
      device.set_capture_handler([&frame_counts, index](LinkAddress, LinkAddress, const Frame&) {
        ++frame_counts[index];
      });
    }
    return OperationHandle();
  };
  run_simulation(plan,
                 {.output_directory = arguments[2],
                  .is_audit_enabled = false,
                  .thread_count = 1,
                  .on_progress = sample_counts},
                 start_capture);
  fmt::print("{:.1f} CPU-seconds; {} frames captured, at most {} by one pole in one second\n",
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC, total_count, peak_count);
}
