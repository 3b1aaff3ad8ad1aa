#include <fmt/format.h>

#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

/// Returns the sessions of 150 browsers at a pole that has `cpu_percent` of a core.
std::vector<Session> simulate_slow_pole(double cpu_percent) {
  const CheckResult result =
      simulate_and_check(build_test_plan(parse_scenario(fmt::format(R"(
    duration_s = 60
    relays.positions = [[0, 0]]
    relays.cpu_percent = {}
    cameras = [{{ name = "/site/live", position = [20, 0] }}]
    [[audience]]
    count = 150
    client = "browser"
    area = {{ center = [0, 0], radius_m = 15 }}
    watch = ["/site/live"]
    start_s = [10, 30]
  )",
                                                                    cpu_percent))));
  return result.sessions;
}

TEST(CpuBudgetTest, APoleWhoseCpuCarriesOnlyBaseLayersDropsTheOthers) {
  EXPECT_GE(std::ranges::count_if(simulate_slow_pole(8), &Session::is_good), 140);
}

TEST(CpuBudgetTest, APoleWhoseCpuCannotCarryAllViewersServesThoseThatItAdmits) {
  const std::vector<Session> sessions = simulate_slow_pole(3.5);
  const auto started_count = std::ranges::count_if(
      sessions, [](const Session& session) { return !session.playbacks.empty(); });
  const auto smooth_count = std::ranges::count_if(sessions, [](const Session& session) {
    return !session.playbacks.empty() && session.compute_stall_ratio() <= 0.01;
  });
  EXPECT_GE(std::ranges::count_if(sessions, &Session::was_refused), 10);
  EXPECT_GE(started_count, 50);
  EXPECT_GE(10 * smooth_count, 9 * started_count);
}

}  // namespace
}  // namespace ridgecast::testbed
