#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

namespace ridgecast::media {

/// A first-in, first-out queue between two threads, which also carries the producer's exception.
template <typename Item>
class BlockingQueue {
 public:
  explicit BlockingQueue(std::size_t capacity = SIZE_MAX) : capacity_(capacity) {}

  /// Waits for room. Throws if the queue is closed, which unwinds a cancelled producer.
  /// The item takes `size` units of the capacity.
  void push(Item item, std::size_t size = 1) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_closed_ || total_size_ < capacity_; });
    if (is_closed_) throw std::runtime_error("the queue is closed");
    items_.emplace_back(std::move(item), size);
    total_size_ += size;
    changed_.notify_all();
  }

  /// Waits for an item. A closed, empty queue returns nullopt or throws the error that closed it.
  std::optional<Item> pop() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_readable(); });
    if (items_.empty()) {
      if (error_) std::rethrow_exception(error_);
      return std::nullopt;
    }
    Item item = std::move(items_.front().first);
    total_size_ -= items_.front().second;
    items_.pop_front();
    changed_.notify_all();
    return item;
  }

  /// Returns true as soon as pop() would not block, or false at `deadline`.
  bool wait_until(std::chrono::steady_clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    return changed_.wait_until(lock, deadline, [this] { return is_readable(); });
  }

  std::size_t get_size() {
    const std::lock_guard lock(mutex_);
    return total_size_;
  }

  void close(const std::exception_ptr& error = nullptr) {
    const std::lock_guard lock(mutex_);
    if (!is_closed_) error_ = error;
    is_closed_ = true;
    changed_.notify_all();
  }

 private:
  bool is_readable() const { return is_closed_ || !items_.empty(); }

  std::size_t capacity_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<Item, std::size_t>> items_;
  std::size_t total_size_ = 0;
  bool is_closed_ = false;
  std::exception_ptr error_;
};

/// Runs `produce` on a new thread, then closes `output` with the exception that it threw, if any.
template <typename Item>
std::jthread start_producer(BlockingQueue<Item>& output, std::function<void()> produce) {
  return std::jthread([&output, produce = std::move(produce)] {
    try {
      produce();
      output.close();
    } catch (...) {
      output.close(std::current_exception());
    }
  });
}

}  // namespace ridgecast::media
