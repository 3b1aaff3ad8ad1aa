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

TEST(DelayControllerTest, AnOverloadedBackboneTakesTheLongestDelayButNoOldFirstSegment) {
  DeliveryConditions conditions = kIdleConditions;
  conditions.is_backbone_overloaded = true;
  const PlayoutTarget target = DelayController().compute_target(conditions, std::nullopt, {});
  EXPECT_EQ(target.delay, PlayoutTarget::kMaxDelay);
  EXPECT_EQ(target.min_delay, 5200ms);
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

TEST(DelayControllerTest, SlowRoamsGiveTheLongestDelayNearlyFromTheStart) {
  const PlayoutTarget target =
      DelayController().compute_target({.roam_time = kMaxRoamTime}, std::nullopt, {});
  EXPECT_EQ(target.delay, PlayoutTarget::kMaxDelay);
  EXPECT_EQ(target.min_delay, 5900ms);
}

TEST(DelayControllerTest, AViewerStartsNearItsDelayUnlessThatNeedsAnOlderSegment) {
  const auto compute_min_delay = [](Duration layer_transit_time) {
    return DelayController()
        .compute_target({.layer_transit_time = layer_transit_time}, std::nullopt, {})
        .min_delay;
  };
  EXPECT_EQ(compute_min_delay(1700ms), compute_delay({.layer_transit_time = 1700ms}) - 100ms);
  EXPECT_EQ(compute_min_delay(2400ms), 4550ms);
}

TEST(DelayControllerTest, TheLoadAddsMostOfItsDelayNearSaturation) {
  EXPECT_LT(compute_delay({.load = 0.6}), 4s);
  EXPECT_GT(compute_delay({.load = 0.9}), 5700ms);
  EXPECT_EQ(compute_delay({.load = 1.05}), PlayoutTarget::kMaxDelay);
}

TEST(DelayControllerTest, AViewerOffTheRadioGetsAShorterDelayOnlyWhileItsFeedIsSteady) {
  TransitEstimator transit(TimePoint{});
  const auto compute_delay_at = [&](TimePoint now) {
    return compute_delay(
        {.peak_transit_time = transit.get_peak_transit_time(now), .roam_time = 0s});
  };
  EXPECT_EQ(compute_delay_at(TimePoint{}), 3750ms);
  EXPECT_EQ(compute_delay_at(TimePoint{30s}), 2950ms);
  transit.record_base_transit_time(1s, TimePoint{30s});
  EXPECT_EQ(compute_delay_at(TimePoint{30s}), 4950ms);
  EXPECT_GT(compute_delay_at(TimePoint{60s}), 4s);
}

TEST(TransitEstimatorTest, AFastPathIsNotOverestimatedBecauseOfTheInitialValue) {
  TransitEstimator transit(TimePoint{});
  for (int index = 0; index < 20; ++index) {
    transit.record_layer_transit_time(100ms);
    EXPECT_LT(transit.estimate_layer_transit_time(), 200ms);
  }
}

TEST(DelayControllerTest, ASlowRoamExtendsTheReserveOnlyWithoutAFallback) {
  DeliveryConditions conditions = kIdleConditions;
  conditions.roam_time = 2500ms;
  EXPECT_EQ(DelayController().compute_target(conditions, 4s, {}).reserve, 1550ms);
  conditions.has_fallback = true;
  EXPECT_EQ(DelayController().compute_target(conditions, 4s, {}).reserve, 550ms);
}

}  // namespace
}  // namespace ridgecast
