#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/time.hpp"

namespace ridgecast {

class Scheduler;

/// A one-shot timer that can be started again. Destruction cancels it; its callback may destroy it.
class Timer {
 public:
  Timer(Scheduler& scheduler, std::function<void()> callback)
      : scheduler_(scheduler), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void start_at(TimePoint expiry);
  void start_after(Duration delay);
  /// Starts the timer unless it is already due at or before `expiry`.
  void start_no_later_than(TimePoint expiry);
  void cancel();
  bool is_running() const { return heap_index_ != kNotRunning; }

 private:
  friend class Scheduler;
  static constexpr std::size_t kNotRunning = SIZE_MAX;

  Scheduler& scheduler_;
  std::function<void()> callback_;
  TimePoint expiry_;
  std::size_t heap_index_ = kNotRunning;
};

/// One node's clock and timers. The driver (daemon, simulator or test) advances it before each
/// call into the node and reads get_next_expiry() afterwards. Equal expiries run in start order.
class Scheduler {
 public:
  explicit Scheduler(TimePoint start = {}) : now_(start) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  /// Cancels the timers, which may therefore be destroyed after their scheduler.
  ~Scheduler();

  TimePoint now() const { return now_; }
  /// Returns TimePoint::max() when no timer is running.
  TimePoint get_next_expiry() const { return next_expiry_; }
  /// Sets the clock to `time`, then runs the due timers: late timers see the late clock.
  void advance_to(TimePoint time);
  /// Runs each timer at its own expiry, up to and including `time`.
  void run_until(TimePoint time);

 private:
  friend class Timer;
  /// It repeats the sort key, so that ordering reads no timer.
  struct Entry {
    TimePoint expiry;
    std::uint64_t start_number = 0;
    Timer* timer = nullptr;

    bool is_before(const Entry& other) const {
      return expiry != other.expiry ? expiry < other.expiry : start_number < other.start_number;
    }
  };

  /// Replaces the element at `index` with `entry`, and restores the heap's order.
  void replace_entry(std::size_t index, Entry entry);
  void remove_entry(std::size_t index);

  TimePoint now_;
  TimePoint next_expiry_ = TimePoint::max();
  std::uint64_t start_count_ = 0;
  /// A 4-ary min-heap.
  std::vector<Entry> heap_;
};

}  // namespace ridgecast
