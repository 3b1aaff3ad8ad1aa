#include "device/socket_backlog.hpp"

#include <algorithm>

#include "link/send_socket.hpp"

namespace ridgecast {

void SocketBacklog::add_frame(std::size_t wire_size, TimePoint now) {
  if (wire_sizes_.empty()) wait_start_ = read_at_ = now;
  estimated_bytes_ += estimate_buffer_size(wire_sizes_.emplace_back(wire_size));
}

bool SocketBacklog::record_reading(std::size_t outstanding_bytes, TimePoint now, double idle_ratio,
                                   std::vector<WireSize>& unobserved_sizes) {
  outstanding_bytes_ = outstanding_bytes;
  const std::size_t reserved_bytes =
      now < parking_expiry_ ? 0 : std::min(estimated_bytes_, outstanding_bytes);
  if (outstanding_bytes - reserved_bytes < parked_bytes_) stall_time_ = {};
  parked_bytes_ = std::min(parked_bytes_, outstanding_bytes - reserved_bytes);
  const std::size_t active_bytes = outstanding_bytes - parked_bytes_;

  // Buffer sizes are estimates, so the count is rounded to the nearest frame.
  std::size_t left_count = 0;
  for (; left_count < wire_sizes_.size(); ++left_count) {
    const std::size_t buffer_size = estimate_buffer_size(wire_sizes_[left_count]);
    if (estimated_bytes_ - buffer_size / 2 < active_bytes) break;
    estimated_bytes_ -= buffer_size;
    if (left_count >= observed_count_) unobserved_sizes.push_back(wire_sizes_[left_count]);
  }
  wire_sizes_.erase(wire_sizes_.begin(), wire_sizes_.begin() + left_count);
  observed_count_ = wire_sizes_.size();
  stall_time_ += from_seconds(to_seconds(now - read_at_) * idle_ratio);
  read_at_ = now;
  if (left_count == 0) return false;
  wait_start_ = now;
  stall_time_ = {};
  return true;
}

void SocketBacklog::park_frames(TimePoint expiry) {
  parked_bytes_ = outstanding_bytes_;
  parking_expiry_ = expiry;
  wire_sizes_.clear();
  estimated_bytes_ = observed_count_ = 0;
  stall_time_ = {};
}

}  // namespace ridgecast
