#include "testbed/simulator/worker_pool.hpp"

#include <gmock/gmock.h>

#include <latch>

namespace ridgecast::testbed {
namespace {

using namespace std::chrono_literals;

TEST(WorkerPool, RunsEachTaskOnceInEveryRunOfAlternatingLoops) {
  for (const std::size_t thread_count : {1, 4}) {
    WorkerPool pool(thread_count);
    const std::array loops{&pool.add_loop(9), &pool.add_loop(9)};
    std::vector<int> counts(9);
    for (int round = 1; round <= 300; ++round) {
      pool.run_loop(*loops[round % 2], [&](std::size_t index) {
        if (round % 3 == 0) std::this_thread::sleep_for(50us);
        ++counts.at(index);
      });
      ASSERT_THAT(counts, testing::Each(round));
    }
  }
}

TEST(WorkerPool, UsesAllThreadsAfterALongRunAndRethrowsTheirExceptions) {
  WorkerPool pool(3);
  WorkerPool::Loop& loop = pool.add_loop(3);
  pool.run_loop(loop, [](std::size_t) { std::this_thread::sleep_for(1ms); });
  std::latch all_started(3);
  const auto run_task = [&](std::size_t index) {
    all_started.arrive_and_wait();
    if (index > 0) throw std::range_error("task failed");
  };
  EXPECT_THROW(pool.run_loop(loop, run_task), std::range_error);
}

}  // namespace
}  // namespace ridgecast::testbed
