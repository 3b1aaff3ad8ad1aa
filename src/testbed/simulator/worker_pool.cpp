#include "testbed/simulator/worker_pool.hpp"

#include <algorithm>
#include <utility>

namespace ridgecast::testbed {
namespace {

using Clock = std::chrono::steady_clock;

/// Several times the cost of waking a thread.
constexpr std::chrono::microseconds kMinWorkPerThread{100};

}  // namespace

void WorkerPool::Loop::run_pending_tasks(std::size_t first_index) {
  for (std::size_t step = 0; step < tasks_.size(); ++step) {
    const std::size_t index = (first_index + step) % tasks_.size();
    Task& task = tasks_[index];
    if (!task.is_pending || !task.is_pending.exchange(false)) continue;
    const Clock::time_point start = Clock::now();
    try {
      run_task_(index);
    } catch (...) {
      task.error = std::current_exception();
    }
    task.duration = Clock::now() - start;
    if (--remaining_count_ == 0) remaining_count_.notify_one();
  }
}

void WorkerPool::Worker::wake_thread(Loop* next_loop, std::size_t next_first_index) {
  first_index = next_first_index;
  loop = next_loop;
  ++wake_count;
  wake_count.notify_one();
}

void WorkerPool::Worker::serve_loops() {
  for (int handled_count = 0;;) {
    wake_count.wait(handled_count);
    handled_count = wake_count;
    Loop* const current = loop;
    if (current == nullptr) return;
    current->run_pending_tasks(first_index);
  }
}

WorkerPool::WorkerPool(std::size_t thread_count) : workers_(thread_count - 1) {}

WorkerPool::~WorkerPool() {
  for (Worker& worker : workers_) worker.wake_thread(nullptr, 0);
}

void WorkerPool::run_loop(Loop& loop, std::function<void(std::size_t)> run_task) {
  const std::size_t task_count = loop.tasks_.size();
  if (workers_.empty()) {
    for (std::size_t index = 0; index < task_count; ++index) run_task(index);
    return;
  }
  loop.run_task_ = std::move(run_task);
  loop.remaining_count_ = static_cast<int>(task_count);
  for (Loop::Task& task : loop.tasks_) task.is_pending.store(true, std::memory_order_release);
  const std::size_t thread_count = std::min<std::size_t>(loop.previous_work_ / kMinWorkPerThread,
                                                         std::min(task_count, workers_.size() + 1));
  for (std::size_t rank = 1; rank < thread_count; ++rank) {
    workers_[rank - 1].wake_thread(&loop, rank * task_count / thread_count);
  }
  // A worker that wakes late finds its tasks taken, so it delays nothing.
  loop.run_pending_tasks(0);
  while (const int count = loop.remaining_count_) loop.remaining_count_.wait(count);

  loop.previous_work_ = {};
  std::exception_ptr error;
  for (Loop::Task& task : loop.tasks_) {
    loop.previous_work_ += task.duration;
    if (task.error) error = std::exchange(task.error, nullptr);
  }
  if (error) std::rethrow_exception(error);
}

}  // namespace ridgecast::testbed
