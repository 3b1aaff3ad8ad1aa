#include <fmt/core.h>
#include <gtest/gtest.h>

#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

// The chain carries about seven base layers. A further feed gets three viewers every 4 s.
TEST(BackboneAdmissionTest, FullChainRefusesFurtherFeedsAndItsViewersKeepPlaying) {
  std::string scenario = R"(
    duration_s = 90
    relays = { custody_mb = 0, positions = [[0, 0], [70, 0], [140, 0], [210, 0]] }
    radio.backbone = { unicast_mbps = 12, broadcast_mbps = 12, aggregation_frames = 16 }
  )";
  for (int index = 0; index < 14; ++index) {
    scenario += fmt::format(R"(
      [[cameras]]
      name = "/site/live/{0}"
      pole = "pole-0"
      [[audience]]
      name = "g{0}"
      client = "browser"
      count = 3
      area = {{ center = [210, 0], radius_m = 15 }}
      watch = ["/site/live/{0}"]
      start_s = [{1}, {2}])",
                            index, 10 + 4 * index, 12 + 4 * index);
  }
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(scenario)));
  EXPECT_TRUE(result.has_passed());
  const auto smooth_count = std::ranges::count_if(result.sessions, [](const Session& session) {
    return !session.playbacks.empty() && session.compute_stall_ratio() < 0.01;
  });
  EXPECT_GE(smooth_count, 15);
}

}  // namespace
}  // namespace ridgecast::testbed
