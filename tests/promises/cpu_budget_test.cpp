#include <fmt/format.h>

#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

TEST(CpuBudgetTest, APoleWhoseCpuCannotCarryAllViewersServesThoseThatItAdmits) {
  std::string scenario = R"(
    duration_s = 60
    relays.positions = [[0, 0]]
    relays.cpu_percent = 3
    [[audience]]
    count = 150
    client = "browser"
    area = { center = [0, 0], radius_m = 15 }
    watch = ["/site/live/*"]
    start_s = [10, 30])";
  for (int index = 0; index < 8; ++index)
    scenario += fmt::format("\n[[cameras]]\nname = '/site/live/{0}'\nposition = [20, {0}]", index);
  const std::vector<Session> sessions =
      simulate_and_check(build_test_plan(parse_scenario(scenario))).sessions;

  const auto started_count = std::ranges::count_if(
      sessions, [](const Session& session) { return !session.playbacks.empty(); });
  const auto smooth_count = std::ranges::count_if(sessions, [](const Session& session) {
    return !session.playbacks.empty() && session.compute_stall_ratio() <= 0.01;
  });
  EXPECT_GE(std::ranges::count_if(sessions, &Session::was_refused), 10);
  EXPECT_GE(started_count, 100);
  // If the custody of the cameras' top layers does not yield, about 50 start and most may freeze.
  EXPECT_GE(10 * smooth_count, 9 * started_count);
}

}  // namespace
}  // namespace ridgecast::testbed
