#include "testbed/radio/station_table.hpp"

#include <utility>

namespace ridgecast::testbed {
namespace {

constexpr double kMoveComplianceRatio = 0.8;
constexpr Duration kSteeringTime = 60s;

}  // namespace

const std::vector<StationTable::Station>& StationTable::select_poles(Duration time) {
  const bool are_stale = std::exchange(are_selections_stale_, false);
  for (Station& station : stations_) {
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

void StationTable::request_move(NodeIndex pole, NodeIndex phone, Duration time) {
  const auto station = std::ranges::lower_bound(
      stations_, phone, {}, [](const Station& other) { return other.radio->node; });
  if (station == stations_.end() || station->radio->node != phone) return;
  if (station->pole != pole || !station->radio->is_active || !is_usable(pole, *station)) return;
  ModelRandom random(derive_seed(settings_.seed, "station move", phone));
  if (random.draw_fraction() >= kMoveComplianceRatio) return;
  std::vector<NodeIndex> poles = list_usable_poles(*station);
  std::erase(poles, pole);
  const NodeIndex target = find_pole_with_room(poles, *station);
  if (target == kNoPole) return;
  set_pole(*station, target, time);
  station->stable_area.reset();
  station->steering_end = time + kSteeringTime;
}

bool StationTable::is_usable(NodeIndex pole, const Station& station) const {
  const Radio& radio = *poles_[pole].radio;
  return radio.is_active && !is_partitioned(radio, *station.radio) &&
         is_within_range(radio.position, station.radio->position, pole_index_.get_range());
}

std::vector<NodeIndex> StationTable::list_usable_poles(const Station& station) const {
  std::vector<NodeIndex> poles = pole_index_.find_poles(station.radio->position);
  std::erase_if(poles, [&](NodeIndex pole) { return !is_usable(pole, station); });
  return poles;
}

NodeIndex StationTable::find_pole_with_room(const std::vector<NodeIndex>& poles,
                                            const Station& station) const {
  const std::size_t max_stations = settings_.access.max_stations;
  const auto found = std::ranges::find_if(poles, [&](NodeIndex pole) {
    return pole == station.pole || max_stations == 0 || poles_[pole].station_count < max_stations;
  });
  return found == poles.end() ? kNoPole : *found;
}

void StationTable::select_pole(Station& station, Duration time) {
  const Position position = station.radio->position;
  const double range_m = pole_index_.get_range();
  const auto get_distance = [&](NodeIndex pole) {
    return pole == kNoPole ? HUGE_VAL : compute_distance(position, poles_[pole].radio->position);
  };
  const std::vector<NodeIndex> poles = list_usable_poles(station);
  const NodeIndex best = find_pole_with_room(poles, station);
  station.stable_area.reset();
  if (station.has_pole() && best != station.pole) {
    const bool has_beacon = is_usable(station.pole, station);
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
  if (station.has_pole()) --poles_[station.pole].station_count;
  station.pole = pole;
  station.steering_end = {};
  if (!station.has_pole()) return;
  ++poles_[pole].station_count;
  station.channel = poles_[pole].radio->medium_index;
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
