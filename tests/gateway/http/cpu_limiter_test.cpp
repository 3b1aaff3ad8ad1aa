#include "gateway/http/cpu_limiter.hpp"

#include "runtime/loop_fixture.hpp"

namespace ridgecast::http {
namespace {

class CpuLimiterTest : public LoopFixture {
 protected:
  /// Submits a task that takes `cost` of CPU time and appends `label` to `order`.
  void submit_task(ClientKey client, Duration cost, char label) {
    limiter.run_task(client, [=, this] {
      cpu_time += cost;
      order += label;
    });
  }

  Counters counters;
  Duration cpu_time{};
  CpuLimiter limiter{loop, counters, [this] { return cpu_time; }};
  std::string order;
};

TEST_F(CpuLimiterTest, OnlyClientsBeyondTheirBudgetWaitAndTheyTakeTurns) {
  submit_task(1, 1s, 'A');
  submit_task(2, 1s, 'B');
  for (const char label : {'a', 'a', 'a'}) submit_task(1, 1ms, label);
  submit_task(2, 1ms, 'b');
  submit_task(3, 1ms, 'C');
  submit_task(std::nullopt, 1s, 'D');
  submit_task(std::nullopt, 1s, 'D');
  EXPECT_EQ(order, "ABCDD");
  run_until([&] { return order.size() == 9; });
  EXPECT_EQ(order, "ABCDDabaa");
}

TEST_F(CpuLimiterTest, DeferredTasksTakeAFifthOfTheTime) {
  submit_task(1, 1s, 'A');
  const TimePoint started_at = EventLoop::read_clock();
  for (int index = 0; index < 5; ++index) submit_task(1, 10ms, 'a');
  run_until([&] { return order.size() == 6; });
  // Four tasks precede the last, and the shared burst is worth 10 ms.
  EXPECT_GE(EventLoop::read_clock() - started_at, 5 * 4 * 10ms - 10ms);
}

}  // namespace
}  // namespace ridgecast::http
