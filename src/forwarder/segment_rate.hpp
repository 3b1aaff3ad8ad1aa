#pragma once

#include "content/stream.hpp"

namespace ridgecast {

/// A quantity for each segment duration, averaged over the last four.
class SegmentRate {
 public:
  static constexpr Duration kInterval = kSegmentDuration / 4;

  void add_amount(double amount) { amounts_[0] += static_cast<float>(amount); }
  /// Call it once every kInterval.
  void advance_interval();
  double get_rate() const;
  /// Returns the mean over the whole window, in which an initial burst is not extrapolated.
  double get_window_rate() const;

 private:
  std::array<float, 17> amounts_{};
  unsigned interval_count_ = 0;
};

/// Returns the frames a second of `layer` of `stream` by itself.
double compute_frame_rate(const Stream& stream, unsigned layer);
/// Returns how long the base layer of one segment takes, if each frame takes `frame_seconds`.
Duration compute_base_burst_time(const Stream& stream, double frame_seconds);

}  // namespace ridgecast
