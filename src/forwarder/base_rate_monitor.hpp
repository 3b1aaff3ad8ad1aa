#pragma once

#include <utility>

#include "base/time.hpp"
#include "content/stream.hpp"

namespace ridgecast {

/// Detects that a radio sends a backlog of base layers at a small fraction of its nominal rate, as
/// it does while a receiver loses most frames. That shows long before a base layer is late.
class BaseRateMonitor {
 public:
  /// Counts `frame_count` frames of base layers that have entered the driver's queue.
  void record_frames(std::size_t frame_count) { frame_count_ += frame_count; }

  /// Evaluates the time since the previous sample. `has_backlog` is true if base layers are waiting
  /// for the driver's queue at `now`. `frame_seconds` is the nominal airtime of one frame.
  void record_sample(bool has_backlog, double frame_seconds, TimePoint now) {
    const double elapsed_seconds = to_seconds(now - std::exchange(sampled_at_, now));
    const auto frame_count = static_cast<double>(std::exchange(frame_count_, 0) + 1);
    if (has_backlog && frame_count * frame_seconds < elapsed_seconds / kMaxSlowdown)
      slow_until_ = now + kSegmentDuration;
  }

  /// Stays true for a segment duration, because the next base layers have the same receivers.
  bool is_slow(TimePoint now) const { return now < slow_until_; }

 private:
  /// At 10 samples a second, a backlog is slow if it has not filled the driver's queue once.
  static constexpr double kMaxSlowdown = 32;

  std::size_t frame_count_ = 0;
  TimePoint sampled_at_;
  TimePoint slow_until_ = TimePoint::min();
};

}  // namespace ridgecast
