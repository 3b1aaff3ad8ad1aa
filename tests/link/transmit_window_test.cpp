#include "link/transmit_window.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

class TransmitWindowTest : public testing::Test {
 protected:
  static constexpr LinkAddress kReceiver{7};

  /// Sends a probe that drains after `delay`, and returns true if the burst may start.
  bool send_probe(Duration burst_time, Duration delay) {
    now = std::max(now, window.get_next_probe_time(kReceiver));
    window.record_frame(1e-5, now);
    window.start_probe(kReceiver, burst_time, now);
    EXPECT_FALSE(window.is_confirmed(kReceiver, now));
    now += delay;
    window.record_depth(0, now);
    return window.is_confirmed(kReceiver, now);
  }

  TransmitWindow window;
  TimePoint now{1s};
};

TEST_F(TransmitWindowTest, ShortBurstStartsAfterOnePromptProbe) {
  EXPECT_FALSE(send_probe(2ms, 14ms));
  EXPECT_TRUE(send_probe(2ms, 1ms));
  EXPECT_FALSE(window.is_confirmed(kReceiver, now + 10ms));
}

TEST_F(TransmitWindowTest, LongBurstNeedsFourConsecutivePromptProbes) {
  for (const Duration delay : {1ms, 1ms, 1ms, 14ms, 1ms, 1ms, 1ms})
    EXPECT_FALSE(send_probe(400ms, delay));
  EXPECT_TRUE(send_probe(400ms, 1ms));
}

TEST_F(TransmitWindowTest, OnlyAShortBurstStopsWaitingForABusyChannel) {
  const auto measure_wait = [&](Duration burst_time) {
    window = {};
    const TimePoint start = now;
    while (!send_probe(burst_time, 8ms)) {
    }
    return now - start;
  };
  EXPECT_LT(measure_wait(2ms), 200ms);
  EXPECT_GT(measure_wait(400ms), 1s);
}

}  // namespace
}  // namespace ridgecast
