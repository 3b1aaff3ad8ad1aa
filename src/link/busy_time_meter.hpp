#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace ridgecast {

/// Reads a driver's cumulative busy time, which restarts when the driver resets its survey.
class BusyTimeMeter {
 public:
  /// Returns false, and ignores the sample, unless `sampled_at` is later than the previous one's.
  bool add_sample(TimePoint sampled_at, Duration driver_busy_time) {
    if (sampled_at <= sampled_at_) return false;
    const Duration elapsed = sampled_at - std::exchange(sampled_at_, sampled_at);
    const Duration increase = driver_busy_time - std::exchange(driver_busy_time_, driver_busy_time);
    if (increase < Duration{}) return true;
    total_busy_time_ += increase;
    last_ratio_ = std::min(to_seconds(increase) / to_seconds(elapsed), 1.0);
    return true;
  }

  /// Never decreases.
  Duration get_total_busy_time() const { return total_busy_time_; }
  /// Returns the busy share of the last sampling interval that had no reset.
  double get_last_ratio() const { return last_ratio_; }

 private:
  TimePoint sampled_at_;
  Duration driver_busy_time_{};
  Duration total_busy_time_{};
  double last_ratio_ = 0;
};

}  // namespace ridgecast
