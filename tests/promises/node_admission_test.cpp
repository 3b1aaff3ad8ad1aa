#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

// The radio has 12 Mbit/s, and the 60 viewers' base layers need 18.
TEST(NodeAdmissionTest, OverloadedPoleRefusesTheExcessAndItsViewersKeepPlaying) {
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 50
    relays.positions = [[0, 0], [70, 0], [140, 0]]
    radio.access = { unicast_mbps = 12, broadcast_mbps = 6 }
    media.layer_kbps = [300]
    clips = [{ name = "/site/clip", pole = "pole-0", count = 30, publish_at_s = 3, length_s = 40 }]
    [[audience]]
    count = 60
    zipf = 0
    watch = ["/site/clip"]
    start_s = [10, 25]
    area = { center = [140, 0], radius_m = 5 })")));
  EXPECT_TRUE(result.has_passed());
  std::size_t started_count = 0;
  Duration frozen_time{};
  for (const Session& session : result.sessions) {
    if (session.playbacks.empty()) continue;
    ++started_count;
    frozen_time += session.compute_frozen_time();
  }
  EXPECT_GE(started_count, 15);
  EXPECT_LT(to_seconds(frozen_time) / started_count, 0.4);  // 1% of a clip.
}

}  // namespace
}  // namespace ridgecast::testbed
