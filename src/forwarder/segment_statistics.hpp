#pragma once

#include "content/stream.hpp"

// Requests and copies recur once in each segment duration, so they are measured over that period.

namespace ridgecast {

/// A quantity for each segment duration, averaged over the last few.
class SegmentRate {
 public:
  static constexpr Duration kInterval = 500ms;

  void add_amount(double amount) { amounts_[0] += static_cast<float>(amount); }
  /// Call it once every kInterval.
  void advance_interval();
  double get_rate(unsigned max_segment_count = 4) const;

 private:
  std::array<float, 17> amounts_{};
  unsigned interval_count_ = 0;
};

/// The highest layer count of about the last segment duration.
class RecentLayerCount {
 public:
  void add_sample(unsigned layer_count, TimePoint now);
  unsigned get_value() const { return value_; }

 private:
  unsigned value_ = kMaxLayerCount;
  /// By layer, when a sample last included it.
  std::array<TimePoint, kMaxLayerCount> seen_at_{};
};

}  // namespace ridgecast
