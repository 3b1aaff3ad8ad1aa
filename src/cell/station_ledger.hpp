#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "cell/cell_report.hpp"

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
  /// has then come back because it has no other pole.
  bool try_record_disassociation(LinkAddress station, TimePoint now);

  /// Returns the stations for this pole's next report.
  std::vector<CellReport::Station> take_report_entries(TimePoint now);
  /// Takes a neighbour's entries, and returns the stations that have moved there from this pole.
  std::vector<LinkAddress> record_report(std::span<const CellReport::Station> entries,
                                         TimePoint now);

  struct Arrivals {
    std::size_t count = 0;
    /// Those of them that a neighbour has admitted.
    std::size_t playing_count = 0;
  };
  /// Counts the phones that have just associated, and whose pages have yet to notice.
  Arrivals count_arrivals(TimePoint now);
  bool has_departed(LinkAddress station) const;
  bool was_admitted_nearby(LinkAddress station, TimePoint now) const;

 private:
  struct Station {
    LinkAddress address{};
    TimePoint associated_at = TimePoint::min();
    TimePoint admitted_until = TimePoint::min();
    TimePoint disassociated_at = TimePoint::min();
    std::optional<TimePoint> departed_at;
    /// How many more reports list it ahead of its turn.
    unsigned repeat_count = 0;
  };

  /// Returns null if the table is full.
  Station* acquire_station(LinkAddress address);

  std::map<StationTag, Station> stations_;
  /// By station, when it associated.
  boost::unordered_flat_map<StationTag, TimePoint> arrivals_;
  /// The last station that a report listed in its turn.
  StationTag cursor_{};
  /// When each neighbour's admission is forgotten.
  boost::unordered_flat_map<StationTag, TimePoint> remote_admissions_;
};

}  // namespace ridgecast::cell
