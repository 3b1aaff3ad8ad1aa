#include "runtime/event_loop.hpp"

#include <ctime>
#include <thread>

#include "base/token_bucket.hpp"

namespace ridgecast {
namespace {

constexpr unsigned kWakeupBurstCount = 16;
/// A loop that keeps up is less late than this, by its sleep and the rounding of epoll's timeout.
constexpr Duration kMinOverloadLag = 3ms;
/// Beyond this the process was paused, which the node must notice before it answers anything.
constexpr Duration kMaxOverloadLag = 1s;
/// TimePoint::max() would overflow the nanoseconds of Asio's clock.
constexpr Duration kMaxWait = 1h;

/// Asio's clock falls behind EventLoop::read_clock() at each suspend, so all waits are relative.
Duration get_wait_time(TimePoint expiry) {
  const TimePoint now = EventLoop::read_clock();
  return std::clamp(expiry, now, now + kMaxWait) - now;
}

}  // namespace

EventLoop::EventLoop() : scheduler_(read_clock()) {}

TimePoint EventLoop::read_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) +
                   std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec)));
}

void EventLoop::run_until_stopped(Duration wakeup_interval) {
  TokenBucket wakeups(wakeup_interval, kWakeupBurstCount);
  is_running_ = true;
  while (!io_context_.stopped()) {
    const TimePoint now = read_clock();
    const TimePoint next_turn =
        std::exchange(is_sleep_skipped_, false) ? now : wakeups.reserve_token(now);
    std::this_thread::sleep_for(next_turn - now);
    if (next_turn > now && poll_events()) continue;
    // Unlike `wakeup_timer_`, epoll's timeout causes no wake-up for a timer that was cancelled.
    // It is rounded up to a millisecond, so timers that are close together share one wake-up.
    io_context_.run_one_for(get_wait_time(scheduler_.get_next_expiry()));
    poll_events();
  }
  is_running_ = false;
  arm_wakeup();
}

bool EventLoop::poll_events() {
  const bool has_work = io_context_.poll() > 0 || scheduler_.get_next_expiry() <= read_clock();
  call_node([] {});
  backlog_.record_idle();
  return has_work;
}

EventLoop::NodeScope::NodeScope(EventLoop& loop) : loop_(loop) {
  if (loop_.call_depth_++ == 0) loop_.advance_scheduler();
}

EventLoop::NodeScope::~NodeScope() {
  if (loop_.call_depth_ == 1) {
    loop_.scheduler_.advance_to(loop_.scheduler_.now());
    loop_.arm_wakeup();
  }
  --loop_.call_depth_;
}

void EventLoop::add_input_reader(const Lifetime& lifetime, std::function<void()> read_input) {
  std::erase_if(input_readers_, [](const InputReader& reader) { return reader.token.expired(); });
  input_readers_.push_back({lifetime.get_token(), std::move(read_input)});
}

void EventLoop::read_inputs() {
  for (const InputReader& reader : input_readers_) {
    if (!reader.token.expired()) reader.read_input();
  }
}

void EventLoop::advance_scheduler() {
  const TimePoint now = read_clock();
  const TimePoint expiry = scheduler_.get_next_expiry();
  if (is_running_) backlog_.record_work(std::min(expiry, now), now);
  // The scheduler's clock has not advanced yet, so this timer precedes the overdue ones.
  if (expiry < now - kMinOverloadLag && expiry > now - kMaxOverloadLag)
    input_timer_.start_after(0s);
  scheduler_.advance_to(now);
}

void EventLoop::arm_wakeup() {
  // An early wake-up is harmless and costs less than moving the kernel timer after each packet.
  const TimePoint expiry = scheduler_.get_next_expiry();
  if (is_running_ || expiry >= wakeup_time_) return;
  wakeup_time_ = expiry;
  wakeup_timer_.expires_after(get_wait_time(expiry));
  wakeup_timer_.async_wait([this](const boost::system::error_code& error) {
    if (error) return;
    wakeup_time_ = TimePoint::max();
    call_node([] {});
  });
}

}  // namespace ridgecast
