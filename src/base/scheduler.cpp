#include "base/scheduler.hpp"

#include <algorithm>

namespace ridgecast {
namespace {

constexpr std::size_t kHeapArity = 4;

}  // namespace

void Timer::start_at(TimePoint expiry) {
  expiry_ = std::max(expiry, scheduler_.now());
  if (!is_running()) {
    heap_index_ = scheduler_.heap_.size();
    scheduler_.heap_.emplace_back();
  }
  scheduler_.replace_entry(heap_index_, {expiry_, ++scheduler_.start_count_, this});
}

void Timer::start_after(Duration delay) { start_at(scheduler_.now() + delay); }

void Timer::start_no_later_than(TimePoint expiry) {
  if (!is_running() || expiry < expiry_) start_at(expiry);
}

void Timer::cancel() {
  if (is_running()) scheduler_.remove_entry(heap_index_);
}

Scheduler::~Scheduler() {
  for (const Entry& entry : heap_) entry.timer->heap_index_ = Timer::kNotRunning;
}

void Scheduler::replace_entry(std::size_t index, Entry entry) {
  const auto move_entry_from = [&](std::size_t source) {
    (heap_[index] = heap_[source]).timer->heap_index_ = index;
    index = source;
  };
  while (index > 0 && entry.is_before(heap_[(index - 1) / kHeapArity]))
    move_entry_from((index - 1) / kHeapArity);
  for (std::size_t first = index * kHeapArity + 1; first < heap_.size();
       first = index * kHeapArity + 1) {
    std::size_t earliest = first;
    for (std::size_t child = first + 1; child < std::min(first + kHeapArity, heap_.size());
         ++child) {
      if (heap_[child].is_before(heap_[earliest])) earliest = child;
    }
    if (entry.is_before(heap_[earliest])) break;
    move_entry_from(earliest);
  }
  (heap_[index] = entry).timer->heap_index_ = index;
  next_expiry_ = heap_.front().expiry;
}

void Scheduler::remove_entry(std::size_t index) {
  heap_[index].timer->heap_index_ = Timer::kNotRunning;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (index < heap_.size()) replace_entry(index, last);
  if (heap_.empty()) next_expiry_ = TimePoint::max();
}

void Scheduler::advance_to(TimePoint time) {
  now_ = std::max(now_, time);
  while (next_expiry_ <= now_) {
    const auto callback = heap_.front().timer->callback_;  // The callback may destroy its timer.
    remove_entry(0);
    callback();
  }
}

void Scheduler::run_until(TimePoint time) {
  while (get_next_expiry() < time) advance_to(get_next_expiry());
  advance_to(time);
}

}  // namespace ridgecast
