#include "promises/ladder_site.hpp"

namespace ridgecast::testbed {
namespace {

void expect_live_delay_recovery(std::string_view client, const std::string& strategy) {
  for (const int outage_s : {3, 4, 5, 6, 8, 12}) {
    SCOPED_TRACE(fmt::format("outage_s = {}", outage_s));
    const std::string fault = fmt::format(
        R"({{ at_s = 30, for_s = {}, action = "partition", target.role = "publisher" }})",
        outage_s);
    const CheckResult result =
        simulate_and_check(build_ladder_plan(client, "/site/live", fault), {}, strategy);
    EXPECT_TRUE(result.has_passed());
    ASSERT_FALSE(result.sessions.empty());
    for (const Session& session : result.sessions) {
      EXPECT_EQ(session.playbacks.back().period.end, 70s);
      const Playback latest = std::ranges::max(session.playbacks, {}, &Playback::live_delay);
      EXPECT_LE(to_seconds(latest.live_delay), 8) << "at " << to_seconds(latest.period.start);
    }
  }
}

TEST(LiveDelayTest, NodeReturnsBelowEightSecondsAfterAnOutage) {
  expect_live_delay_recovery("node", "ridgecast");
}

TEST(LiveDelayTest, BrowserReturnsBelowEightSecondsAfterAnOutage) {
  expect_live_delay_recovery("browser", "ridgecast");
}

TEST(LiveDelayTest, CdnBrowserReturnsBelowEightSecondsAfterAnOutage) {
  expect_live_delay_recovery("browser", "cdn");
}

/// The parameters are a fault's action and target, and its duration in seconds.
class PageOutageTest : public testing::TestWithParam<std::tuple<std::string, int>> {};

TEST_P(PageOutageTest, NoSegmentPlaysOverEightSecondsLate) {
  const auto& [action, outage_s] = GetParam();
  const std::string fault = fmt::format("{{ at_s = 30, for_s = {}, {} }}", outage_s, action);
  for (const char* strategy : {"ridgecast", "cdn"}) {
    SCOPED_TRACE(strategy);
    const CheckResult result =
        simulate_and_check(build_ladder_plan("browser", "/site/live", fault), {}, strategy);
    EXPECT_TRUE(result.has_passed());
    ASSERT_FALSE(result.sessions.empty());
    for (const Session& session : result.sessions) {
      ASSERT_FALSE(session.playbacks.empty());
      EXPECT_EQ(session.playbacks.back().period.end, 70s);
      EXPECT_LE(session.compute_max_live_delay(), 8s);
    }
  }
}

TEST_P(PageOutageTest, NoSegmentPlaysOverEightSecondsLateOnANode) {
  const auto& [action, outage_s] = GetParam();
  const std::string fault = fmt::format("{{ at_s = 30, for_s = {}, {} }}", outage_s, action);
  const CheckResult result = simulate_and_check(build_ladder_plan("node", "/site/live", fault));
  EXPECT_TRUE(result.has_passed());
  ASSERT_FALSE(result.sessions.empty());
  for (const Session& session : result.sessions) {
    ASSERT_FALSE(session.playbacks.empty());
    EXPECT_EQ(session.playbacks.back().period.end, 70s);
    EXPECT_LE(to_seconds(session.compute_max_live_delay()), 8);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Outages, PageOutageTest,
    testing::Combine(testing::Values("action = 'partition', target.role = 'publisher'",
                                     "action = 'partition', target.role = 'phone'",
                                     "action = 'kill', target.role = 'relay'"),
                     testing::Values(3, 4, 5, 6, 8, 12)));

}  // namespace
}  // namespace ridgecast::testbed
