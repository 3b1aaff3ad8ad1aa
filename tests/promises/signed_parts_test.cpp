#include "promises/ladder_site.hpp"

namespace ridgecast::testbed {
namespace {

CheckResult simulate_ladder(unsigned part_count, std::string_view faults = "") {
  SitePlan plan = build_ladder_plan("browser", "/site/live", faults);
  plan.settings.part_count = part_count;
  return simulate_and_check(plan);
}

/// Returns a fault that cuts the power of the nodes of `role` after the second part of a segment.
std::string format_power_loss(std::string_view role, int duration_s) {
  const CheckResult result = simulate_ladder(4);
  const Playback& playback = *std::ranges::find_if(
      result.sessions.at(0).playbacks,
      [](const Playback& other) { return other.is_first_span && other.period.start > 40s; });
  const Duration time = playback.period.start - playback.live_delay + 1300ms;
  return fmt::format("{{ at_s = {}, for_s = {}, action = 'kill', target.role = '{}' }}",
                     to_seconds(time), duration_s, role);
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
  const CheckResult result = simulate_ladder(4, format_power_loss("publisher", 2));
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
    EXPECT_EQ(part_count, 2);
    EXPECT_LT(std::prev(successor)->period.get_length(), 1s);
    EXPECT_EQ(playbacks.back().period.end, 70s);
  }
}

TEST(SignedPartsTest, ViewersResumeAfterAllPolesRestartWithinASegment) {
  const CheckResult result = simulate_ladder(4, format_power_loss("relay", 1));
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
