#include "gateway/playout/response_queue.hpp"

#include <gmock/gmock.h>

namespace ridgecast::gateway {
namespace {

class ResponseQueueTest : public testing::Test {
 protected:
  /// `rank` also identifies the response.
  void add_response(int rank, std::size_t size = 1'000'000) {
    outstanding_bytes[rank] = size;
    handles[rank] =
        queue.add_response({TimePoint(rank * 1s), [=, this] { written.push_back(rank); },
                            [=, this] { return outstanding_bytes[rank]; }});
  }
  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }

  Scheduler scheduler;
  ResponseQueue queue{scheduler};
  std::map<int, OperationHandle> handles;
  std::map<int, std::size_t> outstanding_bytes;
  std::vector<int> written;
};

TEST_F(ResponseQueueTest, StartsTheLowestRankWhenAnEarlierResponseDrains) {
  for (const int rank : {5, 2, 4, 1, 3}) add_response(rank);
  handles.erase(3);
  for (int step = 0; step < 50; ++step) {
    run_for(10ms);
    outstanding_bytes[2] = outstanding_bytes[1] -= 10'000;
  }
  EXPECT_THAT(written, testing::ElementsAre(1, 2));
  outstanding_bytes[2] = 0;
  run_for(2ms);
  EXPECT_THAT(written, testing::ElementsAre(1, 2, 4));
}

TEST_F(ResponseQueueTest, ClientsThatDoNotReadDelayOthersOnlyBriefly) {
  for (const int rank : {1, 2, 3}) add_response(rank);
  run_for(50ms);
  EXPECT_THAT(written, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace ridgecast::gateway
