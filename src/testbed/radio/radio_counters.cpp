#include "testbed/radio/radio_counters.hpp"

#include <utility>

namespace ridgecast::testbed {

void RadioCounters::add_usage(bool is_broadcast, FrameKind kind, const AirtimeUsage& usage) {
  totals_.class_airtime[static_cast<std::size_t>(kind.traffic_class)] += usage.airtime;
  if (kind.layer > 0) totals_.enhancement_airtime += usage.airtime;
  totals_.byte_count += usage.byte_count;
  if (is_broadcast) return;
  totals_.unicast_attempt_count += usage.frame_count;
  totals_.unicast_collision_count += usage.get_outcome_count(FrameOutcome::collision);
}

LinkStatistics::Station& RadioCounters::update_station(NodeIndex node) {
  const LinkAddress address = to_link_address(node);
  auto station =
      std::ranges::lower_bound(stations_, address, {}, &LinkStatistics::Station::address);
  if (station == stations_.end() || station->address != address) {
    station = stations_.insert(station, {address});
  }
  have_stations_changed_ = true;
  return *station;
}

void RadioCounters::add_attempts(NodeIndex destination, std::size_t attempt_count,
                                 std::size_t failure_count) {
  LinkStatistics::Station& station = update_station(destination);
  station.attempt_count += attempt_count;
  station.failure_count += failure_count;
}

void RadioCounters::set_rate(NodeIndex destination, double mbps) {
  update_station(destination).link_mbps = mbps;
}

std::optional<AirtimeSample> RadioCounters::take_sample(RadioTime busy_time) {
  const RadioTime period_busy_time = busy_time - std::exchange(busy_time_at_sample_, busy_time);
  if (totals_.byte_count == 0) return std::nullopt;
  const PeriodTotals totals = std::exchange(totals_, {});
  const auto [data, request, control] = totals.class_airtime;
  return AirtimeSample{.data = round_time(data),
                       .request = round_time(request),
                       .control = round_time(control),
                       .enhancement = round_time(totals.enhancement_airtime),
                       .busy = round_time(period_busy_time),
                       .byte_count = totals.byte_count,
                       .unicast_attempt_count = totals.unicast_attempt_count,
                       .unicast_collision_count = totals.unicast_collision_count};
}

void RadioCounters::update_statistics(LinkStatistics& statistics, Duration time,
                                      RadioTime busy_time) {
  statistics.sampled_at = TimePoint(time);
  statistics.busy_time = round_time(busy_time - busy_time_at_reset_);
  if (std::exchange(have_stations_changed_, false)) statistics.stations = stations_;
}

void RadioCounters::reset_statistics(RadioTime busy_time) {
  busy_time_at_reset_ = busy_time;
  stations_.clear();
}

}  // namespace ridgecast::testbed
