#pragma once

#include <map>

#include "base/random.hpp"
#include "cell/cell_report.hpp"

namespace ridgecast::cell {

/// What to do with one phone. By default, nothing.
struct Move {
  /// The access points to name in an 802.11v request.
  std::vector<AccessPointId> candidates;
  /// Disassociate the phone if it ignores the request.
  bool is_forced = false;
  /// Send a request that names this pole, so that the phone does not return to its previous one.
  bool is_renewal = false;
};

/// What a pole knows of a phone that it might move.
struct MoveSubject {
  /// A playing phone follows the current load. Any other moves at no cost, so it follows the
  /// potential one.
  bool is_playing = false;
  /// Where it has been before, and will probably go if it is disassociated.
  std::optional<LinkAddress> previous_pole;
  /// It has already been selected for a forced move, which therefore needs only an excess.
  bool is_move_planned = false;
  /// See StationLinks::get_airtime_ratio().
  double airtime_ratio = 1;
  /// False during the backoff after an ignored request. Only a forced move then names candidates.
  bool is_request_due = true;
  bool may_disassociate = true;
};

/// Spreads a crowd by diffusion: each phone that can afford a move is sent towards emptier
/// neighbours with a probability that is proportional to the difference in load. Those neighbours
/// pass phones on in turn, so the crowd spreads over several rings of poles before any is full.
class CellBalancer {
 public:
  /// `departure_count` phones have moved from this pole to the sender since its previous report.
  void record_report(const CellReport& report, std::size_t departure_count, TimePoint now);
  /// A move to a neighbour on the pole's own channel frees no airtime.
  void set_own_channel(std::uint16_t channel_id) { own_channel_id_ = channel_id; }
  /// Counts a phone that has associated again with no report of it from another pole.
  void record_return() { ++return_count_; }
  /// Returns true if this pole, at `load`, or one of its neighbours is about to move phones.
  bool is_load_needed(CellLoad load, TimePoint now) const;
  /// Returns true if another pole with an access radio has been heard lately.
  bool has_neighbors() const { return !neighbors_.empty(); }
  /// Returns true if one of those poles uses `channel_id`.
  bool has_neighbor_on_channel(std::uint16_t channel_id) const;
  /// Returns true if a neighbour to which phones have moved would admit one more viewer.
  bool has_neighbor_with_capacity(TimePoint now) const;
  /// Returns true if a phone has ever moved to a neighbour.
  bool has_overlapping_neighbor() const;
  /// Returns true if phones have returned, and none has ever moved to a neighbour.
  bool is_isolated() const { return return_count_ > 0 && !has_overlapping_neighbor(); }
  Move choose_move(CellLoad load, MoveSubject phone, Random& random, TimePoint now) const;
  /// Returns by how much this pole is fuller than both `min_load` and the pole that a disassociated
  /// phone can be expected to take. It is not positive if there is no such pole, or if that pole is
  /// full. A `min_load` of 0 is for a phone that is refused here, which may try a full pole too.
  double compute_excess(CellLoad load, MoveSubject phone, double min_load, TimePoint now) const;
  /// Returns the load that the neighbours on `channel_id` add to this pole's. A pole knows no
  /// distances, so they count only as far as `starvation`, from 0 to 1, shows that they interfere.
  double compute_shared_load(std::uint16_t channel_id, double starvation, TimePoint now) const;

 private:
  Move choose_departure(CellLoad load, MoveSubject phone, Random& random, TimePoint now) const;

  struct NeighborCell {
    AccessPointId access_point;
    CellLoad load;
    TimePoint expiry;
    /// Grows with the phones that have moved there. A pole knows no positions, so this is its only
    /// evidence of whose coverage overlaps its own.
    double overlap = 0;
    /// The share of the time that its base layers would take if every open page played. The current
    /// share falls when it sheds viewers, so two poles would admit and shed in turn.
    double busy_ratio = 0;
    /// This pole, or another busy neighbour that some of its phones hear, has the same channel.
    bool is_exposed = false;
  };

  std::map<LinkAddress, NeighborCell> neighbors_;
  std::optional<std::uint16_t> own_channel_id_;
  /// The record_return() calls since the latest departure or new neighbour.
  std::size_t return_count_ = 0;
};

}  // namespace ridgecast::cell
