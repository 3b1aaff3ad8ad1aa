#include "base/scheduler.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

namespace ridgecast {
namespace {

TEST(SchedulerTest, RunsTimersByExpiryThenByStartOrder) {
  Scheduler scheduler;
  std::string order;
  Timer first(scheduler, [&] { order += 'a'; });
  Timer second(scheduler, [&] { order += 'b'; });
  Timer third(scheduler, [&] { order += 'c'; });
  third.start_after(2s);
  first.start_after(1s);
  second.start_after(1s);
  scheduler.run_until(TimePoint{2s});
  EXPECT_EQ(order, "abc");
  EXPECT_EQ(scheduler.get_next_expiry(), TimePoint::max());
}

TEST(SchedulerTest, KeepsItsOrderAfterManyRestartsAndCancellations) {
  Scheduler scheduler;
  std::mt19937 random(1);
  std::vector<std::size_t> order;
  std::deque<Timer> timers;
  for (std::size_t index = 0; index < 300; ++index)
    timers.emplace_back(scheduler, [&order, index] { order.push_back(index); });
  std::multimap<Duration, std::size_t> running;
  for (int step = 0; step < 3000; ++step) {
    const std::size_t index = random() % timers.size();
    std::erase_if(running, [&](const auto& entry) { return entry.second == index; });
    const Duration delay(random() % 50);
    if (step % 4 == 0) {
      timers[index].cancel();
    } else {
      timers[index].start_after(delay);
      running.emplace(delay, index);
    }
  }
  scheduler.run_until(TimePoint{1s});
  std::vector<std::size_t> expected;
  expected.reserve(running.size());
  for (const auto& [delay, index] : running) expected.push_back(index);
  EXPECT_EQ(order, expected);
}

TEST(SchedulerTest, StartNoLaterThanOnlyMovesAnExpiryEarlier) {
  Scheduler scheduler;
  Timer timer(scheduler, [] {});
  timer.start_no_later_than(TimePoint{2s});
  timer.start_no_later_than(TimePoint{3s});
  EXPECT_EQ(scheduler.get_next_expiry(), TimePoint{2s});
  timer.start_no_later_than(TimePoint{1s});
  EXPECT_EQ(scheduler.get_next_expiry(), TimePoint{1s});
}

TEST(SchedulerTest, CallbackMayDestroyItsOwnAndOtherTimers) {
  Scheduler scheduler;
  int call_count = 0;
  std::vector<std::unique_ptr<Timer>> timers(2);
  for (auto& timer : timers) {
    timer = std::make_unique<Timer>(scheduler, [&] {
      timers.clear();
      ++call_count;
    });
    timer->start_after(1s);
  }
  scheduler.advance_to(TimePoint{5s});
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace ridgecast
