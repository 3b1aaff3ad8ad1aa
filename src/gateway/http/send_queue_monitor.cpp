#include "gateway/http/send_queue_monitor.hpp"

#include <utility>

#include "gateway/http/socket_options.hpp"
#include "runtime/event_loop.hpp"

namespace ridgecast::http {
namespace {

/// Half of the shortest period of a poll, so that each regular one gets a new reading.
constexpr Duration kReadingLifetime = 10ms;

}  // namespace

void SendQueueMonitor::record_write(std::size_t byte_count) {
  if (outstanding_bytes_ == 0) read_at_ = EventLoop::read_clock();
  outstanding_bytes_ += byte_count;
}

void SendQueueMonitor::begin_transfer(std::size_t byte_count) {
  // An acknowledgement between the two reads can only lower the sum, which is the safe error.
  transfer_end_ = read_acknowledged_bytes(descriptor_);
  outstanding_bytes_ = read_unacknowledged_bytes(descriptor_) + byte_count;
  *transfer_end_ += outstanding_bytes_;
  read_at_ = EventLoop::read_clock();
}

std::size_t SendQueueMonitor::get_outstanding_bytes() {
  if (outstanding_bytes_ == 0) return 0;
  const TimePoint now = EventLoop::read_clock();
  if (now < read_at_ + kReadingLifetime) return outstanding_bytes_;
  read_at_ = now;
  std::size_t byte_count = read_unacknowledged_bytes(descriptor_);
  if (transfer_end_) {
    const std::uint64_t acknowledged_bytes = read_acknowledged_bytes(descriptor_);
    byte_count = std::max(acknowledged_bytes + byte_count, *transfer_end_) - acknowledged_bytes;
  }
  const bool has_progressed = byte_count < std::exchange(outstanding_bytes_, byte_count);
  is_stalled_ = has_progressed ? std::optional(false) : std::nullopt;
  return byte_count;
}

bool SendQueueMonitor::is_receiver_stalled() {
  if (get_outstanding_bytes() == 0) return false;
  if (!is_stalled_) is_stalled_ = has_closed_window(descriptor_);
  return *is_stalled_;
}

}  // namespace ridgecast::http
