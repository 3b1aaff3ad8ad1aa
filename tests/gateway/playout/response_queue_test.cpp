#include "gateway/playout/response_queue.hpp"

#include <gmock/gmock.h>

namespace ridgecast::gateway {
namespace {

class ResponseQueueTest : public testing::Test {
 protected:
  /// `deadline_s` also identifies the response.
  void add_response(int deadline_s, std::size_t size = 1'000'000) {
    outstanding_bytes[deadline_s] = size;
    handles[deadline_s] = queue.add_response(
        {TimePoint(deadline_s * 1s), [=, this](AccessCategory) { written.push_back(deadline_s); },
         [=, this] { return outstanding_bytes[deadline_s]; }, size});
  }
  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }

  std::size_t delivered_bytes = 0;
  Duration backlog_time{};
  Scheduler scheduler;
  ResponseQueue queue{scheduler, 1, [this](std::size_t byte_count, std::optional<Duration> time) {
                        delivered_bytes += byte_count;
                        backlog_time += time.value_or(0s);
                      }};
  std::map<int, std::size_t> outstanding_bytes;
  std::vector<int> written;
  /// Declared last, because a handle's destructor reads `outstanding_bytes`.
  std::map<int, OperationHandle> handles;
};

TEST_F(ResponseQueueTest, StartsTheEarliestDeadlineWhenAnEarlierResponseDrains) {
  for (const int deadline_s : {5, 2, 4, 1, 3}) add_response(deadline_s);
  handles.erase(3);
  for (int step = 0; step < 50; ++step) {
    run_for(10ms);
    outstanding_bytes[2] = outstanding_bytes[1] -= 10'000;
  }
  EXPECT_THAT(written, testing::ElementsAre(1, 2));
  outstanding_bytes[2] = 0;
  run_for(2ms);
  EXPECT_THAT(written, testing::ElementsAre(1, 2, 4));
  EXPECT_EQ(delivered_bytes, 1'500'000);
  EXPECT_EQ(backlog_time, 502ms);
}

TEST_F(ResponseQueueTest, ClientsThatDoNotReadDelayOthersOnlyBriefly) {
  for (const int deadline_s : {1, 2, 3}) add_response(deadline_s);
  run_for(50ms);
  EXPECT_THAT(written, testing::ElementsAre(1, 2, 3));
}

TEST_F(ResponseQueueTest, SlackIsThatOfTheResponseClosestToItsDeadline) {
  for (const int deadline_s : {3, 4, 9}) add_response(deadline_s);
  EXPECT_EQ(queue.compute_slack(1e6), 2s);
  EXPECT_EQ(queue.compute_slack(4e5), -1s);
}

TEST_F(ResponseQueueTest, ADeadlineThatHadPassedOnArrivalIsNotOverload) {
  run_for(5s);
  add_response(1, 100'000);
  EXPECT_EQ(queue.compute_slack(1e6), 600ms);
}

}  // namespace
}  // namespace ridgecast::gateway
