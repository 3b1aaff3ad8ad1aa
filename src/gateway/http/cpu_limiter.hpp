#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/environment.hpp"
#include "base/token_bucket.hpp"
#include "runtime/event_loop.hpp"

namespace ridgecast::http {

/// Identifies a client by a hash of its address. A client without a key is not limited.
using ClientKey = std::optional<std::size_t>;

/// Bounds the share of the event loop that clients take, by measuring the CPU time of their I/O
/// handlers. A client within its budget is served at once. All clients that have exceeded theirs
/// take turns within one further budget.
class CpuLimiter {
 public:
  using CpuClock = std::function<Duration()>;

  CpuLimiter(EventLoop& loop, Counters& counters, CpuClock read_cpu_time = read_thread_cpu_time);

  /// Runs `task` now or later, after the earlier tasks of `client`. Destruction of the limiter
  /// discards the tasks that wait.
  template <typename Task>
  void run_task(ClientKey client, Task task) {
    if (!client || is_task_running_) return task();
    if (has_budget(*client)) {
      measure_task(*client, std::ref(task));
    } else {
      defer_task(*client, [shared = std::make_shared<Task>(std::move(task))] { (*shared)(); });
    }
  }

 private:
  static Duration read_thread_cpu_time();

  bool has_budget(std::size_t client);
  /// Runs `task`, charges its CPU time to `client`, and returns that time.
  Duration measure_task(std::size_t client, const std::function<void()>& task);
  void defer_task(std::size_t client, std::function<void()> task);
  void schedule_turn();
  void run_turn();

  EventLoop& loop_;
  Counters& counters_;
  CpuClock read_cpu_time_;
  /// One token is one microsecond of CPU time.
  TokenBucketTable client_budgets_;
  TokenBucket shared_budget_;
  /// A connection has a few tasks at most, so the limit on connections bounds this table.
  std::map<std::size_t, std::deque<std::function<void()>>> deferred_tasks_;
  std::size_t last_served_client_ = 0;
  bool is_task_running_ = false;
  boost::asio::steady_timer turn_timer_;
  Lifetime lifetime_;
};

}  // namespace ridgecast::http
