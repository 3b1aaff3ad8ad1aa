#include "node/cpu_controller.hpp"

#include <gtest/gtest.h>

#include "base/memory_storage.hpp"

namespace ridgecast {
namespace {

constexpr double kViewerByteRate = 37'500;

class CpuControllerTest : public testing::Test {
 protected:
  void run_loop(Duration duration, bool is_behind) {
    for (; duration > 0s; duration -= 50ms) {
      if (is_behind) overload_time += 50ms;
      if (is_behind && are_buffers_draining) environment.counters.increment(kLowBufferCounter);
      scheduler.run_until(scheduler.now() + 50ms);
    }
  }

  Scheduler scheduler;
  SeededRandom random{1};
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Duration overload_time{};
  bool are_buffers_draining = true;
  double browser_byte_rate = 100 * kViewerByteRate;
  Environment environment{.scheduler = scheduler,
                          .random = random,
                          .storage = storage,
                          .observer = observer,
                          .read_overload_time = [this] { return overload_time; }};
  const CpuLimits& limits = environment.cpu_limits;
  CpuController controller{environment, [this] { return browser_byte_rate; }};
};

TEST_F(CpuControllerTest, ASingleStallLimitsNothing) {
  run_loop(800ms, /*is_behind=*/true);
  run_loop(250ms, /*is_behind=*/false);
  EXPECT_EQ(limits.layer_limit, HUGE_VAL);
  EXPECT_EQ(environment.counters.get_value("cpu.limited_ms"), 0);
}

TEST_F(CpuControllerTest, ShedsLayersThenCaptureThenNewViewersThenSessions) {
  const auto run_until_true = [this](const auto& condition) {
    for (int step = 0; step < 100 && !condition(); ++step) run_loop(250ms, /*is_behind=*/true);
    EXPECT_TRUE(condition());
  };
  run_until_true([&] { return limits.layer_limit < 3; });
  EXPECT_TRUE(limits.is_capture_allowed);
  EXPECT_EQ(limits.transfer_interval, 0s);
  run_until_true([&] { return !limits.is_capture_allowed; });
  EXPECT_GT(limits.transfer_interval, 0s);
  EXPECT_EQ(limits.layer_limit, 1);
  EXPECT_EQ(limits.browser_byte_rate, HUGE_VAL);
  run_until_true([&] { return limits.browser_byte_rate != HUGE_VAL; });
  EXPECT_LT(limits.browser_byte_rate, 100 * kViewerByteRate);
  EXPECT_FALSE(limits.is_late);
  run_until_true([&] { return limits.is_late; });
  // The capacity follows the sessions down, and does not fall ahead of them.
  run_loop(60s, /*is_behind=*/true);
  EXPECT_DOUBLE_EQ(limits.browser_byte_rate, 90 * kViewerByteRate);
}

TEST_F(CpuControllerTest, EndsNoSessionWhileBuffersAreFull) {
  are_buffers_draining = false;
  run_loop(60s, /*is_behind=*/true);
  EXPECT_FALSE(limits.is_late);
  EXPECT_LT(limits.browser_byte_rate, browser_byte_rate);
}

TEST_F(CpuControllerTest, WithNoBrowserTransfersResumeOnceTheLoopHasCaughtUp) {
  browser_byte_rate = 0;
  run_loop(60s, /*is_behind=*/true);
  EXPECT_GT(limits.transfer_interval, 0s);
  run_loop(2s, /*is_behind=*/false);
  EXPECT_FALSE(limits.is_capture_allowed);
  EXPECT_EQ(limits.transfer_interval, 0s);
}

TEST_F(CpuControllerTest, RestoresViewersBeforeLayers) {
  run_loop(15s, /*is_behind=*/true);
  ASSERT_NE(limits.browser_byte_rate, HUGE_VAL);
  for (int step = 0; step < 100 && limits.browser_byte_rate != HUGE_VAL; ++step) {
    EXPECT_EQ(limits.layer_limit, 1);
    run_loop(1s, /*is_behind=*/false);
  }
  EXPECT_EQ(limits.browser_byte_rate, HUGE_VAL);
  run_loop(40s, /*is_behind=*/false);
  EXPECT_EQ(limits.layer_limit, HUGE_VAL);
  EXPECT_TRUE(limits.is_capture_allowed);
}

}  // namespace
}  // namespace ridgecast
