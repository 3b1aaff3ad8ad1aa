#include "cell/request_limiter.hpp"

#include <gtest/gtest.h>

namespace ridgecast::cell {
namespace {

class RequestLimiterTest : public testing::Test {
 protected:
  /// Returns the lead of a request that gets its turn within `timeout`.
  std::optional<Duration> send_request(ViewerId viewer, Duration timeout) {
    std::optional<Duration> lead;
    const OperationHandle ticket =
        limiter.wait_for_turn(viewer, [&](Duration value) { lead = value; });
    scheduler.run_until(scheduler.now() + timeout);
    return lead;
  }

  Scheduler scheduler;
  RequestLimiter limiter{scheduler};
};

TEST_F(RequestLimiterTest, APlayerIsNeverDelayed) {
  for (int index = 0; index < 100; ++index)
    EXPECT_EQ(send_request(ViewerId{1}, index < 5 ? 0s : 2s), 0s);
}

TEST_F(RequestLimiterTest, AFloodGetsABurstAndThenOneSegmentEveryInterval) {
  int served_count = 0;
  for (int index = 0; index < 3050; ++index)
    served_count += send_request(ViewerId{1}, 10ms) ? 1 : 0;
  EXPECT_EQ(served_count, 18 + 20);
  EXPECT_GT(send_request(ViewerId{1}, 2s), 10s);
  EXPECT_EQ(send_request(ViewerId{2}, 0s), 0s);
}

TEST_F(RequestLimiterTest, EstimatesTheBufferFromTheRequestsThatGotASegment) {
  std::vector<Duration> estimates;
  for (int index = 0; index < 4; ++index) {
    const OperationHandle ticket = limiter.wait_for_turn(ViewerId{1}, [&](Duration) {
      estimates.push_back(limiter.estimate_buffered_time(ViewerId{1}));
      if (index == 2) limiter.refund_request(ViewerId{1});
    });
    scheduler.run_until(scheduler.now() + 500ms);
  }
  EXPECT_EQ(estimates, (std::vector<Duration>{0s, 1500ms, 3s, 2500ms}));
}

TEST_F(RequestLimiterTest, AClientHasAtMostThreeUnansweredRequests) {
  std::array<OperationHandle, 4> tickets;
  for (OperationHandle& ticket : tickets)
    ticket = limiter.wait_for_turn(ViewerId{1}, [](Duration) {});
  EXPECT_NE(tickets[2], nullptr);
  EXPECT_EQ(tickets[3], nullptr);
  tickets[0].reset();
  EXPECT_EQ(send_request(ViewerId{1}, 0s), 0s);
}

}  // namespace
}  // namespace ridgecast::cell
