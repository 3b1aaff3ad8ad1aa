// bench/spare_capacity.py does the same for many random sites.

#include "promises/raw_goodput.hpp"
#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kMaxStartup = 4s;

/// Each file's margin is calibrated for its own seed, so only playback uses the test seed.
Scenario load_margin_scenario(const std::string& name) {
  return load_scenario(RIDGECAST_SOURCE_DIR "/scenarios/margin/" + name + ".toml");
}

/// The custodians lie on the path, so base custody adds no bytes to those of the base layer.
bool has_spare_capacity(const SitePlan& plan, const std::vector<Path>& paths, double ratio) {
  return has_raw_goodput(plan, paths, (1 + ratio) * compute_base_layer_kbps(plan));
}

void expect_ten_percent_spare(const Scenario& scenario, const std::vector<Path>& paths) {
  const SitePlan plan = build_site_plan(scenario);
  EXPECT_TRUE(has_spare_capacity(plan, paths, 0.1));
  EXPECT_FALSE(has_spare_capacity(plan, paths, 0.12));
}

TEST(SpareCapacityTest, ChainHasTenPercentAndPlaysWithoutAStall) {
  const Scenario scenario = load_margin_scenario("chain");
  expect_ten_percent_spare(scenario, {{5, 0, 1, 2, 3, 4}});
  expect_no_stall(simulate_and_check(build_test_plan(scenario)), kMaxStartup);
}

TEST(SpareCapacityTest, OverloadedChainFreezesViewersOnlyForItsDeficit) {
  SitePlan plan = build_test_plan(load_margin_scenario("chain"));
  // Raw frames carry 78% of this rate.
  plan.settings.layer_kbps[0] = 3000;
  const CheckResult result = simulate_and_check(plan);
  EXPECT_TRUE(result.has_passed());
  ASSERT_FALSE(result.sessions.empty());
  for (const Session& session : result.sessions) EXPECT_LT(session.compute_stall_ratio(), 0.22);
}

TEST(SpareCapacityTest, PathBesideAHiddenFlowHasTenPercentAndPlaysWithoutAStall) {
  const Scenario scenario = load_margin_scenario("hidden-flow");
  expect_ten_percent_spare(scenario, {{6, 0, 1, 2}, {7, 3, 4, 5}});
  expect_no_stall(simulate_and_check(build_test_plan(scenario)), kMaxStartup);
}

TEST(SpareCapacityTest, OnlyTheLongerPathHasTenPercentAndPlaysWithoutAStall) {
  const Scenario scenario = load_margin_scenario("longer-path");
  EXPECT_FALSE(has_spare_capacity(build_site_plan(scenario), {{7, 0, 1, 2, 3, 4}}, 0));
  expect_ten_percent_spare(scenario, {{7, 0, 1, 2, 5, 6, 4}});
  expect_no_stall(simulate_and_check(build_test_plan(scenario)), kMaxStartup);
}

}  // namespace
}  // namespace ridgecast::testbed
