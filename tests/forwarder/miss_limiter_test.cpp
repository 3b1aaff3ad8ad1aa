#include "forwarder/miss_limiter.hpp"

#include <gmock/gmock.h>

namespace ridgecast {
namespace {

class MissLimiterTest : public testing::Test {
 protected:
  unsigned acquire_all_tokens(StreamId stream) {
    unsigned count = 0;
    while (limiter.try_acquire_token({{stream, 0}})) ++count;
    return count;
  }

  void enqueue_lookup(StreamId stream, SegmentNumber segment) {
    lookups.push_back(limiter.wait_for_token(
        {{stream, segment}}, [this, segment] { granted_segments.push_back(segment); }));
  }

  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }

  Scheduler scheduler{TimePoint{100s}};
  MissLimiter limiter{scheduler};
  std::vector<OperationHandle> lookups;
  std::vector<SegmentNumber> granted_segments;
};

TEST_F(MissLimiterTest, SuccessfulLookupsAreNotLimited) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(limiter.try_acquire_token({{StreamId{1}, 0}}));
    limiter.return_token({{StreamId{1}, 0}});
  }
  EXPECT_EQ(acquire_all_tokens(StreamId{1}), 8);
}

TEST_F(MissLimiterTest, GrantsTheLowestLookupAndTheFarthestFromMissesInTurn) {
  acquire_all_tokens(StreamId{1});
  for (const SegmentNumber segment : {90, 80, 70, 2, 1, 0}) enqueue_lookup(StreamId{1}, segment);
  lookups.pop_back();
  EXPECT_TRUE(limiter.try_acquire_token({{StreamId{2}, 0}}));
  run_for(4500ms);
  EXPECT_THAT(granted_segments, testing::ElementsAre(1, 90, 2, 70));
}

TEST_F(MissLimiterTest, LookupOutsideAMissingRunGoesBeforeOlderOnesInsideIt) {
  for (int round = 0; round < 20; ++round) {
    for (SegmentNumber segment = 0; segment < 12; ++segment) {
      enqueue_lookup(StreamId{1}, segment);
      enqueue_lookup(StreamId{1}, 100 + segment);
    }
  }
  run_for(20s);
  enqueue_lookup(StreamId{1}, 40);
  run_for(2100ms);
  EXPECT_THAT(granted_segments, testing::Contains(40));
}

TEST_F(MissLimiterTest, ScatteredMissesDelayALaterSegmentByAtMostTwoSeconds) {
  acquire_all_tokens(StreamId{1});
  for (SegmentNumber segment = 200; segment <= 4000; segment += 200)
    enqueue_lookup(StreamId{1}, segment);
  enqueue_lookup(StreamId{1}, 5000);
  run_for(2100ms);
  EXPECT_THAT(granted_segments, testing::Contains(5000));
}

TEST_F(MissLimiterTest, RepeatedLookupsTakeTurns) {
  for (SegmentNumber segment = 0; segment < 8; ++segment) {
    ASSERT_TRUE(limiter.try_acquire_token({{StreamId{1}, segment}}));
  }
  for (SegmentNumber index = 0; index < 160; ++index) enqueue_lookup(StreamId{1}, index / 20);
  run_for(14500ms);
  EXPECT_THAT(granted_segments, testing::IsSupersetOf({0, 1, 2, 3, 4, 5, 6, 7}));
}

TEST_F(MissLimiterTest, StreamWithNoRecentLookupGoesBeforeManyThatKeepMissing) {
  for (std::uint64_t stream = 1; stream <= 20; ++stream) {
    for (int count = 0; count < 100; ++count) enqueue_lookup(StreamId{stream}, 0);
  }
  run_for(10s);
  EXPECT_LE(granted_segments.size(), 32 + 8 * 10);
  enqueue_lookup(StreamId{99}, 7);
  run_for(200ms);
  EXPECT_THAT(granted_segments, testing::Contains(7));
}

}  // namespace
}  // namespace ridgecast
