// bench/spare_capacity.py does the same for many random sites.

#include "promises/raw_goodput.hpp"
#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kMaxStartup = 4s;

SitePlan load_plan(const std::string& name) {
  return build_test_plan(load_scenario(RIDGECAST_SOURCE_DIR "/scenarios/margin/" + name + ".toml"));
}

/// The custodians lie on the path, so base custody adds no bytes to those of the base layer.
bool has_spare_capacity(const SitePlan& plan, const std::vector<Path>& paths, double ratio) {
  const double base_kbps = compute_base_layer_kbps(plan);
  return has_raw_goodput(plan, paths, (1 + ratio) * base_kbps, base_kbps);
}

void expect_ten_percent_spare(const SitePlan& plan, const std::vector<Path>& paths) {
  EXPECT_TRUE(has_spare_capacity(plan, paths, 0.1));
  EXPECT_FALSE(has_spare_capacity(plan, paths, 0.12));
}

TEST(SpareCapacityTest, ChainHasTenPercentAndPlaysWithoutAStall) {
  const SitePlan plan = load_plan("chain");
  expect_ten_percent_spare(plan, {{5, 0, 1, 2, 3, 4}});
  expect_no_stall(simulate_and_check(plan), kMaxStartup);
}

TEST(SpareCapacityTest, OverloadedChainFreezesViewersOnlyForItsDeficit) {
  SitePlan plan = load_plan("chain");
  // Raw frames carry 78% of this rate.
  plan.settings.layer_kbps[0] = 3000;
  const CheckResult result = simulate_and_check(plan);
  EXPECT_TRUE(result.has_passed());
  ASSERT_FALSE(result.sessions.empty());
  for (const Session& session : result.sessions) EXPECT_LT(session.compute_stall_ratio(), 0.22);
}

TEST(SpareCapacityTest, PathBesideAHiddenFlowHasTenPercentAndPlaysWithoutAStall) {
  const SitePlan plan = load_plan("hidden-flow");
  expect_ten_percent_spare(plan, {{6, 0, 1, 2}, {7, 3, 4, 5}});
  expect_no_stall(simulate_and_check(plan), kMaxStartup);
}

TEST(SpareCapacityTest, OnlyTheLongerPathHasTenPercentAndPlaysWithoutAStall) {
  const SitePlan plan = load_plan("longer-path");
  EXPECT_FALSE(has_spare_capacity(plan, {{7, 0, 1, 2, 3, 4}}, 0));
  expect_ten_percent_spare(plan, {{7, 0, 1, 2, 5, 6, 4}});
  expect_no_stall(simulate_and_check(plan), kMaxStartup);
}

}  // namespace
}  // namespace ridgecast::testbed
