#include "runtime/loop_fixture.hpp"

namespace ridgecast {
namespace {

using EventLoopTest = LoopFixture;

TEST_F(EventLoopTest, TimerStartedInABusyPeriodExpiresInTheIdlePeriodAfterIt) {
  const auto work = boost::asio::make_work_guard(loop.get_io_context());
  Timer stop_timer(loop.get_scheduler(), [&] { loop.get_io_context().stop(); });
  unsigned tick_count = 0;
  Timer tick_timer(loop.get_scheduler(), [&] {
    ++tick_count < 100 ? tick_timer.start_after(300us) : stop_timer.start_after(20ms);
  });
  const TimePoint start_time = EventLoop::read_clock();
  loop.call_node([&] { tick_timer.start_after(300us); });
  loop.run_until_stopped(1ms);
  EXPECT_EQ(tick_count, 100);
  // Without a limit on its wake-ups, the loop would finish in 50 ms.
  EXPECT_GT(EventLoop::read_clock() - start_time, 75ms);
}

}  // namespace
}  // namespace ridgecast
