#include "link/feedback_gate.hpp"

#include <gtest/gtest.h>

#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

/// Returns how many times a second an eager phone transmits on an idle channel.
double measure_frame_rate(double crowd_size, bool gets_replies) {
  constexpr Duration kDuration = 600s;
  SeededRandom random(get_test_seed());
  FeedbackGate gate;
  gate.record_crowd_size(crowd_size);
  double frame_count = 0;
  for (TimePoint now; now < TimePoint{} + kDuration; now += 10ms) {
    if (now < gate.get_open_time()) continue;
    gate.record_transmission(now, 0, random);
    ++frame_count;
    if (gets_replies) gate.record_reply();
  }
  return frame_count / to_seconds(kDuration);
}

TEST(FeedbackGateTest, UnansweredLoadDoesNotGrowWithTheCrowd) {
  for (const double crowd_size : {100, 800, 3000})
    EXPECT_NEAR(crowd_size * measure_frame_rate(crowd_size, false), 600, 60) << crowd_size;
}

TEST(FeedbackGateTest, AnsweredTransmissionsAreNotLimitedToTheShare) {
  EXPECT_GT(measure_frame_rate(3000, true), 99);
}

TEST(FeedbackGateTest, BacksOffOnASaturatedChannelBeforeTheCrowdIsCounted) {
  SeededRandom random(get_test_seed());
  FeedbackGate gate;
  TimePoint now;
  for (int attempt = 0; attempt < 8; ++attempt) {
    now = std::max(now, gate.get_open_time());
    gate.record_transmission(now, 1, random);
  }
  EXPECT_GE(gate.get_open_time() - now, 4s);
  gate.record_reply();
  EXPECT_LE(gate.get_open_time(), now);
}

}  // namespace
}  // namespace ridgecast
