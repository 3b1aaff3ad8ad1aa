#pragma once

#include "testbed/radio/radio.hpp"
#include "testbed/scenario/pole_index.hpp"

namespace ridgecast::testbed {

/// Rule 11: selects each phone's pole and channel.
class StationTable {
 public:
  struct Station {
    Radio* radio = nullptr;
    NodeIndex pole = kNoPole;
    std::uint16_t channel = 1;
    /// `pole` is the nearest usable one for as long as the phone stays inside this circle.
    std::optional<Circle> stable_area;
    /// The latest time at which `pole` was usable.
    Duration last_beacon_time{};
    /// After an 802.11v move, the phone ignores nearer poles until this time.
    Duration steering_end{};

    bool has_pole() const { return pole != kNoPole; }
  };

  /// `plan` outlives the table.
  explicit StationTable(const SitePlan& plan)
      : settings_(plan.settings), pole_index_(plan, plan.settings.access.range_m) {}

  /// Call each in the order of the node indices.
  void add_pole(const Radio& access_radio) { poles_.push_back({&access_radio}); }
  void add_station(Radio& radio) { stations_.push_back({&radio}); }

  /// Call after a pole has stopped or started, or a partition has changed.
  void invalidate_selections() { are_selections_stale_ = true; }
  /// Returns all stations, updated for their radios' positions at `time`.
  const std::vector<Station>& select_poles(Duration time);
  /// 802.11v. Does nothing unless `phone` is a station of `pole`, obeys such requests and has
  /// another pole to go to.
  void request_move(NodeIndex pole, NodeIndex phone, Duration time);

 private:
  struct Pole {
    const Radio* radio = nullptr;
    std::size_t station_count = 0;
  };

  bool is_usable(NodeIndex pole, const Station& station) const;
  /// Returns the usable poles, nearest first.
  std::vector<NodeIndex> list_usable_poles(const Station& station) const;
  /// Returns the first of `poles` that holds `station` or has room for it, or else kNoPole.
  NodeIndex find_pole_with_room(const std::vector<NodeIndex>& poles, const Station& station) const;
  void select_pole(Station& station, Duration time);
  void set_pole(Station& station, NodeIndex pole, Duration time);
  void follow_nearest_phones();

  const SiteSettings& settings_;
  PoleIndex pole_index_;
  std::vector<Pole> poles_;
  std::vector<Station> stations_;
  bool are_selections_stale_ = false;
};

}  // namespace ridgecast::testbed
