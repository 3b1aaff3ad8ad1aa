#pragma once

#include "base/time.hpp"

namespace ridgecast::testbed {

/// CUBIC (RFC 9438), in frames. As on a provisioned pole, idle time does not shrink the window.
class CongestionWindow {
 public:
  static constexpr double kInitialFrames = 10;

  void set_frame_count(std::size_t count) { state_.window = static_cast<double>(count); }
  std::size_t get_frame_count() const { return static_cast<std::size_t>(state_.window); }

  /// `peak_flight_count` is the most frames that were recently in flight. A window that was not
  /// used does not grow.
  void record_delivery(std::size_t frame_count, std::size_t peak_flight_count, TimePoint now);
  /// Call once for each recovery episode.
  void record_loss();
  /// Call after record_loss().
  void record_timeout() { state_.window = 1; }
  /// Restores the state before the latest record_loss().
  void undo_loss() { state_ = state_before_loss_; }

 private:
  struct State {
    double window = kInitialFrames;
    double threshold = 1e9;
    double window_at_loss = 0;
    /// The start of congestion avoidance; TimePoint::max() before then.
    TimePoint epoch_start = TimePoint::max();
  };

  State state_;
  State state_before_loss_;
};

}  // namespace ridgecast::testbed
