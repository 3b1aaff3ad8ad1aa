#pragma once

#include <deque>

#include "cell/cell_balancer.hpp"
#include "cell/roam_time_estimator.hpp"
#include "cell/station_ledger.hpp"
#include "cell/station_links.hpp"
#include "cell/viewer_table.hpp"
#include "link/link_layer.hpp"
#include "routing/router.hpp"

namespace ridgecast::cell {

/// A client of the gateway that is on the access radio.
struct Client {
  ViewerId id{};
  /// Returns the phone's address on the radio, if it is known. It may be slow.
  std::function<std::optional<LinkAddress>()> find_station;
};

enum class Admission : std::uint8_t {
  admitted,
  /// The phone has been sent to an emptier pole.
  moved,
  refused,
};

enum class TransferState : std::uint8_t {
  /// The phone has been silent since the transfer began, so it may have left.
  unanswered,
  incomplete,
  complete,
};

/// A pole's access radio as its viewers share it. It admits nodes and browsers by one load, and
/// moves browsers to emptier poles.
class Cell {
 public:
  /// Returns null if `link` has no access radio.
  static std::unique_ptr<Cell> create(Environment& environment, LinkLayer& link,
                                      LoadReportExchange& neighbors);
  Cell(Environment& environment, Face& face, LoadReportExchange& neighbors);
  ~Cell();

  /// Decides on one segment request for `byte_rate`. `is_playing` is the client's own claim.
  Admission admit_browser(const Client& client, double byte_rate, bool is_playing);
  /// Records the ThinnedCost::airtime_share of the segment that `client` is about to get.
  void record_thinned_share(const Client& client, double share);
  /// Returns true if the load requires that `client` get thinned base layers.
  bool should_thin(const Client& client) const;
  /// Returns true if the load requires that of any viewer. Enhancement layers must then pause.
  bool is_thinning() const { return thinning_start_ != TimePoint::max(); }
  /// Chooses the viewers for should_thin() from the current load.
  void update_thinning();
  /// Decides on a node that starts a stream, which would add `airtime` to that of
  /// set_node_airtime().
  bool admit_node(double airtime);
  /// Sets the share of the channel that the base layers of all nodes nominally take.
  void set_node_airtime(double airtime) { node_airtime_ = airtime; }
  /// Sets the bytes a second that arriving phones download. A new session leaves room for them.
  void set_file_byte_rate(double byte_rate) { file_byte_rate_ = byte_rate; }
  /// Reports whether browsers' segments have no break between bursts. Refused viewers then leave a
  /// margin while new ones arrive.
  void set_backlogged(bool is_backlogged) { is_backlogged_ = is_backlogged; }
  /// Reports whether browsers' base layers are about to miss their deadlines.
  void set_late(bool is_late);
  /// Reports how much later browsers' waiting base layers could be sent and meet their deadlines.
  void record_slack(Duration slack);

  /// Counts `client` as an open page, and keeps its admission if `is_waiting` for a segment.
  void record_page(const Client& client, bool is_waiting);
  /// Reports that the page of `client` has connected after a stall, when a move costs it no buffer.
  /// Once it plays on a full pole, its buffer would stay too short for offer_move().
  void record_stalled_page(const Client& client);
  /// Tells the balancer that `client` could afford a change of pole now.
  void offer_move(const Client& client);
  /// The same for a `client` whose buffer is too short, as all are on an overloaded pole. If the
  /// balancer selects it, its segments are sent first and its next offer_move() is forced.
  void plan_move(const Client& client);
  /// Returns the `deadline` of a segment for `client`, or an overdue one if its move is planned.
  TimePoint adjust_deadline(const Client& client, TimePoint deadline) const;
  /// Reports for how long a segment has been in transit to `client`. A phone that is far slower
  /// than the others hears a hidden pole or has a weak signal, so it is sent to another pole.
  void record_transfer(const Client& client, Duration elapsed, TransferState state);
  /// Returns the lateness for which the radio must pause enhancement layers, or 0. That is by how
  /// much browsers' slack has fallen short since the previous call, or a neighbour's interference.
  Duration take_lateness();
  bool has_departed(const Client& client);
  /// Reports that the page of `client` had heard no pole for `silence` when it connected.
  void record_page_silence(const Client& client, Duration silence);
  /// Returns the buffer that a change of pole takes in this area.
  Duration get_roam_time() const { return roam_times_.get_roam_time(); }

  Face& get_face() { return face_; }
  CellLoad get_load();
  /// Returns the current load plus that of some idle pages, and of the phones which this pole has
  /// disassociated lately. They avoid it only for a while, and then return together.
  double forecast_load();
  std::size_t count_browsers() const;
  /// Returns the bytes a second of the admitted browsers' thinned base layers, as admission counts
  /// them.
  double sum_browser_byte_rates() const {
    return viewers_.sum_viewers(environment_.now()).min_byte_rate;
  }

 private:
  Viewer* acquire_viewer(const Client& client);
  Standing get_standing(const Viewer& viewer, bool is_playing) const;
  /// Returns the load that a viewer of `standing` must leave spare.
  double compute_reserve(Standing standing);
  /// Returns the load that a new viewer must leave spare for the admitted viewers' buffers to
  /// refill.
  double compute_refill_reserve(Standing standing);
  /// Returns the load that a new viewer must leave spare for playing viewers who will roam in.
  double compute_roaming_reserve();
  /// Returns the load of the admitted and the refused viewers, and of those who are about to start
  /// if starts continue at their recent rate.
  double forecast_demand();
  Move choose_move(const Viewer& viewer, LinkAddress station);
  /// Returns false for a `station` that this pole has disassociated lately, unless `load` exceeds
  /// the capacity even with thinning.
  bool may_disassociate(LinkAddress station, CellLoad load) const;
  /// Disassociates `station`, which gets almost nothing here, unless it has no other pole.
  bool try_move_starved_station(LinkAddress station);
  /// Returns the load of the radio or of the CPU, whichever is higher.
  double compute_load(double browser_byte_rate);
  /// Returns how much higher that load is at TCP's usual goodput, or 0 if it is lower.
  double compute_goodput_error(double browser_byte_rate);
  /// Returns true if a phone has just starved beside a neighbour on the same channel, or while such
  /// neighbours add more than `steering_load`. All these poles must then pause enhancement layers.
  bool needs_channel_pause() const;
  bool has_low_slack() const { return environment_.now() < low_slack_until_; }
  bool is_late() const {
    return environment_.now() < late_until_ || environment_.cpu_limits.is_late;
  }
  /// Returns true once all transfers have stopped, and during the burst of arrivals that follows.
  /// In a lasting overload, further moves would only spread it (journal/control-budget.md).
  bool is_resuming() const;
  void on_station_event(const StationEvent& event);
  void on_report(ByteSpan bytes);
  Bytes create_report();
  /// Disassociates `station` unless it has no other pole, or this one is no fuller than `min_load`
  /// or than its neighbours.
  bool try_turn_away(LinkAddress station, bool is_playing, double min_load);
  /// Disassociates `station` instead of a refusal if any neighbour has capacity. It may do so a
  /// second time, because the phone's other poles may have been full only during a burst.
  bool try_move_refused_station(LinkAddress station);
  void disassociate_station(LinkAddress station);
  void record_disassociation();
  void enforce_moves();

  Environment& environment_;
  Face& face_;
  ViewerTable viewers_;
  StationLedger stations_;
  StationLinks links_;
  CellBalancer balancer_;
  RoamTimeEstimator roam_times_;
  TimePoint started_at_ = environment_.now();
  double node_airtime_ = 0;
  /// What hidden poles on this channel add to the load.
  double shared_load_ = 0;
  double file_byte_rate_ = 0;
  bool is_backlogged_ = false;
  /// `viewer_timeout` after the latest complete transfer, if there has been one.
  TimePoint serving_until_ = TimePoint::max();
  /// When this pole started, or a transfer last completed after `serving_until_`.
  TimePoint resumed_at_ = started_at_;
  /// The start and the end of the latest burst of record_stalled_page() calls.
  TimePoint first_stalled_page_at_;
  TimePoint last_stalled_page_at_ = TimePoint::min();
  double mean_transfer_seconds_ = 0;
  TimePoint arrivals_until_ = TimePoint::min();
  DecayingCount starts_{kTuning.viewer_timeout};
  DecayingCount disassociations_{kTuning.memory_time};
  TimePoint starved_until_ = TimePoint::min();
  /// See find_thinning_start().
  TimePoint thinning_start_ = TimePoint::max();
  Duration slack_ = Duration::max();
  /// The least slack since take_lateness() was last called.
  Duration min_slack_ = Duration::max();
  TimePoint low_slack_until_ = TimePoint::min();
  TimePoint late_since_;
  TimePoint late_until_ = TimePoint::min();
  /// The stations that must leave, each with the end of its time to obey.
  std::deque<std::pair<LinkAddress, TimePoint>> forced_moves_;
  Timer move_timer_{environment_.scheduler, [this] { enforce_moves(); }};
};

}  // namespace ridgecast::cell
