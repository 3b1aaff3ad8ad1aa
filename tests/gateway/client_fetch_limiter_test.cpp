#include "gateway/client_fetch_limiter.hpp"

#include <gmock/gmock.h>

#include <set>

namespace ridgecast::gateway {
namespace {

class ClientFetchLimiterTest : public testing::Test {
 protected:
  static SegmentKey create_key(SegmentNumber segment) { return {StreamId{1}, segment}; }

  void request_segments(std::size_t client, const std::vector<SegmentNumber>& segments) {
    for (const SegmentNumber segment : segments) {
      if (limiter.try_acquire_slot(client, create_key(segment))) {
        started_segments.push_back(segment);
      } else {
        tickets.push_back(limiter.wait_for_slot(
            client, create_key(segment), [this, segment] { started_segments.push_back(segment); }));
      }
    }
    run_for(0s);
  }
  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }

  Scheduler scheduler;
  std::set<SegmentKey> cached_keys;
  ClientFetchLimiter limiter{scheduler,
                             [this](SegmentKey key) { return cached_keys.contains(key); }};
  std::vector<OperationHandle> tickets;
  std::vector<SegmentNumber> started_segments;
};

TEST_F(ClientFetchLimiterTest, FurtherSegmentsWaitInOrderAndDelayNoOtherClient) {
  request_segments(1, {1, 2, 3, 4});
  request_segments(2, {9});
  EXPECT_THAT(started_segments, testing::ElementsAre(1, 2, 9));
  limiter.release_slot(1, create_key(2));
  request_segments(1, {5});
  EXPECT_THAT(started_segments, testing::ElementsAre(1, 2, 9, 3));
}

TEST_F(ClientFetchLimiterTest, CachedAndSharedSegmentsNeedNoSlot) {
  cached_keys.insert(create_key(7));
  request_segments(1, {1, 2, 3, 4, 1, 7});
  EXPECT_THAT(started_segments, testing::ElementsAre(1, 2, 1, 7));
  cached_keys.insert({create_key(1), create_key(4)});
  limiter.release_slot(1, create_key(1));
  run_for(0s);
  EXPECT_THAT(started_segments, testing::ElementsAre(1, 2, 1, 7, 3, 4));
}

TEST_F(ClientFetchLimiterTest, SlotsExpireAndACancelledRequestTakesNone) {
  request_segments(1, {1, 2, 3, 4, 5, 6});
  tickets.front().reset();
  run_for(ClientFetchLimiter::kSlotTimeout - 1ms);
  EXPECT_THAT(started_segments, testing::ElementsAre(1, 2));
  run_for(1ms);
  EXPECT_THAT(started_segments, testing::ElementsAre(1, 2, 4, 5));
}

}  // namespace
}  // namespace ridgecast::gateway
