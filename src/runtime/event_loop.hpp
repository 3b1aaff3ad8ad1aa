#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/backlog_meter.hpp"
#include "base/scheduler.hpp"

namespace ridgecast {

/// A member of an object that starts asynchronous operations; see EventLoop::bind_handler().
class Lifetime {
 public:
  /// The token expires when this object is destroyed.
  std::weak_ptr<void> get_token() const { return token_; }

 private:
  std::shared_ptr<void> token_ = std::make_shared<bool>();
};

/// Drives a node's Scheduler from the monotonic clock on a single-threaded Asio io_context.
class EventLoop {
 public:
  EventLoop();

  boost::asio::io_context& get_io_context() { return io_context_; }
  Scheduler& get_scheduler() { return scheduler_; }

  /// Like io_context::run(), but a busy loop wakes once each `wakeup_interval` and handles its
  /// events in batches, as a network driver moderates its interrupts.
  void run_until_stopped(Duration wakeup_interval);
  /// For a peer that sends nothing until it has its replies, so that a sleep gathers no batch.
  void skip_next_sleep() { is_sleep_skipped_ = true; }
  /// Returns for how long run_until_stopped() has been behind its work; see BacklogMeter.
  Duration get_overload_time() const { return backlog_.get_overload_time(); }

  /// While `lifetime` lasts, a loop that has fallen behind calls `read_input` before its overdue
  /// timers, so that no request times out whose reply is waiting in a socket.
  void add_input_reader(const Lifetime& lifetime, std::function<void()> read_input);

  /// Every call from an I/O handler into the node, and every start of a Timer, goes through this
  /// function: it advances the Scheduler, runs `function`, runs the timers that became due and
  /// re-arms the loop. Inside a node's callback or another call_node() it only runs `function`.
  template <typename Function>
  void call_node(Function&& function) {
    const NodeScope scope(*this);
    std::forward<Function>(function)();
  }

  /// Returns a completion handler that passes its arguments to `function` inside call_node(),
  /// unless `lifetime` has been destroyed by then: Asio cannot cancel a completion that it has
  /// queued.
  auto bind_handler(const Lifetime& lifetime, auto function) {
    return [this, token = lifetime.get_token(), function](auto... arguments) {
      this->call_node([&] {
        if (!token.expired()) function(std::move(arguments)...);
      });
    };
  }

  /// Reads a monotonic clock that, unlike std::chrono::steady_clock, counts the time for which the
  /// host is suspended. Retention periods and feed schedules go on during that time.
  static TimePoint read_clock();

 private:
  class NodeScope {
   public:
    explicit NodeScope(EventLoop& loop);
    NodeScope(const NodeScope&) = delete;
    ~NodeScope();

   private:
    EventLoop& loop_;
  };
  /// Runs the ready handlers and the due timers. Returns false if there are none.
  bool poll_events();
  void read_inputs();
  void advance_scheduler();
  void arm_wakeup();

  struct InputReader {
    std::weak_ptr<void> token;
    std::function<void()> read_input;
  };

  Scheduler scheduler_;
  /// Other threads only post to it, so its sockets need no locks.
  boost::asio::io_context io_context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  boost::asio::steady_timer wakeup_timer_{io_context_};
  std::vector<InputReader> input_readers_;
  Timer input_timer_{scheduler_, [this] { read_inputs(); }};
  BacklogMeter backlog_;
  TimePoint wakeup_time_ = TimePoint::max();
  unsigned call_depth_ = 0;
  /// While it is set, run_until_stopped() waits for the next timer without `wakeup_timer_`.
  bool is_running_ = false;
  bool is_sleep_skipped_ = false;
};

}  // namespace ridgecast
