#include "consumer/delay_controller.hpp"

#include <gmock/gmock.h>

namespace ridgecast {
namespace {

constexpr DeliveryConditions kIdleConditions{.transit_time = 50ms, .layer_transit_time = 800ms};

Duration compute_delay(const DeliveryConditions& conditions,
                       const DelayController& controller = DelayController(), TimePoint now = {}) {
  return controller.compute_target(conditions, std::nullopt, now).delay;
}

TEST(DelayControllerTest, AnIdleSiteKeepsOnlyWhatTheLossOfAPoleTakes) {
  EXPECT_EQ(compute_delay(kIdleConditions), 3550ms);
}

TEST(DelayControllerTest, PartsShortenTheDelayOnlyOnAnIdleRadio) {
  DeliveryConditions conditions = kIdleConditions;
  conditions.max_part_count = 4;
  EXPECT_EQ(compute_delay(conditions), compute_delay(kIdleConditions) - 1500ms);
  EXPECT_EQ(DelayController().compute_target(conditions, std::nullopt, {}).part_count, 4);
  conditions.load = 0.7;
  EXPECT_EQ(DelayController().compute_target(conditions, std::nullopt, {}).part_count, 1);
}

TEST(DelayControllerTest, EachMeasurementRaisesTheDelayUpToTheMaximum) {
  for (const DeliveryConditions& conditions : {DeliveryConditions{.transit_time = 1s},
                                               {.layer_transit_time = 1800ms},
                                               {.layer_transit_time = 800ms, .burst_time = 1s},
                                               {.load = 0.7},
                                               {.roam_time = 2500ms}}) {
    EXPECT_GT(compute_delay(conditions), 4300ms);
    EXPECT_LT(compute_delay(conditions), 5s);
  }
  EXPECT_EQ(compute_delay({.transit_time = 2s, .load = 3}), PlayoutTarget::kMaxDelay);
}

TEST(DelayControllerTest, ASlowTransferOrAnInterruptionRaisesTheDelayForAWhile) {
  DelayController slow;
  slow.record_transfer(1500ms, TimePoint{});
  EXPECT_EQ(compute_delay(kIdleConditions, slow), 4600ms);
  DelayController interrupted;
  interrupted.record_interruption(4s, /*has_stalled=*/true, TimePoint{});
  EXPECT_EQ(compute_delay(kIdleConditions, interrupted), 5s);
  DelayController late;
  late.record_late_layers(4s, TimePoint{});
  EXPECT_EQ(compute_delay(kIdleConditions, late), 4300ms);
  for (const DelayController& controller : {slow, interrupted, late})
    EXPECT_EQ(compute_delay(kIdleConditions, controller, TimePoint{120s}), 3550ms);
}

TEST(DelayControllerTest, AViewerBelowItsTargetStillHasTimeForEnhancementLayers) {
  const PlayoutTarget target =
      DelayController(PlayoutTarget::kMaxDelay).compute_target(kIdleConditions, 3600ms, {});
  EXPECT_LE(
      kSegmentDuration + kIdleConditions.layer_transit_time + target.get_enhancement_reserve(),
      3600ms);
}

TEST(DelayControllerTest, ASlowRoamExtendsTheReserveOnlyWithoutAFallback) {
  DeliveryConditions conditions = kIdleConditions;
  conditions.roam_time = 2500ms;
  EXPECT_EQ(DelayController().compute_target(conditions, 4s, {}).reserve, 1550ms);
  conditions.has_fallback = true;
  EXPECT_EQ(DelayController().compute_target(conditions, 4s, {}).reserve, 550ms);
}

TEST(RoamTimeEstimatorTest, OnePhoneCannotRaiseTheEstimate) {
  RoamTimeEstimator estimator;
  for (int index = 0; index < 100; ++index) estimator.record_arrival(1, 2s, TimePoint{});
  EXPECT_EQ(estimator.get_roam_time(TimePoint{}), kMinRoamTime);
  estimator.record_arrival(2, 400ms, TimePoint{});
  for (int index = 0; index < 100; ++index) estimator.record_arrival(1, 2s, TimePoint{});
  EXPECT_EQ(estimator.get_roam_time(TimePoint{}), kMinRoamTime);
}

TEST(RoamTimeEstimatorTest, FollowsAHighQuantileOfTheRecentOutages) {
  RoamTimeEstimator estimator;
  for (const int client : {1, 2}) estimator.record_arrival(client, 30s, TimePoint{});
  EXPECT_EQ(estimator.get_roam_time(TimePoint{}), kMinRoamTime);
  for (const int client : {1, 2}) estimator.record_arrival(client, 1200ms, TimePoint{});
  EXPECT_EQ(estimator.get_roam_time(TimePoint{}), 2700ms);
  EXPECT_EQ(estimator.get_roam_time(TimePoint{1h}), kMinRoamTime);
  for (int client = 3; client <= 32; ++client) estimator.record_arrival(client, 0s, TimePoint{});
  EXPECT_EQ(estimator.get_roam_time(TimePoint{}), kMinRoamTime);
}

}  // namespace
}  // namespace ridgecast
