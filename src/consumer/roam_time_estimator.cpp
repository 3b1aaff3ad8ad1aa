#include "consumer/roam_time_estimator.hpp"

#include <algorithm>

namespace ridgecast {
namespace {

constexpr std::size_t kMaxSampleCount = 32;
/// The estimate is exceeded by one in this many samples, and by at least one.
constexpr std::size_t kQuantileDivisor = 16;
constexpr Duration kSampleLifetime = 5min;
/// A longer outage is a restart or a gap in the coverage, which no buffer would cover.
constexpr Duration kMaxOutageTime = 3s;
/// A page's last attempt to connect, the fetch at the new pole, and one transfer.
constexpr Duration kReconnectionTime = 900ms;
constexpr Duration kMaxRoamTime = 3s;

}  // namespace

Duration compute_roam_time(Duration outage_time) {
  // A page measures only the part of an outage that follows its first ping.
  return std::clamp(outage_time * 3 / 2 + kReconnectionTime, kMinRoamTime, kMaxRoamTime);
}

void RoamTimeEstimator::record_arrival(std::uint64_t client_key, Duration outage_time,
                                       TimePoint now) {
  if (outage_time > kMaxOutageTime) return;
  std::erase_if(samples_, [&](const Sample& sample) {
    return sample.client_key == client_key || now >= sample.recorded_at + kSampleLifetime;
  });
  if (samples_.size() == kMaxSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({client_key, outage_time, now});

  std::vector<Sample> sorted_samples = samples_;
  std::ranges::sort(sorted_samples, std::greater(), &Sample::outage_time);
  const std::size_t index = std::max<std::size_t>(samples_.size() / kQuantileDivisor, 1);
  expiry_ = {};
  if (index >= samples_.size()) return;
  roam_time_ = compute_roam_time(sorted_samples[index].outage_time);
  expiry_ = now + kSampleLifetime;
}

Duration RoamTimeEstimator::get_roam_time(TimePoint now) const {
  return now < expiry_ ? roam_time_ : kMinRoamTime;
}

}  // namespace ridgecast
