#pragma once

#include "link/busy_time_meter.hpp"
#include "runtime/nl80211.hpp"

namespace ridgecast {

/// Turns a driver's samples into counters that mean the same for every driver.
class WirelessStatistics {
 public:
  void add_sample(WirelessSample sample);

  const WirelessSample& get_last_sample() const { return sample_; }
  const LinkStatistics& get_statistics() const { return statistics_; }
  /// Returns how many times longer than nominal a transmission takes, given the share of the
  /// channel that other radios use and, for unicast, the retries.
  double get_slowdown(bool is_broadcast) const {
    return 1 / ((1 - foreign_busy_ratio_) * (is_broadcast ? 1 : 1 - failure_ratio_));
  }

 private:
  /// Both list the same stations, by ascending address.
  WirelessSample sample_;
  LinkStatistics statistics_;
  BusyTimeMeter foreign_busy_time_;
  double foreign_busy_ratio_ = 0;
  double failure_ratio_ = 0;
};

}  // namespace ridgecast
