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
                                               {.roaming_margin = 1s}}) {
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
  interrupted.record_interruption(4s, TimePoint{});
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

TEST(RoamingMarginTest, RisesWithStalledArrivalsAndFallsWithTheOthers) {
  RoamingMargin margin;
  margin.record_arrival(30s, TimePoint{});
  EXPECT_EQ(margin.get_margin(TimePoint{}), 0s);
  for (int index = 0; index < 100; ++index) margin.record_arrival(1s, TimePoint{});
  EXPECT_EQ(margin.get_margin(TimePoint{}), 2s);
  for (int index = 0; index < 200; ++index) margin.record_arrival(0s, TimePoint{});
  EXPECT_EQ(margin.get_margin(TimePoint{}), 0s);
}

}  // namespace
}  // namespace ridgecast
