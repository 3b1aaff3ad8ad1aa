#include "promises/ladder_site.hpp"

namespace ridgecast::testbed {
namespace {

class HttpViewerTest : public testing::TestWithParam<const char*> {
 protected:
  static CheckResult simulate_ladder(std::string_view name, std::string_view faults = "") {
    return simulate_and_check(build_ladder_plan("browser", name, faults), {}, GetParam());
  }
};

TEST_P(HttpViewerTest, GetsHighQualityOnAnIdleSite) {
  const CheckResult result = simulate_ladder("/site/*");
  expect_no_stall(result, 2s);
  for (const Session& session : result.sessions)
    EXPECT_GE(std::ranges::max(session.playbacks, {}, &Playback::layer_count).layer_count, 3);
}

TEST(LiveDelayTest, AnIdleSitePlaysAllLayersAboutFourSecondsBehindTheCamera) {
  const CheckResult result = simulate_and_check(build_ladder_plan("browser", "/site/live", ""));
  expect_no_stall(result, 1600ms);
  for (const Session& session : result.sessions) {
    EXPECT_LT(session.playbacks.back().live_delay, 5s);
    EXPECT_GE(session.playbacks.back().layer_count, 3);
  }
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

TEST_P(HttpViewerTest, ResumesWhenAPausedCameraDoes) {
  const CheckResult result = simulate_ladder(
      "/site/live", R"({ at_s = 18, for_s = 25, action = "pause", target.role = "publisher" })");
  for (const Session& session : result.sessions) EXPECT_GT(session.get_layer_count(58s), 0);
}

INSTANTIATE_TEST_SUITE_P(Strategies, HttpViewerTest, testing::Values("ridgecast", "cdn"));

}  // namespace
}  // namespace ridgecast::testbed
