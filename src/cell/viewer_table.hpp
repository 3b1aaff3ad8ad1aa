#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>

#include "base/identifiers.hpp"
#include "cell/admission.hpp"

namespace ridgecast::cell {

/// One client of a pole's gateway.
struct Viewer {
  /// The phone's address on the access radio, if it is known.
  std::optional<LinkAddress> station;
  /// The bytes a second of what it was last admitted for; 0 after a refusal.
  double byte_rate = 0;
  /// ThinnedCost::airtime_share for its latest segment; 1 if it does not accept thinning.
  double thinned_share = 1;
  /// Its previous request said that its session had begun.
  bool is_playing = false;
  /// Lower for a viewer who began to play earlier.
  TimePoint admitted_at = TimePoint::min();
  TimePoint requested_at = TimePoint::min();
  TimePoint refused_at = TimePoint::min();
  /// When its page last showed that it is open.
  TimePoint heard_at = TimePoint::min();
  /// Until then its segments are sent first, so that its buffer can cover a move.
  TimePoint move_planned_until = TimePoint::min();

  double get_min_byte_rate() const { return thinned_share * byte_rate; }
  bool is_admitted(TimePoint now) const {
    return byte_rate > 0 && now < requested_at + kTuning.viewer_timeout;
  }
};

/// Sums over a ViewerTable.
struct ViewerTotals {
  std::size_t admitted_count = 0;
  double byte_rate = 0;
  /// The same with every base layer thinned that can be.
  double min_byte_rate = 0;
  /// The pages that are open but get nothing.
  std::size_t waiting_count = 0;
  /// Those of `waiting_count` that have just been refused.
  std::size_t refused_count = 0;
};

/// The gateway's clients, and what their base layers need.
class ViewerTable {
 public:
  /// Returns null if the table is full. The pointer is valid until the next call.
  Viewer* acquire_viewer(ViewerId id, TimePoint now);
  const Viewer* find_viewer(ViewerId id) const;
  Viewer* find_viewer(ViewerId id) {
    return const_cast<Viewer*>(std::as_const(*this).find_viewer(id));
  }
  /// Makes the viewers on `station` count for nothing until they are heard again.
  void deactivate_station(LinkAddress station);
  /// Leaves out the admitted viewers that began to play after `max_admitted_at`.
  ViewerTotals sum_viewers(TimePoint now, TimePoint max_admitted_at = TimePoint::max()) const;
  /// The pointers are valid until the next acquire_viewer().
  std::vector<const Viewer*> list_admitted_viewers(TimePoint now) const;

 private:
  boost::unordered_flat_map<ViewerId, Viewer> viewers_;
  TimePoint next_expiry_at_;
};

}  // namespace ridgecast::cell
