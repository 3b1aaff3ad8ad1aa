#include <fmt/format.h>

#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

/// Runs a camera and a clip at one end of a ladder of poles, and ten browsers at the other.
class HttpViewerTest : public testing::TestWithParam<const char*> {
 protected:
  static CheckResult simulate_ladder(std::string_view name, std::string_view faults = "") {
    const std::string scenario = fmt::format(R"(
      duration_s = 70
      relays.positions = [[0, 0], [70, 0], [70, 30], [140, 0], [140, 30]]
      cameras = [{{ name = "/site/live", position = [-40, 0] }}]
      clips = [{{ name = "/site/clip", position = [-40, 5], publish_at_s = 5, length_s = 30 }}]
      faults = [{}]
      [[audience]]
      count = 10
      client = "browser"
      area = {{ center = [145, 0], radius_m = 5 }}
      watch = ["{}"]
      start_s = [20, 22]
    )",
                                             faults, name);
    return simulate_and_check(build_test_plan(parse_scenario(scenario)), {}, GetParam());
  }
};

TEST_P(HttpViewerTest, GetsHighQualityOnAnIdleSite) {
  const CheckResult result = simulate_ladder("/site/*");
  expect_no_stall(result, 2s);
  for (const Session& session : result.sessions)
    EXPECT_GE(std::ranges::max(session.playbacks, {}, &Playback::layer_count).layer_count, 3);
}

TEST_P(HttpViewerTest, PlaysAClipWhosePublisherIsGone) {
  expect_no_stall(
      simulate_ladder("/site/clip", R"({ at_s = 15, action = "kill", target.role = "publisher" })"),
      4s);
}

TEST_P(HttpViewerTest, FailsOverWhenItsPoleAndATransitPoleDie) {
  const CheckResult result = simulate_ladder(
      "/site/live",
      R"({ at_s = 40, action = "kill", )"
      R"(target = { role = "relay", area = { center = [105, 0], radius_m = 40 } } })");
  EXPECT_TRUE(result.has_passed());
  for (const Session& session : result.sessions) EXPECT_LT(session.compute_frozen_time(), 6s);
}

TEST_P(HttpViewerTest, LiveDelayReturnsBelowEightSecondsAfterAnOutage) {
  for (const int outage_s : {3, 4, 5, 6, 8, 12}) {
    const CheckResult result = simulate_ladder(
        "/site/live",
        fmt::format(
            R"({{ at_s = 30, for_s = {}, action = "partition", target.role = "publisher" }})",
            outage_s));
    EXPECT_TRUE(result.has_passed());
    for (const Session& session : result.sessions) {
      EXPECT_EQ(session.playbacks.back().period.end, 70s);
      EXPECT_LE(to_seconds(session.playbacks.back().live_delay), 8) << outage_s;
    }
  }
}

TEST_P(HttpViewerTest, ResumesWhenAPausedCameraDoes) {
  const CheckResult result = simulate_ladder(
      "/site/live", R"({ at_s = 18, for_s = 25, action = "pause", target.role = "publisher" })");
  for (const Session& session : result.sessions) EXPECT_GT(session.get_layer_count(58s), 0);
}

INSTANTIATE_TEST_SUITE_P(Strategies, HttpViewerTest, testing::Values("ridgecast", "cdn"));

}  // namespace
}  // namespace ridgecast::testbed
