#include "consumer/playout_cursor.hpp"

#include <gmock/gmock.h>

#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::Ge;
using testing::Le;
using testing::Lt;

struct StartChoice {
  std::int64_t segment = 0;
  Duration startup{};
  Duration latest_startup{};
  Duration lag{};
};

/// Returns the choices of viewers who tap at each phase of a segment.
std::vector<StartChoice> list_start_choices(LivePath path, PlayoutTarget target = kNodeTarget) {
  const PlayoutCursor cursor(target);
  const LiveFeed feed{LiveFeed::compute_origin(0, TimePoint{}), path};
  SeededRandom random(get_test_seed());
  std::vector<StartChoice> choices;
  for (TimePoint now{100s}; now < TimePoint{102s}; now += 50ms) {
    const std::int64_t segment = cursor.choose_start_segment(feed, kAnySegment, now);
    const StartWindow window = cursor.choose_start_window(feed, segment, now, random);
    const TimePoint started_at = std::max(now, window.earliest);
    choices.push_back({segment, started_at - now, std::max(started_at, window.latest) - now,
                       started_at - TimePoint{segment * kSegmentDuration}});
  }
  return choices;
}

TEST(PlayoutCursorTest, FastPathStartsQuicklyWithAShortLag) {
  EXPECT_THAT(list_start_choices({.transit_time = 100ms}),
              Each(AllOf(Field(&StartChoice::latest_startup, Le(700ms)),
                         Field(&StartChoice::lag, AllOf(Ge(3400ms), Le(4700ms))))));
}

TEST(PlayoutCursorTest, CongestedFastLinksAddLagButNoStartupTime) {
  EXPECT_THAT(list_start_choices({.transit_time = 2500ms}),
              Each(AllOf(Field(&StartChoice::latest_startup, Le(700ms)),
                         Field(&StartChoice::lag, AllOf(Ge(4500ms), Lt(6s))))));
}

TEST(PlayoutCursorTest, SlowPathThatCarriesTheFeedGetsTheLongestLagOfAGoodSession) {
  EXPECT_THAT(
      list_start_choices({.transit_time = 2s, .first_segment = 10, .has_long_bursts = true}),
      Each(AllOf(Field(&StartChoice::latest_startup, Lt(2s)),
                 Field(&StartChoice::lag, AllOf(Ge(5600ms), Lt(6s))))));
}

TEST(PlayoutCursorTest, PathTooSlowForAGoodSessionGetsAReserveAboveItsTransitTime) {
  EXPECT_THAT(
      list_start_choices({.transit_time = 6s, .first_segment = 10, .has_long_bursts = true}),
      Each(AllOf(Field(&StartChoice::latest_startup, Lt(2s)),
                 Field(&StartChoice::lag, AllOf(Ge(7300ms), Le(7500ms))))));
}

TEST(PlayoutCursorTest, OnlyALongLagOnASlowPathIsRetained) {
  const LivePath slow_path{.transit_time = 2s, .has_long_bursts = true};
  const auto compute_limit = [](LivePath path, Duration delay) {
    PlayoutCursor cursor(kNodeTarget);
    cursor.retain_delay(path, delay);
    return cursor.compute_max_delay({});
  };
  EXPECT_GT(compute_limit(slow_path, 9s), 9s);
  EXPECT_EQ(compute_limit(slow_path, 7s), kNodeTarget.max_delay);
  EXPECT_EQ(compute_limit({.transit_time = 2s}, 9s), kNodeTarget.max_delay);
}

TEST(PlayoutCursorTest, PlaybackRatesReachTheTargetDelayPlusTheExcessTransitTime) {
  for (const auto& [transit_time, expected_delay] : {std::pair{100ms, 4500ms}, {2s, 5500ms}}) {
    for (const Duration start_delay : {3s, 7s}) {
      const LiveFeed feed{TimePoint{}, {.transit_time = transit_time}};
      const TimePoint now{start_delay};
      PlayoutCursor cursor({.delay = 4500ms});
      cursor.restart_at(0, now);
      for (int index = 0; index < 40; ++index)
        cursor.record_delivery(StreamId{}, now,
                               {.rate = cursor.choose_playback_rate(feed, 0s, now)});
      EXPECT_THAT(cursor.compute_delay(feed, now) - expected_delay, AllOf(Ge(-100ms), Le(200ms)));
      EXPECT_EQ(cursor.choose_playback_rate(feed, 0s, now), 1);
    }
  }
}

TEST(PlayoutCursorTest, AStartIsHeldUntilTheMinimumDelayOrOmitsWhatExceedsTheTarget) {
  const LiveFeed feed{TimePoint{}, {.transit_time = 100ms}};
  PlayoutCursor cursor({.delay = 4s, .start_wait = 600ms, .min_delay = 3300ms});
  cursor.restart_at(0, TimePoint{});
  EXPECT_EQ(cursor.compute_hold_time(feed, TimePoint{2500ms}), 800ms);
  EXPECT_EQ(cursor.compute_hold_time(feed, TimePoint{3500ms}), 0s);
  EXPECT_EQ(cursor.compute_start_offset(feed, TimePoint{3500ms}), 0s);
  EXPECT_EQ(cursor.compute_start_offset(feed, TimePoint{4700ms}), 700ms);
  EXPECT_EQ(cursor.compute_start_offset(feed, TimePoint{7s}), 1400ms);
  cursor.record_delivery(StreamId{}, TimePoint{7s});
  EXPECT_EQ(cursor.compute_start_offset(feed, TimePoint{7s}), 0s);
}

TEST(PlayoutCursorTest, AJumpReplacesTheBufferAndAPauseKeepsIt) {
  PlayoutCursor cursor({});
  cursor.restart_at(5, TimePoint{10s});
  for (int index = 0; index < 3; ++index) cursor.record_delivery(StreamId{1}, TimePoint{10s});
  cursor.set_pause_time(TimePoint{11s});
  EXPECT_EQ(cursor.get_buffered_time(TimePoint{60s}), 5s);
  cursor.set_pause_time(std::nullopt);
  cursor.jump_to(20);
  cursor.record_delivery(StreamId{2}, TimePoint{12s});
  EXPECT_EQ(cursor.get_buffered_time(TimePoint{12s}), kSegmentDuration);
  EXPECT_EQ(cursor.get_resume_segment(StreamId{1}), 8);
  EXPECT_EQ(cursor.get_resume_segment(StreamId{2}), 21);
}

TEST(PlayoutCursorTest, SkipsStopAfterTwoAttemptsUntilASegmentIsDelivered) {
  PlayoutCursor cursor({});
  EXPECT_TRUE(cursor.try_count_skip());
  EXPECT_TRUE(cursor.try_count_skip());
  EXPECT_FALSE(cursor.try_count_skip());
  cursor.record_delivery(StreamId{}, TimePoint{});
  EXPECT_TRUE(cursor.try_count_skip());
}

TEST(PlayoutCursorTest, FirstViewerOfASlowPathWaitsInPlaceOfFetchingABacklog) {
  EXPECT_THAT(
      list_start_choices({.transit_time = 2s, .has_long_bursts = true}),
      Each(AllOf(Field(&StartChoice::segment, Ge(49)), Field(&StartChoice::latest_startup, Lt(4s)),
                 Field(&StartChoice::lag, AllOf(Ge(5600ms), Lt(6s))))));
}

}  // namespace
}  // namespace ridgecast
