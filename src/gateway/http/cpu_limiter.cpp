#include "gateway/http/cpu_limiter.hpp"

#include <ctime>

#include "link/site_limits.hpp"

namespace ridgecast::http {
namespace {

/// A client gets 1 us of CPU time in each interval: 2% of the core, after a burst of 50 ms.
constexpr Duration kClientInterval = 50us;
constexpr unsigned kClientBurstCount = 50'000;
/// Clients beyond that share 20% of the core, in bursts of 2 ms.
constexpr Duration kSharedInterval = 5us;
constexpr unsigned kSharedBurstCount = 2000;
/// Each task also costs a turn of the event loop, a timer and two readings of the CPU clock, which
/// take about this many times as long as one reading.
constexpr int kOverheadReadingCount = 16;

}  // namespace

CpuLimiter::CpuLimiter(EventLoop& loop, Counters& counters, CpuClock read_cpu_time)
    : loop_(loop),
      counters_(counters),
      read_cpu_time_(std::move(read_cpu_time)),
      client_budgets_(kMaxPhoneCount, {kClientInterval, kClientBurstCount}),
      shared_budget_(kSharedInterval, kSharedBurstCount),
      turn_timer_(loop.get_io_context()) {}

Duration CpuLimiter::read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::ceil<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

bool CpuLimiter::has_budget(std::size_t client) {
  return !deferred_tasks_.contains(client) &&
         client_budgets_.get_bucket(client).get_token_count(EventLoop::read_clock()) > 0;
}

Duration CpuLimiter::measure_task(std::size_t client, const std::function<void()>& task) {
  // The node's timers that are due would otherwise run inside `task`, at the client's cost.
  loop_.call_node([] {});
  // The clock counts whole microseconds, so the difference is right only on average.
  const Duration read_at = read_cpu_time_();
  const Duration started_at = read_cpu_time_();
  is_task_running_ = true;
  task();
  is_task_running_ = false;
  const Duration cost =
      read_cpu_time_() - started_at + kOverheadReadingCount * (started_at - read_at);
  TokenBucket& budget = client_budgets_.get_bucket(client);
  const TimePoint now = EventLoop::read_clock();
  // The overdraft is bounded, so a client regains its budget within seconds of a flood's end.
  const double max_token_count = budget.get_token_count(now) + kClientBurstCount;
  budget.consume_tokens(std::min(static_cast<double>(cost.count()), max_token_count), now);
  return cost;
}

void CpuLimiter::defer_task(std::size_t client, std::function<void()> task) {
  counters_.increment("gateway.deferred_handlers");
  if (deferred_tasks_.empty()) schedule_turn();
  deferred_tasks_[client].push_back(std::move(task));
}

void CpuLimiter::schedule_turn() {
  const TimePoint now = EventLoop::read_clock();
  turn_timer_.expires_after(shared_budget_.reserve_token(now) - now);
  turn_timer_.async_wait([this, token = lifetime_.get_token()](const boost::system::error_code&) {
    if (!token.expired()) run_turn();
  });
}

void CpuLimiter::run_turn() {
  auto entry = deferred_tasks_.upper_bound(last_served_client_);
  if (entry == deferred_tasks_.end()) entry = deferred_tasks_.begin();
  last_served_client_ = entry->first;
  const TimePoint started_at = EventLoop::read_clock();
  const Duration cost = measure_task(entry->first, entry->second.front());
  shared_budget_.consume_tokens(static_cast<double>(cost.count()), started_at);
  entry->second.pop_front();
  if (entry->second.empty()) deferred_tasks_.erase(entry);
  if (!deferred_tasks_.empty()) schedule_turn();
}

}  // namespace ridgecast::http
