#include "link/station_monitor.hpp"

#include <gtest/gtest.h>

#include "link/tuning.hpp"

namespace ridgecast {
namespace {

class StationMonitorTest : public testing::Test {
 protected:
  StationMonitorTest() { add_sample(0, 0); }

  void add_sample(std::uint64_t attempt_count, std::uint64_t failure_count) {
    station.attempt_count += attempt_count;
    station.failure_count += failure_count;
    now += 50ms;
    monitor.add_sample({&station, 1}, now);
  }
  void add_failed_samples(unsigned sample_count, std::uint64_t attempt_count) {
    for (unsigned index = 0; index < sample_count; ++index)
      add_sample(attempt_count, attempt_count);
  }
  bool has_failed() const { return monitor.has_failed_since(station.address, {}); }

  LinkStatistics::Station station{LinkAddress{7}};
  TimePoint now;
  StationMonitor monitor;
};

TEST_F(StationMonitorTest, AStationIsUnreachableFromConsecutiveFailuresUntilOneSuccess) {
  add_failed_samples(kLinkTuning.unreachable_sample_count - 1, 1000);
  EXPECT_FALSE(has_failed());
  add_failed_samples(1, 1);
  EXPECT_TRUE(has_failed());
  EXPECT_FALSE(monitor.has_failed_since(station.address, now));
  EXPECT_FALSE(monitor.has_failed_since(LinkAddress{8}, {}));
  add_sample(10, 9);
  EXPECT_FALSE(has_failed());
}

TEST_F(StationMonitorTest, FewAttemptsDoNotMakeAStationUnreachable) {
  add_failed_samples(kLinkTuning.unreachable_attempt_count - 1, 1);
  EXPECT_FALSE(has_failed());
}

TEST_F(StationMonitorTest, TheFailureRatioOmitsSamplesWithNoSuccess) {
  add_sample(10'000, 3000);
  add_failed_samples(3, 10'000);
  EXPECT_NEAR(monitor.get_failure_ratio(), 0.3, 1e-3);
}

TEST_F(StationMonitorTest, StationThatAcknowledgesIsNotSilent) {
  now += 2s;
  EXPECT_TRUE(monitor.is_silent(station.address, now));
  add_sample(8, 7);
  EXPECT_FALSE(monitor.is_silent(station.address, now));
}

}  // namespace
}  // namespace ridgecast
