#include "forwarder/stream_table.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

/// Returns the state of a feed with long bursts, whose segment 0 was published at time 0.
StreamState create_slow_state() {
  StreamState state;
  state.path.has_long_bursts = true;
  state.advance_edge(0, TimePoint{});
  return state;
}

TEST(StreamStateTest, OneOldSegmentDoesNotCountAsCarryingTheFeed) {
  StreamState state = create_slow_state();
  state.record_request(0, 1s, TimePoint(5s));
  EXPECT_EQ(state.path.first_segment, 0U);
  state.record_request(kAnySegment, 1s, TimePoint(10s));
  EXPECT_EQ(state.path.first_segment, kAnySegment);
}

TEST(StreamStateTest, RequestsForRecentSegmentsKeepTheFirstSegment) {
  StreamState state = create_slow_state();
  for (SegmentNumber segment = 1; segment <= 10; ++segment)
    state.record_request(segment, 1s, TimePoint(segment * kSegmentDuration));
  state.record_request(kAnySegment, 1s, TimePoint(21s));
  EXPECT_EQ(state.path.first_segment, 1U);
}

TEST(StreamStateTest, OnlyLongBurstsRaiseTheTransitTimeBeyondTheUsualLimit) {
  for (const bool has_long_bursts : {false, true}) {
    StreamState state = create_slow_state();
    state.path.has_long_bursts = has_long_bursts;
    for (SegmentNumber segment = 1; segment <= 4; ++segment)
      state.record_arrival(segment, TimePoint{}, TimePoint(segment * kSegmentDuration + 6s));
    EXPECT_EQ(state.path.transit_time, has_long_bursts ? 6s : LivePath::kMaxTransitTime);
  }
}

TEST(StreamStateTest, PublicationTimeFollowsEarlySamplesAndPausesButHardlyADelayedSample) {
  StreamState state;
  EXPECT_EQ(state.advance_edge(0, TimePoint(500ms)), TimePoint(500ms));
  EXPECT_EQ(state.advance_edge(1, TimePoint(2s)), TimePoint(2s));
  EXPECT_EQ(state.advance_edge(2, TimePoint(4800ms)), TimePoint(4100ms));
  EXPECT_EQ(state.estimate_publication_time(3), TimePoint(6100ms));
  EXPECT_EQ(state.advance_edge(3, TimePoint(9s)), TimePoint(9s));
}

}  // namespace
}  // namespace ridgecast
