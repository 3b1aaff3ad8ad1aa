#include "planner/access_model.hpp"

#include <gmock/gmock.h>

namespace ridgecast::planner {
namespace {

/// Two poles, each with 100 viewers that reach no other, on channels for 100.
double estimate_pair_overload(double distance_m, bool is_2ghz, std::size_t second_channel) {
  AccessModel model({{{0, 0}, 100}, {{distance_m, 0}, 100}},
                    {{{100, is_2ghz}, {100, is_2ghz}}, 10, 70});
  model.add_pole({0, 0}, 0);
  model.add_pole({distance_m, 0}, second_channel);
  model.balance_viewers(40);
  return model.estimate_overload_ratio();
}

TEST(AccessModel, PolesThatHearEachOtherShareOneChannel) {
  EXPECT_NEAR(estimate_pair_overload(60, /*is_2ghz=*/false, 0), 0.5, 0.02);
  EXPECT_NEAR(estimate_pair_overload(60, /*is_2ghz=*/false, 1), 0, 0.02);
}

TEST(AccessModel, A2GhzChannelHasTwiceTheInterferenceRange) {
  EXPECT_NEAR(estimate_pair_overload(130, /*is_2ghz=*/false, 0), 0, 0.02);
  EXPECT_NEAR(estimate_pair_overload(130, /*is_2ghz=*/true, 0), 0.5, 0.02);
}

TEST(AccessModel, ViewersLeaveTheNearestPoleOnlyIfItIsBusy) {
  const auto compute_far_ratio = [](double viewer_count) {
    AccessModel model({{{10, 0}, viewer_count}}, {{{100}, {100}}, 50, 70});
    model.add_pole({0, 0}, 0);
    model.add_pole({45, 0}, 1);
    model.balance_viewers(40);
    return model.get_loads()[1] / viewer_count;
  };
  EXPECT_LT(compute_far_ratio(40), 0.1);
  EXPECT_GT(compute_far_ratio(160), 0.25);
}

TEST(AccessModel, AMovedPoleHasTheViewersAndCouplingsOfItsNewPosition) {
  AccessModel model({{{0, 0}, 50}, {{300, 0}, 80}}, {{{100}}, 50, 70});
  model.add_pole({0, 0}, 0);
  model.add_pole({20, 0}, 0);
  model.move_pole(1, {300, 0});
  model.scale_capacity(0.5);
  model.balance_viewers(40);
  EXPECT_NEAR(model.compute_utilization(0), 1, 0.03);
  EXPECT_NEAR(model.compute_utilization(1), 1.6, 0.03);
}

}  // namespace
}  // namespace ridgecast::planner
