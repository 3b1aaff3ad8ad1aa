#include "media/codec/outage_timer.hpp"

#include <gtest/gtest.h>

namespace ridgecast::media {
namespace {

TEST(OutageTimerTest, FillsTheWholeTimeSinceADisconnection) {
  OutageTimer timer;
  timer.record_progress(1, 10s);
  EXPECT_EQ(timer.take_slate_frames(false, 11s), 0);
  EXPECT_EQ(timer.take_slate_frames(false, 12s), 60);
  EXPECT_EQ(timer.take_slate_frames(false, 13s), 30);
}

TEST(OutageTimerTest, RepeatedStallsDoNotAccumulate) {
  OutageTimer timer;
  std::int64_t frame_count = 1;
  timer.record_progress(frame_count, 0s);
  for (Duration now = 5s; now <= 100s; now += 5s) {
    frame_count += timer.take_slate_frames(true, now) + 150;
    timer.record_progress(frame_count, now);
  }
  EXPECT_NEAR(frame_count, 102 * 30, 8);
}

}  // namespace
}  // namespace ridgecast::media
