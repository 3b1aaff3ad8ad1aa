#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "cell/cell_report.hpp"
#include "cell/decaying_count.hpp"
#include "cell/tuning.hpp"

namespace ridgecast::cell {

/// The phones that are associated with this pole, and those that its neighbours have admitted. A
/// phone leaves without a word, so only a neighbour's report shows that it has gone.
class StationLedger {
 public:
  static constexpr std::size_t kMaxRemoteCount = 8192;

  void record_association(LinkAddress station, TimePoint now);
  void record_departure(LinkAddress station, TimePoint now);
  /// Reports that the ViewerTable counts `station`.
  void record_page(LinkAddress station);
  void record_admission(LinkAddress station, TimePoint now);
  /// Returns false, and records nothing, if `station` was disassociated within the memory time. It
  /// has then come back because it has no other pole. `may_repeat` allows a second disassociation.
  bool try_record_disassociation(LinkAddress station, TimePoint now, bool may_repeat = false);
  /// Returns how often, up to twice, `station` was disassociated in the `disassociation_interval`.
  unsigned count_disassociations(LinkAddress station, TimePoint now) const;
  /// Each request that `station` has had since it associated makes the next one due later.
  void record_move_request(LinkAddress station, TimePoint now);
  bool is_move_request_due(LinkAddress station, TimePoint now) const;

  /// Returns the stations for this pole's next report.
  std::vector<CellReport::Station> take_report_entries(TimePoint now);
  /// Takes a neighbour's report, and returns the stations that have moved there from this pole.
  std::vector<LinkAddress> record_report(const CellReport& report, TimePoint now);

  struct Arrivals {
    std::size_t count = 0;
    /// Those of them that a neighbour has admitted.
    std::size_t playing_count = 0;
  };
  /// Counts the phones that have just associated, and whose pages have yet to notice.
  Arrivals count_arrivals(TimePoint now);
  /// Returns how many phones have come from a neighbour, in about the last `roaming_window`.
  double count_recent_roams(TimePoint now) const { return roams_.get_count(now); }
  bool has_associated_since(LinkAddress station, TimePoint time) const;
  bool has_departed(LinkAddress station) const;
  std::optional<TimePoint> find_association_time(LinkAddress station) const;
  /// Returns true if `station` has had a page here, or has come from a neighbour and so may have
  /// one that cannot connect.
  bool may_have_page(LinkAddress station) const;
  bool was_admitted_nearby(LinkAddress station, TimePoint now) const {
    return was_admitted_nearby(compute_station_tag(station), now);
  }
  /// Returns the neighbour from which `station` came, and which it can therefore hear.
  std::optional<LinkAddress> find_previous_pole(LinkAddress station) const;

 private:
  struct Station {
    LinkAddress address{};
    TimePoint associated_at = TimePoint::min();
    TimePoint admitted_until = TimePoint::min();
    TimePoint next_request_at = TimePoint::min();
    /// The requests to move since it associated.
    unsigned request_count = 0;
    bool has_page = false;
    std::optional<TimePoint> departed_at;
    std::optional<LinkAddress> previous_pole;
    /// How many more reports list it ahead of its turn.
    unsigned repeat_count = 0;
  };

  /// A neighbour's latest report of a station.
  struct RemoteStation {
    LinkAddress pole{};
    TimePoint expiry;
    bool was_admitted = false;
  };

  struct Disassociations {
    TimePoint latest = TimePoint::min();
    TimePoint previous = TimePoint::min();
  };

  /// Returns null if the table is full.
  Station* acquire_station(LinkAddress address);
  const Station* find_station(LinkAddress address) const;
  bool was_admitted_nearby(StationTag tag, TimePoint now) const;

  std::map<StationTag, Station> stations_;
  /// By station, when it associated.
  boost::unordered_flat_map<StationTag, TimePoint> arrivals_;
  /// It outlasts `stations_`, and has at most kMaxRemoteCount entries.
  boost::unordered_flat_map<StationTag, Disassociations> disassociations_;
  DecayingCount roams_{kTuning.roaming_window};
  /// The last station that a report listed in its turn.
  StationTag cursor_{};
  boost::unordered_flat_map<StationTag, RemoteStation> remote_stations_;
};

}  // namespace ridgecast::cell
