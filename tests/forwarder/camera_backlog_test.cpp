#include <gtest/gtest.h>

#include "forwarder/stream_table.hpp"

namespace ridgecast {
namespace {

TEST(CameraBacklogTest, SegmentsOfABacklogKeepTheirScheduledTimes) {
  StreamState state;
  EXPECT_EQ(state.record_own_segment(0, TimePoint(2s)), TimePoint(2s));
  for (SegmentNumber segment = 1; segment <= 9; ++segment) {
    EXPECT_EQ(state.record_own_segment(segment, TimePoint(27s + segment * 100ms)),
              TimePoint((segment + 1) * kSegmentDuration));
  }
}

TEST(CameraBacklogTest, ACameraThatHasLostTimeGetsANewScheduleWithItsSecondSegment) {
  StreamState state;
  state.record_own_segment(0, TimePoint(2s));
  state.record_own_segment(1, TimePoint(30s));
  EXPECT_EQ(state.record_own_segment(2, TimePoint(32s)), TimePoint(32s));
  EXPECT_EQ(state.estimate_publication_time(3), TimePoint(34s));
}

TEST(CameraBacklogTest, AReportedBacklogDatesTheFirstSegmentAndDefersTheLiveEdge) {
  StreamState state{.backlog = {2, TimePoint(30s)}};
  EXPECT_EQ(state.record_own_segment(0, TimePoint(30s)), TimePoint(26s));
  EXPECT_EQ(state.record_own_segment(1, TimePoint(30s)), TimePoint(28s));
  EXPECT_TRUE(state.is_backlog_pending(TimePoint(31s)));
  // The client may have died.
  EXPECT_FALSE(state.is_backlog_pending(TimePoint(32s)));
  EXPECT_EQ(state.record_own_segment(2, TimePoint(30s)), TimePoint(30s));
  EXPECT_FALSE(state.is_backlog_pending(TimePoint(30s)));
}

TEST(CameraBacklogTest, ASegmentThatIsSentAgainDoesNotLookNew) {
  StreamState state;
  state.record_own_segment(10, TimePoint(22s));
  EXPECT_EQ(state.record_own_segment(4, TimePoint(23s)), TimePoint(10s));
}

}  // namespace
}  // namespace ridgecast
