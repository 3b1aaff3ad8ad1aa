#include "forwarder/segment_statistics.hpp"

#include <numeric>

namespace ridgecast {
namespace {

constexpr unsigned kIntervalsPerSegment = kSegmentDuration / SegmentRate::kInterval;
constexpr Duration kLayerSampleLifetime = kSegmentDuration + 700ms;

}  // namespace

void SegmentRate::advance_interval() {
  std::shift_right(amounts_.begin(), amounts_.end(), 1);
  amounts_[0] = 0;
  if (interval_count_ > 0 || amounts_[1] > 0) ++interval_count_;
}

double SegmentRate::get_rate(unsigned max_segment_count) const {
  const unsigned segment_count =
      std::clamp(interval_count_ / kIntervalsPerSegment, 1U, max_segment_count);
  const auto first = amounts_.begin() + (interval_count_ < kIntervalsPerSegment ? 0 : 1);
  return std::accumulate(first, first + segment_count * kIntervalsPerSegment, 0.0) / segment_count;
}

void RecentLayerCount::add_sample(unsigned layer_count, TimePoint now) {
  std::fill_n(seen_at_.begin(), std::clamp(layer_count, 1U, kMaxLayerCount), now);
  value_ = std::ranges::count_if(seen_at_,
                                 [&](TimePoint time) { return now - time < kLayerSampleLifetime; });
}

}  // namespace ridgecast
