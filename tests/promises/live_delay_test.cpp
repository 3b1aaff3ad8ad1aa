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
      EXPECT_LE(to_seconds(session.playbacks.back().live_delay), 8);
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

}  // namespace
}  // namespace ridgecast::testbed
