#include "media/codec/timestamp_smoother.hpp"

#include <algorithm>

namespace ridgecast::media {
namespace {

constexpr Duration kMaxJitter = 8ms;
/// The fit follows a change of rate over about this many pictures.
constexpr double kMaxSampleCount = 1000;

}  // namespace

Duration TimestampSmoother::smooth_timestamp(Duration timestamp) {
  const FractionalDuration residual = timestamp - (estimate_ + period_);
  const bool is_outlier =
      sample_count_ >= 2 && abs(residual) > std::min<FractionalDuration>(period_ / 2, kMaxJitter);
  // These gains make the estimate the least-squares line through `count` timestamps.
  const double count = sample_count_ =
      is_outlier ? 1 : std::min(sample_count_ + 1, kMaxSampleCount);
  estimate_ += period_ + residual * (2 * (2 * count - 1) / (count * (count + 1)));
  period_ = count == 1 ? FractionalDuration{} : period_ + residual * (6 / (count * (count + 1)));
  return round<Duration>(estimate_);
}

}  // namespace ridgecast::media
