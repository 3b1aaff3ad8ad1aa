// bench/spare_capacity.py runs the same sites with more seeds and margins.

#include <fmt/core.h>

#include "promises/raw_goodput.hpp"
#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kMaxStartup = 4s;

SitePlan load_plan(const std::string& name) {
  return build_site_plan(load_scenario(RIDGECAST_SOURCE_DIR "/scenarios/margin/" + name + ".toml"));
}

/// The custodians lie on the path, so base custody adds no bytes to those of the base layer.
double measure_spare_capacity(const SitePlan& plan, const std::vector<Path>& paths) {
  const double base_kbps = compute_base_layer_kbps(plan);
  const double goodput_kbps = measure_raw_goodput_kbps(plan, paths, base_kbps);
  fmt::print("raw goodput {:.0f} kbps, base layer {:.0f} kbps\n", goodput_kbps, base_kbps);
  return goodput_kbps / base_kbps - 1;
}

TEST(SpareCapacityTest, ChainHasTenPercentAndPlaysWithoutAStall) {
  const SitePlan plan = load_plan("chain");
  EXPECT_NEAR(measure_spare_capacity(plan, {{5, 0, 1, 2, 3, 4}}), 0.11, 0.01);
  expect_no_stall(simulate_and_check(plan), kMaxStartup);
}

TEST(SpareCapacityTest, PathBesideAHiddenFlowHasTenPercentAndPlaysWithoutAStall) {
  const SitePlan plan = load_plan("hidden-flow");
  EXPECT_NEAR(measure_spare_capacity(plan, {{6, 0, 1, 2}, {7, 3, 4, 5}}), 0.11, 0.01);
  expect_no_stall(simulate_and_check(plan), kMaxStartup);
}

TEST(SpareCapacityTest, OnlyTheLongerPathHasTenPercentAndPlaysWithoutAStall) {
  const SitePlan plan = load_plan("longer-path");
  EXPECT_LT(measure_spare_capacity(plan, {{7, 0, 1, 2, 3, 4}}), 0);
  EXPECT_NEAR(measure_spare_capacity(plan, {{7, 0, 1, 2, 5, 6, 4}}), 0.11, 0.01);
  expect_no_stall(simulate_and_check(plan), kMaxStartup);
}

}  // namespace
}  // namespace ridgecast::testbed
