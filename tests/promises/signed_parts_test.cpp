#include "promises/ladder_site.hpp"

namespace ridgecast::testbed {
namespace {

CheckResult simulate_ladder(unsigned part_count, std::string_view faults = "") {
  SitePlan plan = build_ladder_plan("browser", "/site/live", faults);
  plan.settings.part_count = part_count;
  plan.settings.has_adaptive_delay = true;
  return simulate_and_check(plan);
}

Duration compute_median_delay(const CheckResult& result) {
  std::vector<Duration> delays;
  for (const Session& session : result.sessions)
    for (const Playback& playback : session.playbacks) delays.push_back(playback.live_delay);
  std::ranges::sort(delays);
  return delays.at(delays.size() / 2);
}

TEST(SignedPartsTest, PartsLowerTheDelayWithNoStall) {
  const CheckResult result = simulate_ladder(4);
  expect_no_stall(result, 2s);
  EXPECT_LT(compute_median_delay(result), compute_median_delay(simulate_ladder(1)) - 1s);
}

TEST(SignedPartsTest, ViewersPlayThePartsOfASegmentThatIsNeverCompletedAndThenTheNextVersion) {
  const CheckResult result =
      simulate_ladder(4, "{ at_s = 41.4, for_s = 2, action = 'kill', target.role = 'publisher' }");
  EXPECT_TRUE(result.has_passed());
  ASSERT_FALSE(result.sessions.empty());
  for (const Session& session : result.sessions) {
    const std::vector<Playback>& playbacks = session.playbacks;
    ASSERT_FALSE(playbacks.empty());
    const auto successor = std::ranges::find_if(playbacks, [&](const Playback& playback) {
      return playback.segment.stream != playbacks.front().segment.stream;
    });
    ASSERT_NE(successor, playbacks.end());
    const auto part_count =
        std::ranges::count(playbacks, std::prev(successor)->segment, &Playback::segment);
    EXPECT_LT(part_count, 4);
    EXPECT_LT(std::prev(successor)->period.get_length(), 1s);
    EXPECT_EQ(playbacks.back().period.end, 70s);
  }
}

TEST(SignedPartsTest, ViewersResumeAfterAllPolesRestartWithinASegment) {
  const CheckResult result =
      simulate_ladder(4, "{ at_s = 41.4, for_s = 1, action = 'kill', target.role = 'relay' }");
  EXPECT_TRUE(result.has_passed());
  ASSERT_FALSE(result.sessions.empty());
  for (const Session& session : result.sessions) {
    ASSERT_FALSE(session.playbacks.empty());
    EXPECT_EQ(session.playbacks.back().period.end, 70s);
    EXPECT_LE(session.compute_max_live_delay(), 8s);
  }
}

}  // namespace
}  // namespace ridgecast::testbed
