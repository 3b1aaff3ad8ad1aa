#include "consumer/roam_time_estimator.hpp"

#include <algorithm>

namespace ridgecast {
namespace {

constexpr std::size_t kMaxSampleCount = 32;
/// With fewer samples the estimate stays, since a phone that leaves just before its next segment
/// has a long gap on any site.
constexpr std::size_t kMinSampleCount = 4;
/// One in this many gaps is below the retune time, and at least one.
constexpr std::size_t kQuantileDivisor = 8;
/// A longer gap is a restart or a hole in the coverage, which no buffer would cover.
constexpr Duration kMaxGap = 5s;
/// Missed beacons, or else the page's ping, its reconnection and one transfer.
constexpr Duration kReconnectionTime = 1s;

}  // namespace

void RoamTimeEstimator::record_arrival(std::uint64_t client_key, Duration gap) {
  if (gap < 0s || gap > kMaxGap) return;
  std::erase_if(samples_, [&](const Sample& sample) { return sample.client_key == client_key; });
  if (samples_.size() == kMaxSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({client_key, gap});
  if (samples_.size() < kMinSampleCount) return;

  std::vector<Sample> sorted_samples = samples_;
  std::ranges::sort(sorted_samples, {}, &Sample::gap);
  const std::size_t index = std::max<std::size_t>(samples_.size() / kQuantileDivisor, 1);
  roam_time_ =
      std::clamp(sorted_samples[index].gap + kReconnectionTime, kMinRoamTime, kMaxRoamTime);
}

}  // namespace ridgecast
