#include "link/busy_time_meter.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

TEST(BusyTimeMeterTest, IgnoresARepeatedSampleAndAnIntervalWithASurveyReset) {
  BusyTimeMeter meter;
  EXPECT_TRUE(meter.add_sample(TimePoint{1s}, 500ms));
  EXPECT_FALSE(meter.add_sample(TimePoint{1s}, 900ms));
  EXPECT_TRUE(meter.add_sample(TimePoint{2s}, 100ms));
  EXPECT_EQ(meter.get_last_ratio(), 0.5);
  EXPECT_TRUE(meter.add_sample(TimePoint{3s}, 350ms));
  EXPECT_EQ(meter.get_last_ratio(), 0.25);
  EXPECT_EQ(meter.get_total_busy_time(), 750ms);
}

}  // namespace
}  // namespace ridgecast
