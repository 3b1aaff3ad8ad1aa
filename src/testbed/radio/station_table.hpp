#pragma once

#include "testbed/radio/radio.hpp"
#include "testbed/scenario/pole_index.hpp"

namespace ridgecast::testbed {

/// A refresh visits every radio several times, and its time is that of the cache misses. So each
/// of its loops prefetches the radio that is this many ahead.
inline constexpr std::size_t kRefreshPrefetchCount = 12;

/// Rule 11: selects each phone's pole and channel.
class StationTable {
 public:
  struct Refusal {
    NodeIndex pole = kNoPole;
    Duration time{};
  };
  struct Station {
    Radio* radio = nullptr;
    /// The pole with which it is associated or, during a retune, tries to be.
    NodeIndex pole = kNoPole;
    std::uint16_t channel = 1;
    /// The phone must associate again, even if `pole` is unchanged. The caller clears it.
    bool needs_association = false;
    /// `pole` is the nearest usable one for as long as the phone stays inside this circle.
    std::optional<Circle> stable_area;
    /// The latest time at which `pole` was usable.
    Duration last_beacon_time{};
    /// After an 802.11v move, the phone ignores nearer poles until this time.
    Duration steering_end{};
    /// The poles that the phone avoids, oldest first.
    std::vector<Refusal> refusals;

    bool has_pole() const { return pole != kNoPole; }
  };

  /// `plan` outlives the table.
  explicit StationTable(const SitePlan& plan)
      : settings_(plan.settings), pole_index_(plan, plan.settings.access.range_m) {}

  /// Call each in the order of the node indices.
  void add_pole(const Radio& access_radio) { poles_.push_back(&access_radio); }
  /// Prefetches what a refresh reads of the radio of a station that follows `station`.
  void prefetch_later_radio(const Station& station) const;
  void add_station(Radio& radio) { stations_.push_back({&radio}); }

  /// Call after a pole has stopped or started, or a partition has changed.
  void invalidate_selections() { are_selections_stale_ = true; }
  /// The stations of `pole` must associate again, because it has lost its station table.
  void record_pole_restart(NodeIndex pole);
  /// Returns all stations, updated for their radios' positions at `time`.
  std::vector<Station>& select_poles(Duration time);
  /// The pole of `station` has refused or disassociated it. Selects the next one.
  void record_refusal(Station& station, Duration time);

  // Channels call these two concurrently.
  /// Returns true if `phone` follows 802.11v and 802.11k requests.
  bool is_obedient(const Radio& phone) const;
  /// Rule 17: returns the usable poles in range that are on `channel_ids`, by address.
  std::vector<HeardAccessPoint> list_heard_poles(const Radio& phone,
                                                 std::span<const std::uint16_t> channel_ids) const;

 private:
  void follow_move_request(Station& station, const std::vector<AccessPointId>& candidates,
                           Duration time);
  AccessPointId get_id(NodeIndex pole) const {
    return {to_link_address(pole), poles_[pole]->medium_index};
  }
  bool is_usable(NodeIndex pole, const Radio& phone) const;
  /// Returns the usable poles, nearest first.
  std::vector<NodeIndex> list_usable_poles(const Radio& phone) const;
  /// Returns the first of `poles` that `station` does not avoid, or else kNoPole.
  static NodeIndex find_acceptable_pole(const std::vector<NodeIndex>& poles,
                                        const Station& station);
  void select_pole(Station& station, Duration time);
  void set_pole(Station& station, NodeIndex pole, Duration time);
  void follow_nearest_phones();

  const SiteSettings& settings_;
  PoleIndex pole_index_;
  std::vector<const Radio*> poles_;
  std::vector<Station> stations_;
  bool are_selections_stale_ = false;
};

}  // namespace ridgecast::testbed
