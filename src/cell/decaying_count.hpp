#pragma once

#include <cmath>

#include "base/time.hpp"

namespace ridgecast::cell {

/// Counts the events of about the last `window`. Each one's weight decays exponentially.
class DecayingCount {
 public:
  explicit DecayingCount(Duration window) : window_(window) {}

  void record_event(TimePoint now) {
    count_ = get_count(now) + 1;
    updated_at_ = now;
  }
  double get_count(TimePoint now) const {
    return count_ * std::exp(to_seconds(updated_at_ - now) / to_seconds(window_));
  }

 private:
  Duration window_;
  /// The count at `updated_at_`.
  double count_ = 0;
  TimePoint updated_at_;
};

}  // namespace ridgecast::cell
