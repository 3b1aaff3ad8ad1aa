#pragma once

#include <span>
#include <vector>

#include "base/time.hpp"

namespace ridgecast {

/// Converts one socket's SIOCOUTQ readings into a number of outstanding frames.
///
/// The kernel also counts frames that wait for a sleeping station or for neighbour discovery, and
/// those do not delay other stations. So the frames of a stalled socket are *parked*: for a while
/// their bytes are subtracted from each reading.
class SocketBacklog {
 public:
  using WireSize = std::uint16_t;

  void add_frame(std::size_t wire_size, TimePoint now);
  /// Takes in a reading, and returns true if frames have left. Appends to `unobserved_sizes` the
  /// wire sizes of those that no reading ever included. `idle_ratio` is the share of time in which
  /// the channel is free; only that share of a wait counts towards get_stall_time().
  bool record_reading(std::size_t outstanding_bytes, TimePoint now, double idle_ratio,
                      std::vector<WireSize>& unobserved_sizes);
  /// Stops counting the outstanding frames. After `expiry`, the next bytes that leave are taken to
  /// be theirs, so that a wrong guess leaves no standing queue.
  void park_frames(TimePoint expiry);

  std::span<const WireSize> get_wire_sizes() const { return wire_sizes_; }
  std::size_t get_frame_count() const { return wire_sizes_.size(); }
  std::size_t get_parked_bytes() const { return parked_bytes_; }
  /// Returns when a frame last left, or the first frame entered an empty backlog.
  TimePoint get_wait_start() const { return wait_start_; }
  Duration get_stall_time() const { return stall_time_; }

 private:
  std::vector<WireSize> wire_sizes_;  ///< Oldest first.
  /// How many of `wire_sizes_` a reading has included.
  std::size_t observed_count_ = 0;
  /// The sum of estimate_buffer_size() over `wire_sizes_`.
  std::size_t estimated_bytes_ = 0;
  std::size_t outstanding_bytes_ = 0;
  std::size_t parked_bytes_ = 0;
  TimePoint parking_expiry_;
  TimePoint wait_start_;
  TimePoint read_at_;
  Duration stall_time_{};
};

}  // namespace ridgecast
