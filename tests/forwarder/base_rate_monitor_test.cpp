#include "forwarder/base_rate_monitor.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

class BaseRateMonitorTest : public testing::Test {
 protected:
  /// Advances by 100 ms, in which a radio with 4,000 frames a second has sent `frame_count`.
  void send_for_interval(std::size_t frame_count, bool has_backlog) {
    now += 100ms;
    monitor.record_frames(frame_count);
    monitor.record_sample(has_backlog, 250e-6, now);
  }

  BaseRateMonitor monitor;
  TimePoint now;
};

TEST_F(BaseRateMonitorTest, IdleRadioIsNotSlow) {
  for (int index = 0; index < 5; ++index) send_for_interval(0, /*has_backlog=*/false);
  EXPECT_FALSE(monitor.is_slow(now));
}

TEST_F(BaseRateMonitorTest, BacklogAtATenthOfTheNominalRateIsNotSlow) {
  for (int index = 0; index < 5; ++index) send_for_interval(40, /*has_backlog=*/true);
  EXPECT_FALSE(monitor.is_slow(now));
}

TEST_F(BaseRateMonitorTest, OneSlowIntervalCountsUntilTheNextSegment) {
  send_for_interval(400, /*has_backlog=*/true);
  send_for_interval(5, /*has_backlog=*/true);
  const TimePoint detected_at = now;
  send_for_interval(400, /*has_backlog=*/false);
  EXPECT_TRUE(monitor.is_slow(detected_at + kSegmentDuration - 1ms));
  EXPECT_FALSE(monitor.is_slow(detected_at + kSegmentDuration));
}

}  // namespace
}  // namespace ridgecast
