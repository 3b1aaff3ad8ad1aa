#include "base/backlog_meter.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

/// Returns the overload time after a busy period with a turn at each of `turn_times`.
Duration run_busy_period(BacklogMeter& meter, std::initializer_list<Duration> turn_times) {
  for (const Duration time : turn_times) meter.record_work(TimePoint(time), TimePoint(time));
  meter.record_idle();
  return meter.get_overload_time();
}

TEST(BacklogMeter, CountsOnlyTheTimeBeyondTheAllowanceOfEachBusyPeriod) {
  BacklogMeter meter;
  EXPECT_EQ(run_busy_period(meter, {0ms, 100ms, 200ms}), 0s);
  EXPECT_EQ(run_busy_period(meter, {210ms, 400ms}), 0s);
  EXPECT_EQ(run_busy_period(meter, {1000ms, 1300ms, 1900ms, 2500ms}), 1300ms);
}

TEST(BacklogMeter, CountsTheWaitForTheCore) {
  BacklogMeter meter;
  meter.record_work(TimePoint(1000ms), TimePoint(1500ms));
  EXPECT_EQ(meter.get_overload_time(), 300ms);
}

TEST(BacklogMeter, IgnoresAPause) {
  BacklogMeter meter;
  EXPECT_EQ(run_busy_period(meter, {0ms, 100ms, 5000ms, 5100ms}), 0s);
  meter.record_work(TimePoint(6s), TimePoint(60s));
  EXPECT_EQ(meter.get_overload_time(), 0s);
}

}  // namespace
}  // namespace ridgecast
