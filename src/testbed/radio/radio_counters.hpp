#pragma once

#include "testbed/history/event.hpp"
#include "testbed/radio/airtime_ledger.hpp"

namespace ridgecast::testbed {

/// One radio's totals for the history, and the station counters that its driver would report.
class RadioCounters {
 public:
  void add_usage(bool is_broadcast, FrameKind kind, const AirtimeUsage& usage);
  /// Adds to the station counters of `destination`.
  void add_attempts(NodeIndex destination, std::size_t attempt_count, std::size_t failure_count);
  /// Records the rate of the latest unicast to `destination`.
  void set_rate(NodeIndex destination, double mbps);

  /// Returns the totals since the previous call, unless nothing was transmitted. `busy_time` is
  /// cumulative. The caller sets the face and the channel.
  std::optional<AirtimeSample> take_sample(RadioTime busy_time);
  /// Updates the snapshot that the node reads.
  void update_statistics(LinkStatistics& statistics, Duration time, RadioTime busy_time);
  /// Restarts the driver's counters from zero, as after a power loss.
  void reset_statistics(RadioTime busy_time);

 private:
  struct PeriodTotals {
    std::array<RadioTime, 3> class_airtime{};
    RadioTime enhancement_airtime{};
    std::uint64_t byte_count = 0;
    std::uint32_t unicast_attempt_count = 0;
    std::uint32_t unicast_collision_count = 0;
  };

  /// Adds the station if it is new.
  LinkStatistics::Station& update_station(NodeIndex node);

  bool have_stations_changed_ = false;
  RadioTime busy_time_at_reset_{};
  RadioTime busy_time_at_sample_{};
  PeriodTotals totals_;
  std::vector<LinkStatistics::Station> stations_;  ///< By ascending address.
};

}  // namespace ridgecast::testbed
