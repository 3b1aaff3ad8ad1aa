#pragma once

#include <boost/container/flat_map.hpp>

#include "link/link_device.hpp"

namespace ridgecast {

/// Follows a driver's cumulative attempts and failures for each station.
class StationMonitor {
 public:
  void add_sample(std::span<const LinkStatistics::Station> stations, TimePoint sampled_at);

  /// Returns the recent share of unicast attempts that failed, over all reachable stations.
  double get_failure_ratio() const { return failure_count_ / (attempt_count_ + 1); }
  /// Returns true if the attempts to `address` have all failed for a while, the last after `time`.
  bool has_failed_since(LinkAddress address, TimePoint time) const;

  void record_reception(LinkAddress sender, TimePoint now);
  /// Returns true if the driver lists `address`, but that station has probably lost power.
  bool is_silent(LinkAddress address, TimePoint now) const;

 private:
  struct Station {
    LinkStatistics::Station totals;
    TimePoint heard_at;
    /// The consecutive samples in which every attempt failed, and their attempts.
    unsigned failed_sample_count = 0;
    std::uint64_t failed_attempt_count = 0;
    TimePoint last_failed_at;
  };

  TimePoint sampled_at_;
  double attempt_count_ = 0;
  double failure_count_ = 0;
  boost::container::flat_map<LinkAddress, Station> stations_;
};

}  // namespace ridgecast
