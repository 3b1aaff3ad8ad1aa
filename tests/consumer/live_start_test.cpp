#include "consumer/live_start.hpp"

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
std::vector<StartChoice> list_start_choices(LivePath path) {
  const LiveStart start(0, TimePoint{}, path);
  SeededRandom random(get_test_seed());
  std::vector<StartChoice> choices;
  for (TimePoint now{100s}; now < TimePoint{102s}; now += 50ms) {
    const std::int64_t segment = start.choose_segment(now);
    const StartWindow window = start.choose_window(segment, now, random);
    const TimePoint started_at = std::max(now, window.earliest);
    choices.push_back({segment, started_at - now, std::max(started_at, window.latest) - now,
                       started_at - TimePoint{segment * kSegmentDuration}});
  }
  return choices;
}

TEST(LiveStartTest, FastPathStartsQuicklyWithAShortLag) {
  EXPECT_THAT(list_start_choices({.transit_time = 100ms}),
              Each(AllOf(Field(&StartChoice::latest_startup, Le(700ms)),
                         Field(&StartChoice::lag, AllOf(Ge(3400ms), Le(4700ms))))));
}

TEST(LiveStartTest, CongestedFastLinksAddLagButNoStartupTime) {
  EXPECT_THAT(list_start_choices({.transit_time = 2500ms}),
              Each(AllOf(Field(&StartChoice::latest_startup, Le(700ms)),
                         Field(&StartChoice::lag, AllOf(Ge(4500ms), Lt(6s))))));
}

TEST(LiveStartTest, SlowPathThatCarriesTheFeedGetsTheLongestLagOfAGoodSession) {
  EXPECT_THAT(
      list_start_choices({.transit_time = 2s, .first_segment = 10, .has_long_bursts = true}),
      Each(AllOf(Field(&StartChoice::latest_startup, Lt(2s)),
                 Field(&StartChoice::lag, AllOf(Ge(5600ms), Lt(6s))))));
}

TEST(LiveStartTest, PathTooSlowForAGoodSessionGetsAReserveAboveItsTransitTime) {
  EXPECT_THAT(
      list_start_choices({.transit_time = 6s, .first_segment = 10, .has_long_bursts = true}),
      Each(AllOf(Field(&StartChoice::latest_startup, Lt(2s)),
                 Field(&StartChoice::lag, AllOf(Ge(7300ms), Le(7500ms))))));
}

TEST(LiveStartTest, OnlyALongLagOnASlowPathIsRetained) {
  const LivePath slow_path{.transit_time = 2s, .has_long_bursts = true};
  EXPECT_GT(compute_retained_lag(slow_path, 7s), 7s);
  EXPECT_EQ(compute_retained_lag(slow_path, 5s), 0s);
  EXPECT_EQ(compute_retained_lag({.transit_time = 2s}, 7s), 0s);
}

TEST(LiveStartTest, FirstViewerOfASlowPathWaitsInPlaceOfFetchingABacklog) {
  EXPECT_THAT(
      list_start_choices({.transit_time = 2s, .has_long_bursts = true}),
      Each(AllOf(Field(&StartChoice::segment, Ge(49)), Field(&StartChoice::latest_startup, Lt(4s)),
                 Field(&StartChoice::lag, AllOf(Ge(5600ms), Lt(6s))))));
}

}  // namespace
}  // namespace ridgecast
