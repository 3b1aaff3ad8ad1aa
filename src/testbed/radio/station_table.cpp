#include "testbed/radio/station_table.hpp"

#include <utility>

#include "base/prefetch.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kSteeringTime = 60s;
constexpr Duration kAvoidanceTime = 60s;

}  // namespace

void StationTable::prefetch_later_radio(const Station& station) const {
  const std::size_t index = &station - stations_.data() + kRefreshPrefetchCount;
  if (index >= stations_.size()) return;
  const Radio& radio = *stations_[index].radio;
  prefetch_line(&radio);
  prefetch_line(&radio.device.associated_pole);
  prefetch_line(&radio.position);
  prefetch_line(&radio.is_disassociated);
}

std::vector<StationTable::Station>& StationTable::select_poles(Duration time) {
  const bool are_stale = std::exchange(are_selections_stale_, false);
  for (Station& station : stations_) {
    prefetch_later_radio(station);
    if (auto& candidates = station.radio->move_candidates)
      follow_move_request(station, *std::exchange(candidates, std::nullopt), time);
    if (!are_stale && station.stable_area &&
        station.stable_area->contains(station.radio->position)) {
      station.last_beacon_time = time;
    } else {
      select_pole(station, time);
    }
  }
  if (!std::ranges::all_of(stations_, &Station::has_pole)) follow_nearest_phones();
  return stations_;
}

void StationTable::record_pole_restart(NodeIndex pole) {
  for (Station& station : stations_) station.needs_association |= station.pole == pole;
}

void StationTable::record_refusal(Station& station, Duration time) {
  std::erase_if(station.refusals, [&](Refusal refusal) { return refusal.pole == station.pole; });
  station.refusals.push_back({station.pole, time});
  set_pole(station, kNoPole, time);
  select_pole(station, time);
  station.needs_association = true;
}

void StationTable::follow_move_request(Station& station,
                                       const std::vector<AccessPointId>& candidates,
                                       Duration time) {
  if (!station.has_pole() || !is_obedient(*station.radio)) return;
  std::vector<NodeIndex> poles = list_usable_poles(*station.radio);
  std::erase_if(poles,
                [&](NodeIndex pole) { return std::ranges::count(candidates, get_id(pole)) == 0; });
  const NodeIndex target = find_acceptable_pole(poles, station);
  if (target == kNoPole) return;
  set_pole(station, target, time);
  station.stable_area.reset();
  station.steering_end = time + kSteeringTime;
}

bool StationTable::is_obedient(const Radio& phone) const {
  ModelRandom random(derive_seed(settings_.seed, "station move", phone.node));
  return random.draw_fraction() < settings_.access.obey_ratio;
}

std::vector<HeardAccessPoint> StationTable::list_heard_poles(
    const Radio& phone, std::span<const std::uint16_t> channel_ids) const {
  std::vector<HeardAccessPoint> heard;
  for (const NodeIndex pole : list_usable_poles(phone)) {
    if (std::ranges::count(channel_ids, get_id(pole).channel_id) == 0) continue;
    const double distance_m = compute_distance(phone.position, poles_[pole]->position);
    heard.push_back({get_id(pole), static_cast<std::uint16_t>(std::min(
                                       10 * std::lround(distance_m / 10), long{UINT16_MAX}))});
  }
  // The order must not reveal more than the rounded distances.
  std::ranges::sort(heard, {}, &HeardAccessPoint::id);
  return heard;
}

bool StationTable::is_usable(NodeIndex pole, const Radio& phone) const {
  const Radio& radio = *poles_[pole];
  return radio.is_active && !is_partitioned(radio, phone) &&
         is_within_range(radio.position, phone.position, pole_index_.get_range());
}

std::vector<NodeIndex> StationTable::list_usable_poles(const Radio& phone) const {
  std::vector<NodeIndex> poles = pole_index_.find_poles(phone.position);
  std::erase_if(poles, [&](NodeIndex pole) { return !is_usable(pole, phone); });
  return poles;
}

NodeIndex StationTable::find_acceptable_pole(const std::vector<NodeIndex>& poles,
                                             const Station& station) {
  const auto found = std::ranges::find_if(poles, [&](NodeIndex pole) {
    return std::ranges::count(station.refusals, pole, &Refusal::pole) == 0;
  });
  return found == poles.end() ? kNoPole : *found;
}

void StationTable::select_pole(Station& station, Duration time) {
  const Position position = station.radio->position;
  const double range_m = pole_index_.get_range();
  const auto get_distance = [&](NodeIndex pole) {
    return pole == kNoPole ? HUGE_VAL : compute_distance(position, poles_[pole]->position);
  };
  const std::vector<NodeIndex> poles = list_usable_poles(*station.radio);
  std::erase_if(station.refusals,
                [&](Refusal refusal) { return time >= refusal.time + kAvoidanceTime; });
  NodeIndex best = find_acceptable_pole(poles, station);
  // A phone that all poles have refused tries each in turn.
  for (const Refusal& refusal : station.refusals) {
    if (best == kNoPole && std::ranges::count(poles, refusal.pole) > 0) best = refusal.pole;
  }
  station.stable_area.reset();
  if (station.has_pole() && best != station.pole) {
    const bool has_beacon = is_usable(station.pole, *station.radio);
    if (has_beacon) station.last_beacon_time = time;
    const bool is_lost =
        !has_beacon && time >= station.last_beacon_time + settings_.access.beacon_loss;
    const double distance_m = get_distance(station.pole);
    const bool is_steered = time < station.steering_end && distance_m <= range_m;
    if (!is_lost && (is_steered || distance_m <= get_distance(best))) return;
  }
  set_pole(station, best, time);
  if (poles.empty() || best != poles.front()) return;
  const double second_distance_m = poles.size() > 1 ? get_distance(poles[1]) : range_m;
  station.stable_area = {position, (second_distance_m - get_distance(best)) / 2};
}

void StationTable::set_pole(Station& station, NodeIndex pole, Duration time) {
  station.last_beacon_time = time;
  if (pole == station.pole) return;
  station.pole = pole;
  station.steering_end = {};
  if (station.has_pole()) station.channel = poles_[pole]->medium_index;
}

void StationTable::follow_nearest_phones() {
  struct ServedPhone {
    Position position;
    std::uint16_t channel = 0;
  };
  std::vector<ServedPhone> served;
  for (const Station& station : stations_) {
    if (station.has_pole() && station.radio->is_active) {
      served.push_back({station.radio->position, station.channel});
    }
  }
  const auto get_x = [](const ServedPhone& phone) { return phone.position.x; };
  std::ranges::sort(served, {}, get_x);
  for (Station& station : stations_) {
    if (station.has_pole()) continue;
    const Position position = station.radio->position;
    double nearest_m = HUGE_VAL;
    const auto search_phones = [&](auto phone, auto end) {
      for (; phone != end && std::abs(get_x(*phone) - position.x) < nearest_m; ++phone) {
        if (!is_within_range(phone->position, position, nearest_m)) continue;
        nearest_m = compute_distance(phone->position, position);
        station.channel = phone->channel;
      }
    };
    const auto middle = std::ranges::lower_bound(served, position.x, {}, get_x);
    search_phones(middle, served.end());
    search_phones(std::reverse_iterator(middle), served.rend());
  }
}

}  // namespace ridgecast::testbed
