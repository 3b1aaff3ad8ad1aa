#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace ridgecast {

/// Measures for how long an event loop is behind: the time by which each of its busy periods
/// exceeds kAllowance. Unlike CPU time, that needs no knowledge of the process's share of its core.
class BacklogMeter {
 public:
  /// A loop that keeps up clears the burst of one segment within this time.
  static constexpr Duration kAllowance = 200ms;
  /// After a longer gap the process was paused, which is no shortage of CPU time.
  static constexpr Duration kMaxGap = 1s;

  /// Reports that the loop is running at `now`, and has had work since `ready_at` or earlier.
  void record_work(TimePoint ready_at, TimePoint now) {
    if (!behind_at_) {
      running_at_ = ready_at;
      behind_at_ = ready_at + kAllowance;
    }
    if (now > running_at_ + kMaxGap) {
      behind_at_ = now + kAllowance;
    } else if (now > *behind_at_) {
      overload_time_ += now - std::max(*behind_at_, running_at_);
    }
    running_at_ = now;
  }
  /// Reports that the loop has no work left.
  void record_idle() { behind_at_.reset(); }

  Duration get_overload_time() const { return overload_time_; }

 private:
  /// When the current busy period exceeds kAllowance. It is absent while the loop is idle.
  std::optional<TimePoint> behind_at_;
  TimePoint running_at_;
  Duration overload_time_{};
};

}  // namespace ridgecast
