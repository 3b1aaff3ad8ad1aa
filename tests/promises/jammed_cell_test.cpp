// Each test is expected to fail: see tests/open_bugs.cmake.
#include <gtest/gtest.h>

#include "promises/alert_log.hpp"
#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

// The rest of the channel carries every viewer's base layer. About half of all seeds fail.
TEST(JammedCellTest, SharpFallOfTheRateFreezesNoPage) {
  Scenario scenario = parse_scenario(R"(
    duration_s = 70
    relays = { custody_mb = 0, positions = [[0, 0]] }
    radio.access.unicast_mbps = 100
    cameras = [{ name = "/site/live", pole = "pole-0" }]
    faults = [{ at_s = 45, action = "jam", rate = 0.85, target.poles = ["pole-0"] }]
    [[audience]]
    count = 16
    client = "browser"
    area = { center = [0, 0], radius_m = 10 }
    watch = ["/site/live"]
    start_s = [10, 14])");
  for (int index = 0; index < 12; ++index, ++scenario.settings.seed) {
    const CheckResult result = simulate_and_check(build_test_plan(scenario));
    Duration frozen_time{};
    for (const Session& session : result.sessions) frozen_time += session.compute_frozen_time();
    ASSERT_LT(to_seconds(frozen_time), 16) << "seed offset " << index;
  }
}

// Pole 1 cannot sense the access radio of pole 0, whose frames the map takes for the jam. The
// cameras' frames hide it on the backbone.
TEST(JammedCellTest, MapNamesAJamBesideABusyPoleOnTheSameChannel) {
  AlertLog log{.pole = 0, .start = 10s};
  simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 45
    relays.positions = [[0, 0], [80, 0]]
    media.layer_kbps = [1500]
    radio.backbone = { broadcast_mbps = 12, unicast_mbps = 12 }
    radio.access = { channels = 1, broadcast_mbps = 24, unicast_mbps = 24 }
    cameras = [{ name = "/site/live/a", position = [85, 10] },
               { name = "/site/live/b", position = [85, -10] }]
    faults = [{ at_s = 20, action = "jam", rate = 0.35, target.poles = ["pole-1"] }]
    [[audience]]
    count = 6
    client = "browser"
    area = { center = [-10, 0], radius_m = 5 }
    zipf = 0
    watch = ["/site/live/*"]
    start_s = [5, 6])")),
                     create_telemetry_factory(log));
  Duration alert_time{};
  for (const auto& [label, alert, period] : log.alerts) {
    if (alert.cause == telemetry::AlertCause::interference) alert_time += period.end - period.start;
  }
  EXPECT_GE(to_seconds(alert_time), 12);
}

}  // namespace
}  // namespace ridgecast::testbed
