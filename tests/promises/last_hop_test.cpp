#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

void expect_quality(std::string_view scenario, double min_kbps) {
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(scenario)));
  EXPECT_TRUE(result.has_passed());
  EXPECT_GE(result.summary.at("good_session_ratio").to_number<double>(), 0.98);
  EXPECT_GE(result.summary.at_pointer("/played_kbps/mean").to_number<double>(), min_kbps);
}

TEST(LastHopTest, HiddenPolesInPowerSaveServeOneCrowd) {
  expect_quality(R"(
    duration_s = 60
    relays.positions = [[0, 0], [72, 0]]
    radio.access = { channels = 1, broadcast_mbps = 24, dtim_ms = 205 }
    cameras = [{ name = "/site/main", position = [30, 10] },
               { name = "/site/river", position = [30, -10] }]
    [[audience]]
    count = 100
    area = { center = [36, 0], radius_m = 30 }
    watch = ["/site/*"]
    start_s = [10, 20]
  )",
                 400);
}

TEST(LastHopTest, OneRadioFeedsPolesAndPhonesWithOneBroadcast) {
  expect_quality(R"(
    duration_s = 60
    relays.grid = { columns = 5, rows = 2, spacing_m = 50, jitter_m = 5 }
    radio.backbone = { unicast_mbps = 54, aggregation_frames = 1 }
    radio.access.channels = 0
    cameras = [{ name = "/site/main", position = [0, 25] }]
    [[audience]]
    count = 80
    watch = ["/site/main"]
    start_s = [10, 20]
  )",
                 550);
}

TEST(LastHopTest, ViewersOfADeadCameraDoNotLowerOtherFeeds) {
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 110
    relays.positions = [[0, 0], [80, 0], [160, 0], [240, 0]]
    cameras = [{ name = "/site/live/main", position = [-50, 0] },
               { name = "/site/live/river", position = [-50, 5] },
               { name = "/site/live/ridge", position = [-50, 15] },
               { name = "/site/dead", position = [-50, 10] }]
    [[audience]]
    name = "healthy"
    count = 16
    area = { center = [240, 0], radius_m = 20 }
    watch = ["/site/live/*"]
    start_s = [10, 20]
    [[audience]]
    count = 6
    area = { center = [240, 0], radius_m = 20 }
    watch = ["/site/dead"]
    start_s = [10, 20]
    [[faults]]
    at_s = 30
    action = "kill"
    target = { role = "publisher", content = "/site/dead" }
  )")));
  EXPECT_GE(result.summary.at_pointer("/groups/healthy/played_kbps/mean").to_number<double>(),
            2000);
}

}  // namespace
}  // namespace ridgecast::testbed
