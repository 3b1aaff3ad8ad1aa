#include <gtest/gtest.h>

#include "forwarder/miss_limiter.hpp"

namespace ridgecast {
namespace {

TEST(ScatteredMissesTest, LookupBetweenALostRunAndScatteredMissesIsNotStarved) {
  Scheduler scheduler{TimePoint{100s}};
  MissLimiter limiter{scheduler};
  std::vector<OperationHandle> lookups;
  for (SegmentNumber index = 1; index <= 100; ++index) {
    for (const SegmentNumber segment : {index % 12, index * 1'000'000})
      lookups.push_back(limiter.wait_for_token({{StreamId{1}, segment}}, [] {}));
  }
  scheduler.run_until(scheduler.now() + 10s);
  bool is_granted = false;
  lookups.push_back(limiter.wait_for_token({{StreamId{1}, 500}}, [&] { is_granted = true; }));
  scheduler.run_until(scheduler.now() + 2100ms);
  EXPECT_TRUE(is_granted);
}

}  // namespace
}  // namespace ridgecast
