#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <thread>

namespace ridgecast::testbed {

/// Runs short parallel loops, thousands of times a second, on threads that sleep between them. A
/// loop wakes only as many threads as its previous run had work for. oneTBB's workers spin
/// instead, which cost more CPU time than the work (journal/simulator-speed.md).
class WorkerPool {
 public:
  /// The state that one loop keeps from run to run.
  class Loop {
   public:
    explicit Loop(std::size_t task_count) : tasks_(task_count) {}

   private:
    friend WorkerPool;
    struct alignas(64) Task {
      std::atomic<bool> is_pending = false;
      std::chrono::nanoseconds duration{};
      std::exception_ptr error;
    };

    /// Runs the tasks that no other thread has taken, starting with task `first_index`.
    void run_pending_tasks(std::size_t first_index);

    std::vector<Task> tasks_;
    std::function<void(std::size_t)> run_task_;
    std::atomic<int> remaining_count_ = 0;
    std::chrono::nanoseconds previous_work_{};
  };

  /// `thread_count` includes the calling thread.
  explicit WorkerPool(std::size_t thread_count);
  ~WorkerPool();

  /// The loop lasts as long as the pool.
  Loop& add_loop(std::size_t task_count) { return loops_.emplace_back(task_count); }
  /// Calls `run_task` with each task's index and waits for all calls. Rethrows an exception of any.
  void run_loop(Loop& loop, std::function<void(std::size_t)> run_task);

 private:
  struct alignas(64) Worker {
    void wake_thread(Loop* next_loop, std::size_t next_first_index);
    void serve_loops();

    std::atomic<int> wake_count = 0;
    std::atomic<Loop*> loop = nullptr;  ///< Null ends the thread.
    std::atomic<std::size_t> first_index = 0;
    std::jthread thread{[this] { serve_loops(); }};
  };

  std::deque<Loop> loops_;
  std::vector<Worker> workers_;
};

}  // namespace ridgecast::testbed
