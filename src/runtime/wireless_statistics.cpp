#include "runtime/wireless_statistics.hpp"

#include <cmath>

namespace ridgecast {
namespace {

constexpr double kSampleWeight = 0.25;
/// Contention gives each radio a share of even a saturated channel.
constexpr double kMaxRatio = 0.8;

void update_ratio(double& ratio, double sample) {
  ratio = std::lerp(ratio, std::min(sample, kMaxRatio), kSampleWeight);
}

/// Allows for a counter that wraps, and for one that restarts because its station reassociated.
std::uint64_t get_counter_increase(std::uint32_t previous, std::uint32_t current) {
  return current - previous > INT32_MAX ? current : current - previous;
}

/// Returns the attempts and failures between two readings of one station.
LinkStatistics::Station count_attempts(const WirelessSample::Station& previous,
                                       const WirelessSample::Station& current) {
  const auto packet_count = get_counter_increase(previous.packet_count, current.packet_count);
  const auto retry_count = get_counter_increase(previous.retry_count, current.retry_count);
  const auto failed_count = get_counter_increase(previous.failed_count, current.failed_count);
  // A dropped frame has been retried several times. So where tx_failed is not below tx_retries,
  // it includes the retries (recent mt76), or the driver counts few or none (ath9k, ath11k).
  const auto failure_count = failed_count + (failed_count < retry_count ? retry_count : 0);
  return {current.address, std::max(packet_count + retry_count, failure_count), failure_count,
          current.link_mbps};
}

}  // namespace

void WirelessStatistics::add_sample(WirelessSample sample) {
  constexpr auto kAddress = &WirelessSample::Station::address;
  std::ranges::sort(sample.stations, {}, kAddress);
  LinkStatistics statistics{sample.sampled_at, sample.busy_time};
  double attempt_count = 0;
  double failure_count = 0;
  for (const WirelessSample::Station& current : sample.stations) {
    const auto previous = std::ranges::lower_bound(sample_.stations, current.address, {}, kAddress);
    const bool is_known =
        previous != sample_.stations.end() && previous->address == current.address;
    LinkStatistics::Station& totals = statistics.stations.emplace_back(
        count_attempts(is_known ? *previous : WirelessSample::Station{}, current));
    attempt_count += static_cast<double>(totals.attempt_count);
    failure_count += static_cast<double>(totals.failure_count);
    if (!is_known) continue;
    const auto& previous_totals = statistics_.stations[previous - sample_.stations.begin()];
    totals.attempt_count += previous_totals.attempt_count;
    totals.failure_count += previous_totals.failure_count;
  }
  if (attempt_count > 0) update_ratio(failure_ratio_, failure_count / attempt_count);
  if (foreign_busy_time_.add_sample(sample.sampled_at, sample.foreign_busy_time))
    update_ratio(foreign_busy_ratio_, foreign_busy_time_.get_last_ratio());
  statistics_ = sample.is_wireless ? std::move(statistics) : LinkStatistics{};
  sample_ = std::move(sample);
}

}  // namespace ridgecast
