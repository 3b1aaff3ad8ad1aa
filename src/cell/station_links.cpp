#include "cell/station_links.hpp"

#include <algorithm>

#include "cell/knob.hpp"
#include "cell/tuning.hpp"

namespace ridgecast::cell {

std::vector<LinkAddress> StationLinks::record_statistics(
    std::span<const LinkStatistics::Station> samples) {
  std::vector<LinkAddress> failing_stations;
  std::vector<double> rates;
  boost::unordered_flat_map<LinkAddress, Link> links(samples.size());
  for (const LinkStatistics::Station& sample : samples) {
    if (sample.link_mbps > 0) rates.push_back(sample.link_mbps);
    Link& link = links[sample.address] = {sample};
    const auto found = links_.find(sample.address);
    const Link previous = found != links_.end() ? found->second : Link{};
    const auto attempt_count = static_cast<double>(sample.attempt_count) -
                               static_cast<double>(previous.totals.attempt_count);
    const auto failure_count = static_cast<double>(sample.failure_count) -
                               static_cast<double>(previous.totals.failure_count);
    // Negative counts mean that the driver has restarted its counters.
    if (attempt_count == 0) {
      link.failed_sample_count = previous.failed_sample_count;
    } else if (attempt_count > 0 && failure_count >= KNOB(LFR, 0.7) * attempt_count) {
      link.failed_sample_count = previous.failed_sample_count + 1;
      if (link.failed_sample_count >= KNOB(LFS, 4))
        failing_stations.push_back(sample.address);
    }
  }
  links_ = std::move(links);
  if (!rates.empty()) {
    const auto quartile = rates.begin() + std::ssize(rates) / 4;
    std::nth_element(rates.begin(), quartile, rates.end());
    edge_mbps_ = *quartile;
  }
  return failing_stations;
}

void StationLinks::clear_failures(LinkAddress station) {
  if (const auto found = links_.find(station); found != links_.end())
    found->second.failed_sample_count = 0;
}

double StationLinks::get_airtime_ratio(LinkAddress station) const {
  const auto found = links_.find(station);
  const double link_mbps = found != links_.end() ? found->second.totals.link_mbps : 0;
  return link_mbps > edge_mbps_ ? edge_mbps_ / link_mbps : 1;
}

}  // namespace ridgecast::cell
