#pragma once

#include <algorithm>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

/// Limits the mean rate at which a node sends, over all its faces and queues. Only video waits.
class SendPacer {
 public:
  /// Returns how many frames of `size` bytes one batch may have, up to `max_count`.
  static std::size_t limit_batch(std::size_t max_count, std::size_t size, double max_kbps) {
    const double count =
        to_seconds(kTransportTuning.pacing_burst) / compute_seconds(size, max_kbps);
    return static_cast<std::size_t>(std::min(std::max(count, 1.0), static_cast<double>(max_count)));
  }

  /// Returns the time before which no frame may be sent.
  TimePoint get_next_time() const { return next_at_; }

  void record_frames(std::size_t count, std::size_t size, double max_kbps, TimePoint now) {
    next_at_ = std::max(next_at_, now - kTransportTuning.pacing_burst) +
               from_seconds(static_cast<double>(count) * compute_seconds(size, max_kbps));
  }

  /// Control frames that exceed the rate by themselves must not stop video long after they end.
  void record_control_frame(std::size_t size, double max_kbps, TimePoint now) {
    if (next_at_ < now + kSegmentDuration) record_frames(1, size, max_kbps, now);
  }

 private:
  /// The link, IPv6 and UDP headers.
  static constexpr std::size_t kHeaderSize = 62;

  static double compute_seconds(std::size_t size, double max_kbps) {
    return static_cast<double>(size + kHeaderSize) * 8e-3 / max_kbps;
  }

  TimePoint next_at_;
};

}  // namespace ridgecast
