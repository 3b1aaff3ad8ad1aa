#include <gmock/gmock.h>

#include "alert_log.hpp"
#include "checked_audience.hpp"
#include "simulation.hpp"

namespace ridgecast::testbed {
namespace {

using audience::AudienceCounts;

double compute_share(const AudienceCounts& counts, std::uint32_t AudienceCounts::*member) {
  return static_cast<double>(counts.*member) / counts.session_count;
}

TEST(AudienceTest, APoleReportsEachViewerOnce) {
  AlertLog log{.pole = 0, .start = 10s};
  simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 40
    relays.positions = [[-160, 0], [-80, 0], [0, 0]]
    cameras = [{ name = "/site/live", position = [20, 0] }]
    [[audience]]
    client = "browser"
    count = 12
    area = { center = [0, 0], radius_m = 10 }
    watch = ["/site/live"]
    start_s = [15, 20])")),
                     create_telemetry_factory(log));
  std::uint32_t viewer_count = 0;
  for (const telemetry::PoleStatus& node : log.last_nodes)
    viewer_count += node.report.value().viewer_count;
  EXPECT_EQ(viewer_count, 12);
  EXPECT_EQ(log.last_audience.total.viewer_count, 12);
}

// Walkers roam, a crowd overloads the corner pole, and one camera is cut off for 12 s.
TEST(AudienceTest, TheMapAgreesWithTheSummary) {
  AlertLog log{.pole = 11, .start = 10s};
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 280
    relays.grid = { columns = 4, rows = 3, spacing_m = 55, jitter_m = 2 }
    radio.access = { unicast_mbps = 24 }
    cameras = [{ name = "/site/live/a", pole = "pole-5" }, { name = "/site/live/b", pole = "pole-6" }]
    faults = [{ at_s = 130, for_s = 12, action = "partition", target.content = "/site/live/b" }]
    [[audience]]
    name = "walkers"
    client = "browser"
    count = 200
    speed_mps = 1.5
    watch = ["/site/live/*"]
    start_s = [15, 35]
    watch_s = [20, 40]
    [[audience]]
    name = "crowd"
    client = "browser"
    count = 75
    area = { center = [-20, -20], radius_m = 4 }
    watch = ["/site/live/*"]
    start_s = [15, 35]
    watch_s = [20, 40])")),
                                                create_telemetry_factory(log));
  const auto checked_counts = count_checked_sessions(result.sessions);
  const AudienceCounts& expected = checked_counts.at(kAllStages);
  ASSERT_GT(compute_share(expected, &AudienceCounts::refused_count), 0.03);
  ASSERT_GT(compute_share(expected, &AudienceCounts::frozen_count), 0.03);

  const AudienceCounts& total = log.last_audience.total;
  EXPECT_NEAR(compute_share(total, &AudienceCounts::good_count),
              result.summary.at("good_session_ratio").as_double(), 0.01);
  for (const auto member : {&AudienceCounts::refused_count, &AudienceCounts::slow_start_count,
                            &AudienceCounts::frozen_count})
    EXPECT_NEAR(compute_share(total, member), compute_share(expected, member), 0.01);
  ASSERT_EQ(log.last_audience.stages.size(), 2);
  for (const telemetry::StageSummary& stage : log.last_audience.stages) {
    EXPECT_NEAR(compute_share(stage.counts, &AudienceCounts::good_count),
                compute_share(checked_counts.at(stage.name), &AudienceCounts::good_count), 0.01)
        << stage.name;
  }
}

}  // namespace
}  // namespace ridgecast::testbed
