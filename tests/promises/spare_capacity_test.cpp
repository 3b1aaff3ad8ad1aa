// bench/spare_capacity.py does the same for many random sites.

#include "promises/raw_goodput.hpp"
#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kMaxStartup = 4s;

/// Each file's margin is calibrated for its own seed, so only playback uses the test seed.
Scenario load_margin_scenario(const std::string& name, const ScenarioOverrides& overrides = {}) {
  return load_scenario(RIDGECAST_SOURCE_DIR "/scenarios/margin/" + name + ".toml", overrides);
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

constexpr double kOverloadedChainDeficit = 0.22;

double measure_worst_stall_ratio_on_overloaded_chain(unsigned seed_offset,
                                                     const ScenarioOverrides& overrides = {}) {
  Scenario scenario = load_margin_scenario("chain", overrides);
  scenario.settings.seed += seed_offset;
  SitePlan plan = build_test_plan(scenario);
  // Raw frames carry 78% of this rate.
  plan.settings.layer_kbps[0] = 3000;
  const CheckResult result = simulate_and_check(plan);
  EXPECT_TRUE(result.has_passed());
  EXPECT_FALSE(result.sessions.empty());
  double worst_ratio = 0;
  for (const Session& session : result.sessions)
    worst_ratio = std::max(worst_ratio, session.compute_stall_ratio());
  return worst_ratio;
}

TEST(SpareCapacityTest, OverloadedChainFreezesViewersOnlyForItsDeficit) {
  EXPECT_LT(measure_worst_stall_ratio_on_overloaded_chain(0), kOverloadedChainDeficit);
}

TEST(SpareCapacityTest, OverloadedChainKeepsToItsDeficitOnMostSeeds) {
  std::vector<double> ratios;
  for (unsigned seed_offset = 0; seed_offset < 9; ++seed_offset)
    ratios.push_back(measure_worst_stall_ratio_on_overloaded_chain(seed_offset));
  std::ranges::sort(ratios);
  EXPECT_LT(ratios[ratios.size() / 2], kOverloadedChainDeficit) << testing::PrintToString(ratios);
}

TEST(SpareCapacityTest, OverloadedChainKeepsPagesToItsDeficitOnEverySeed) {
  for (unsigned seed_offset = 0; seed_offset < 9; ++seed_offset) {
    ASSERT_LT(
        measure_worst_stall_ratio_on_overloaded_chain(seed_offset, {.client = ClientType::browser}),
        kOverloadedChainDeficit)
        << "seed offset " << seed_offset;
  }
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
