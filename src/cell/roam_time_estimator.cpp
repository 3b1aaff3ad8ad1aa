#include "cell/roam_time_estimator.hpp"

#include <algorithm>
#include <utility>

namespace ridgecast::cell {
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
/// The most samples in one report.
constexpr std::size_t kMaxReportedGapCount = 2;

}  // namespace

void RoamTimeEstimator::record_arrival(LinkAddress station, Duration gap) {
  record_sample({{compute_roam_key(station), gap}});
}

void RoamTimeEstimator::record_report(const CellReport& report) {
  for (const CellReport::RoamGap& entry : report.roam_gaps)
    record_sample({entry, /*is_reported=*/true});
}

std::vector<CellReport::RoamGap> RoamTimeEstimator::take_report_entries() {
  std::vector<CellReport::RoamGap> entries;
  for (Sample& sample : samples_) {
    if (entries.size() < kMaxReportedGapCount && !std::exchange(sample.is_reported, true))
      entries.push_back({sample.key, sample.gap});
  }
  return entries;
}

void RoamTimeEstimator::record_sample(const Sample& sample) {
  if (sample.gap < 0s || sample.gap > kMaxGap) return;
  std::erase_if(samples_, [&](const Sample& other) { return other.key == sample.key; });
  if (samples_.size() == kMaxSampleCount) samples_.erase(samples_.begin());
  samples_.push_back(sample);
  if (samples_.size() < kMinSampleCount) return;

  std::vector<Sample> sorted_samples = samples_;
  std::ranges::sort(sorted_samples, {}, &Sample::gap);
  const std::size_t index = std::max<std::size_t>(samples_.size() / kQuantileDivisor, 1);
  roam_time_ =
      std::clamp(sorted_samples[index].gap + kReconnectionTime, kMinRoamTime, kMaxRoamTime);
}

}  // namespace ridgecast::cell
