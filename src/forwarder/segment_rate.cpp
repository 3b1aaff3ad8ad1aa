#include "forwarder/segment_rate.hpp"

#include <numeric>

#include "link/airtime.hpp"

namespace ridgecast {

void SegmentRate::advance_interval() {
  std::shift_right(amounts_.begin(), amounts_.end(), 1);
  amounts_[0] = 0;
  if (interval_count_ > 0 || amounts_[1] > 0) ++interval_count_;
}

double SegmentRate::get_rate() const {
  const unsigned period = kSegmentDuration / kInterval;
  const unsigned segment_count = std::clamp(interval_count_ / period, 1U, 4U);
  const auto first = amounts_.begin() + (interval_count_ < period ? 0 : 1);
  // A burst shows at once.
  return std::max(std::accumulate(first, first + segment_count * period, 0.0) / segment_count,
                  std::accumulate(amounts_.begin(), amounts_.begin() + period, 0.0) / 2);
}

double SegmentRate::get_window_rate() const {
  return std::accumulate(amounts_.begin() + 1, amounts_.end(), 0.0) *
         (kSegmentDuration / kInterval) / static_cast<double>(amounts_.size() - 1);
}

double compute_frame_rate(const Stream& stream, unsigned layer) {
  constexpr double kKilobitsPerFrame = kVideoBytesPerFrame * 8e-3;
  return layer < stream.layer_kbps.size() ? (1.0 + stream.layer_kbps[layer]) / kKilobitsPerFrame
                                          : 0;
}

Duration compute_base_burst_time(const Stream& stream, double frame_seconds) {
  return from_seconds(compute_frame_rate(stream, 0) * to_seconds(kSegmentDuration) * frame_seconds);
}

}  // namespace ridgecast
