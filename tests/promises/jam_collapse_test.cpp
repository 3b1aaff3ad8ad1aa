// A jam must not start a collapse that outlasts what caused it. One run says little here, so each
// test takes the mean of several seeds.

#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

double compute_mean_stall_ratio(Scenario scenario, std::uint64_t seed_count) {
  double sum = 0;
  for (std::uint64_t index = 0; index < seed_count; ++index) {
    scenario.settings.seed = get_test_seed() * seed_count + index;
    const CheckResult result = simulate_and_check(build_site_plan(scenario));
    sum += result.summary.at_pointer("/stall_ratio/mean").to_number<double>();
  }
  return sum / static_cast<double>(seed_count);
}

// With base layers alone the ratio is about 0.05, since the jam leaves them little margin.
TEST(JamCollapseTest, EnhancementLayersDoNotKeepAJammedChainFrozen) {
  const Scenario scenario = parse_scenario(R"(
    duration_s = 80
    relays.positions = [[0, 0], [70, 0], [140, 0], [210, 0], [280, 0], [350, 0]]
    radio.backbone = { unicast_mbps = 24, broadcast_mbps = 24, aggregation_frames = 16 }
    cameras = [{ name = "/site/live/0", position = [-30, 0] },
               { name = "/site/live/1", position = [-30, 5] }]
    faults = [{ at_s = 35, action = "jam", rate = 0.85, target.poles = ["pole-0"] }]
    [[audience]]
    count = 32
    client = "browser"
    area = { center = [350, 0], radius_m = 15 }
    watch = ["/site/live/*"]
    start_s = [10, 16]
  )");
  EXPECT_LT(compute_mean_stall_ratio(scenario, 24), 0.18);
}

/// Only one small crowd and some walking viewers are behind the faults.
Scenario load_side_branch_scenario() {
  Scenario scenario = load_scenario(RIDGECAST_SOURCE_DIR
                                    "/tests/cases/overload/side_branch_jam_collapses_site.toml");
  scenario.settings.duration = 70s;
  return scenario;
}

// About half of the seeds miss this bound; see docs/known-bugs.md.
TEST(JamCollapseTest, AJamOnASideBranchSparesAFullMainField) {
  Scenario scenario = load_side_branch_scenario();
  for (int index = 0; index < 24; ++index, ++scenario.settings.seed) {
    const CheckResult result = simulate_and_check(build_test_plan(scenario));
    ASSERT_GT(result.summary.at("good_session_ratio").to_number<double>(), 0.99) << index;
  }
}

// The jam's onset outlasts the buffers of some viewers behind it, who are 4% of all.
TEST(JamCollapseTest, AJamOnASideBranchSparesTheViewersThatAreNotBehindIt) {
  constexpr double kMainFieldMinY = -150;
  Scenario scenario = load_side_branch_scenario();
  double session_count = 0;
  double good_count = 0;
  for (int index = 0; index < 6; ++index, ++scenario.settings.seed) {
    const SitePlan plan = build_test_plan(scenario);
    const CheckResult result = simulate_and_check(plan);
    ASSERT_GT(result.summary.at("good_session_ratio").to_number<double>(), 0.97) << index;
    for (const Session& session : result.sessions) {
      const Position position =
          interpolate_position(plan.nodes.at(session.node).trajectory, session.period.end);
      if (!session.is_counted || position.y < kMainFieldMinY) continue;
      ++session_count;
      good_count += session.is_good() ? 1 : 0;
    }
  }
  EXPECT_GT(good_count / session_count, 0.99);
}

/// Checks the means of three seeds, from the scenario's seed plus `seed_offset`. Six seeds in one
/// test would approach the timeout of the sanitizer build.
void expect_no_retry_storm(std::uint64_t seed_offset) {
  constexpr int kSeedCount = 3;
  Scenario scenario = load_side_branch_scenario();
  scenario.settings.seed += seed_offset;
  double good_ratio_sum = 0;
  double stall_ratio_sum = 0;
  for (int index = 0; index < kSeedCount; ++index, ++scenario.settings.seed) {
    const CheckResult result = simulate_and_check(build_test_plan(scenario));
    good_ratio_sum += result.summary.at("good_session_ratio").to_number<double>();
    stall_ratio_sum += result.summary.at_pointer("/stall_ratio/mean").to_number<double>();
  }
  // A storm of retries gives a good session ratio of about 0.06 and a stall ratio of about 0.44.
  EXPECT_GT(good_ratio_sum / kSeedCount, 0.6);
  EXPECT_LT(stall_ratio_sum / kSeedCount, 0.12);
}

TEST(JamCollapseTest, AJamOnASideBranchStartsNoStormOfRetries) { expect_no_retry_storm(0); }

TEST(JamCollapseTest, AJamOnASideBranchStartsNoStormOnTheNextSeeds) { expect_no_retry_storm(3); }

}  // namespace
}  // namespace ridgecast::testbed
