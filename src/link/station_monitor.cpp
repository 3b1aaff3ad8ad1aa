#include "link/station_monitor.hpp"

#include <cmath>
#include <utility>

#include "link/tuning.hpp"

namespace ridgecast {

void StationMonitor::add_sample(std::span<const LinkStatistics::Station> stations,
                                TimePoint sampled_at) {
  const Duration elapsed = sampled_at - std::exchange(sampled_at_, sampled_at);
  const double decay =
      std::exp(-to_seconds(elapsed) / to_seconds(kLinkTuning.failure_time_constant));
  attempt_count_ *= decay;
  failure_count_ *= decay;
  // The driver bounds its station list; following it bounds this one.
  if (stations_.size() > 2 * stations.size()) stations_.clear();
  for (const LinkStatistics::Station& totals : stations) {
    Station& station =
        stations_.try_emplace(totals.address, Station{totals, sampled_at}).first->second;
    const LinkStatistics::Station previous = std::exchange(station.totals, totals);
    if (totals.attempt_count <= previous.attempt_count) continue;
    const std::uint64_t attempts = totals.attempt_count - previous.attempt_count;
    const std::uint64_t failures = totals.failure_count - previous.failure_count;
    if (failures < attempts) {
      attempt_count_ += static_cast<double>(attempts);
      failure_count_ += static_cast<double>(failures);
      station = {totals, std::max(station.heard_at, sampled_at)};
    } else {
      ++station.failed_sample_count;
      station.failed_attempt_count += attempts;
      station.last_failed_at = sampled_at_;
    }
  }
}

bool StationMonitor::has_failed_since(LinkAddress address, TimePoint time) const {
  const auto found = stations_.find(address);
  if (found == stations_.end()) return false;
  const Station& station = found->second;
  return station.failed_sample_count >= kLinkTuning.unreachable_sample_count &&
         station.failed_attempt_count >= kLinkTuning.unreachable_attempt_count &&
         station.last_failed_at > time;
}

void StationMonitor::record_reception(LinkAddress sender, TimePoint now) {
  if (const auto found = stations_.find(sender); found != stations_.end())
    found->second.heard_at = now;
}

bool StationMonitor::is_silent(LinkAddress address, TimePoint now) const {
  const auto found = stations_.find(address);
  if (found == stations_.end()) return false;
  const TimePoint heard_at = found->second.heard_at;
  return now - heard_at > kLinkTuning.max_silence / (has_failed_since(address, heard_at) ? 3 : 1);
}

}  // namespace ridgecast
