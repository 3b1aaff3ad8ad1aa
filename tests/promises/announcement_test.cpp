#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

TEST(AnnouncementDeliveryTest, PagesOfAFullPoleGetOneWithinFiveSecondsAlsoIfRefused) {
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 32
    relays.positions = [[-160, 0], [-80, 0], [0, 0]]
    radio.access = { unicast_mbps = 12, loss = { min = 0.05, max = 0.05 } }
    cameras = [{ name = "/site/live", position = [20, 0] }]
    announcements = [{ at_s = 26, text = "Lightning: leave the open fields now." }]
    [[audience]]
    count = 50
    client = "browser"
    area = { center = [0, 0], radius_m = 15 }
    watch = ["/site/live"]
    start_s = [10, 20]
  )")));
  EXPECT_GT(std::ranges::count_if(result.sessions, &Session::was_refused), 5);
  EXPECT_EQ(result.summary.at_pointer("/announcements/page_count").to_number<int>(), 50);
  EXPECT_EQ(result.summary.at_pointer("/announcements/on_time_ratio").to_number<double>(), 1);
}

}  // namespace
}  // namespace ridgecast::testbed
