#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace ridgecast {

/// Admits one event for each `interval` on average, and at most `burst_count` at once.
class TokenBucket {
 public:
  TokenBucket(Duration interval, unsigned burst_count)
      : interval_(interval), capacity_(interval * burst_count) {}

  bool try_consume(TimePoint now) {
    const TimePoint full_at = std::max(full_at_, now) + interval_;
    if (full_at > now + capacity_) return false;
    full_at_ = full_at;
    return true;
  }

  /// Takes the next token, and returns the time from which it may be used.
  TimePoint reserve_token(TimePoint now) {
    full_at_ = std::max(full_at_, now) + interval_;
    return std::max(now, full_at_ - capacity_);
  }

 private:
  Duration interval_;
  Duration capacity_;
  TimePoint full_at_ = TimePoint::min();
};

}  // namespace ridgecast
