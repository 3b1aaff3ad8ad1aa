#include "link/pause_controller.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

constexpr TimePoint kNow{100s};

TEST(PauseControllerTest, AllowanceOfAWaitShrinksWithTheIdleTimeAndTheTimeLeft) {
  const BaseWait wait{kNow - 1s, kNow + 2s};
  EXPECT_EQ(PauseController::compute_lateness(wait, 0, kNow), 400ms);
  EXPECT_EQ(PauseController::compute_lateness(wait, 0.875, kNow), 750ms);
  EXPECT_EQ(PauseController::compute_lateness({kNow - 1s, TimePoint{}}, 0, kNow), 880ms);
  EXPECT_EQ(PauseController::compute_lateness({kNow - 500ms, kNow + 2s}, 0, kNow), 0s);
}

TEST(PauseControllerTest, LatenessPausesTheFaceAndItsNeighbors) {
  PauseController controller;
  controller.record_lateness(0s, kNow);
  EXPECT_EQ(controller.get_end(), TimePoint{});
  controller.record_lateness(100ms, kNow);
  EXPECT_EQ(controller.get_end(), kNow + 300ms);
  EXPECT_EQ(controller.get_neighbor_end(), kNow + 300ms);
  controller.record_lateness(1min, kNow);
  EXPECT_EQ(controller.get_end(), kNow + PauseController::kMaxPause);
}

TEST(PauseControllerTest, OverlappingPausesCountOnceAndOnlyUpToNow) {
  PauseController controller;
  controller.extend_pause(300ms, kNow);
  controller.extend_pause(300ms, kNow + 200ms);
  EXPECT_EQ(controller.get_total_time(kNow + 400ms), 400ms);
  EXPECT_EQ(controller.get_total_time(kNow + 2s), 500ms);
}

TEST(PauseControllerTest, PassesOnMoreOfAPauseTheBusierTheChannel) {
  for (const auto& [busy_ratio, expected_pause] :
       {std::pair(0.3, 600ms), {0.75, 750ms}, {1.0, 900ms}}) {
    PauseController controller;
    controller.record_neighbor_pause(1s, busy_ratio, kNow);
    EXPECT_EQ(controller.get_end(), kNow + 1s);
    EXPECT_EQ(controller.get_neighbor_end(), kNow + expected_pause);
  }
}

}  // namespace
}  // namespace ridgecast
