#include "cell/cell.hpp"

#include <cmath>
#include <utility>

#include "cell/thinning.hpp"
#include "content/playout_target.hpp"
#include "link/airtime.hpp"

namespace ridgecast::cell {

std::unique_ptr<Cell> Cell::create(Environment& environment, LinkLayer& link,
                                   LoadReportExchange& neighbors) {
  for (std::size_t index = 0; index < link.get_face_count(); ++index) {
    const LinkProperties& properties = link.get_properties(index);
    if (properties.is_access && !properties.is_point_to_point)
      return std::make_unique<Cell>(environment, link.get_face(index), neighbors);
  }
  return nullptr;
}

Cell::Cell(Environment& environment, Face& face, LoadReportExchange& neighbors)
    : environment_(environment), face_(face) {
  face.get_device().set_station_event_handler(std::bind_front(&Cell::on_station_event, this));
  neighbors.set_cell_report_exchange(std::bind_front(&Cell::create_report, this),
                                     std::bind_front(&Cell::on_report, this));
}

Cell::~Cell() {
  face_.get_device().set_station_event_handler([](const StationEvent&) {});
}

Admission Cell::admit_browser(const Client& client, double byte_rate, bool is_playing) {
  Viewer* viewer = acquire_viewer(client);
  if (viewer == nullptr) return Admission::refused;
  const TimePoint now = environment_.now();
  // A full pole that must lose a viewer takes one who is between two sessions, and freezes nobody.
  if (std::exchange(viewer->is_playing, is_playing) && !is_playing &&
      get_load().get_min_current() > kTuning.shedding_load)
    viewer->byte_rate = 0;
  // A viewer that has only had sound is a newcomer to the picture.
  const bool is_upgrade = viewer->byte_rate > 0 && byte_rate > 2 * viewer->byte_rate;
  const Standing standing = is_upgrade ? Standing::refused : get_standing(*viewer, is_playing);
  const double held_rate = viewer->is_admitted(now) ? viewer->get_min_byte_rate() : 0;
  if (standing != Standing::admitted || is_late()) {
    const TimePoint seniority =
        standing == Standing::admitted ? viewer->admitted_at : TimePoint::max();
    const double other_rate = viewers_.sum_viewers(now, seniority).min_byte_rate - held_rate;
    const bool is_new = standing == Standing::starting || standing == Standing::refused;
    double total_rate = other_rate + viewer->thinned_share * byte_rate;
    if (is_new) {
      const auto roaming_count = static_cast<double>(stations_.count_arrivals(now).playing_count);
      total_rate += file_byte_rate_ + roaming_count * kTuning.expected_byte_rate;
    }
    // The requests of a wave of arrivals take airtime that the load leaves out.
    if (standing == Standing::starting) {
      arrivals_until_ = now + kTuning.arrival_gap;
      starts_.record_event(now);
    }
    // After an outage, no pole may remember that a stalled viewer had been admitted.
    const bool is_newcomer = is_new && (!is_playing || is_upgrade);
    double reserve = compute_reserve(standing);
    if (is_newcomer)
      reserve = std::max({reserve, compute_refill_reserve(standing), compute_roaming_reserve()});
    double load = compute_load(total_rate) + reserve;
    // Goodput that was measured on enhancement layers is up to a sixth too high for base layers.
    // Refused viewers retry all the time, so they would also fill each peak of the measurement.
    if (is_newcomer && (has_low_slack() || (standing == Standing::refused && is_backlogged_)))
      load += compute_goodput_error(total_rate);
    // A lone viewer can harm nobody.
    if (compute_load(other_rate) > 1e-9 && !is_admissible(standing, load, is_late())) {
      if (standing != Standing::refused && standing != Standing::interrupted && viewer->station &&
          try_turn_away(*viewer->station, standing != Standing::starting, 0))
        return Admission::moved;
      if (!is_upgrade && viewer->station && try_move_refused_station(*viewer->station))
        return Admission::moved;
      if (!is_upgrade) viewer->byte_rate = 0;
      viewer->refused_at = now;
      return Admission::refused;
    }
  }
  if (standing != Standing::admitted) viewer->admitted_at = now;
  viewer->byte_rate = byte_rate;
  viewer->requested_at = now;
  if (viewer->station) stations_.record_admission(*viewer->station, now);
  return Admission::admitted;
}

Standing Cell::get_standing(const Viewer& viewer, bool is_playing) const {
  const TimePoint now = environment_.now();
  if (viewer.is_admitted(now)) return Standing::admitted;
  const bool was_admitted = viewer.byte_rate > 0 ||
                            (viewer.station && stations_.was_admitted_nearby(*viewer.station, now));
  if (viewer.byte_rate == 0 && now < viewer.refused_at + kTuning.viewer_timeout) {
    const bool has_played = was_admitted || viewer.admitted_at != TimePoint::min();
    return is_playing && has_played ? Standing::interrupted : Standing::refused;
  }
  // After all poles have restarted, none remembers an admission.
  const bool has_just_started = now < started_at_ + kTuning.report_timeout;
  return is_playing && (was_admitted || has_just_started) ? Standing::roaming : Standing::starting;
}

double Cell::compute_reserve(Standing standing) {
  const TimePoint now = environment_.now();
  const bool is_yielding = standing == Standing::refused && is_backlogged_ && now < arrivals_until_;
  // Only spare airtime refills the buffers that a long overload has drained.
  const bool is_drained =
      standing != Standing::refused && is_late() &&
      (now > late_since_ + kTuning.max_late_time ||
       starts_.get_count(now) < kTuning.burst_start_ratio * static_cast<double>(count_browsers()));
  return is_yielding || is_drained ? kTuning.load_margin : 0;
}

double Cell::compute_refill_reserve(Standing standing) {
  if (!has_low_slack()) return 0;
  if (standing == Standing::starting) {
    // A crowd that fits only if it is thinned leaves no airtime for a fast wave of starts.
    const CellLoad load = get_load();
    const double demand = std::clamp(forecast_demand(), load.get_min_potential(), load.potential);
    if (demand <= kTuning.overfull_load) return 0;
  }
  // `slack_` does not yet include the second segments of a wave of arrivals.
  const bool is_slack_stale =
      !is_backlogged_ ||
      (standing == Standing::refused && environment_.now() < arrivals_until_ + kSegmentDuration);
  // Playing phones will arrive from an overlapping neighbour, and a refusal would freeze them.
  if (is_slack_stale || balancer_.has_overlapping_neighbor()) return kTuning.max_refill_reserve;
  const Duration deficit =
      kTuning.reserve_start_slack - std::min(slack_, kTuning.reserve_start_slack);
  return kTuning.max_refill_reserve *
         std::min(to_seconds(deficit) / to_seconds(kTuning.reserve_ramp_time), 1.0);
}

double Cell::compute_roaming_reserve() {
  const double roam_count = stations_.count_recent_roams(environment_.now());
  if (roam_count == 0) return 0;
  // Only where pages wait does a new viewer take the airtime of each one that leaves. The potential
  // load also counts idle pages, which may never play.
  const double potential_load = get_load().get_min_potential();
  const double excess_load = std::min(potential_load, forecast_demand()) - kTuning.start_load;
  if (excess_load <= 0) return 0;
  // All phones count, so that the rate is known before the first ones play.
  const double playing_count = roam_count / potential_load;
  const double viewer_load = compute_load(kTuning.expected_byte_rate) - compute_load(0);
  return std::min({kTuning.roaming_reserve_factor * std::sqrt(playing_count) * viewer_load,
                   kTuning.max_roaming_reserve_ratio * excess_load,
                   kTuning.roaming_load - kTuning.start_load});
}

double Cell::forecast_demand() {
  const TimePoint now = environment_.now();
  const ViewerTotals totals = viewers_.sum_viewers(now);
  const double count = static_cast<double>(totals.refused_count) + starts_.get_count(now);
  return compute_load(totals.min_byte_rate + count * kTuning.expected_byte_rate);
}

void Cell::record_thinned_share(const Client& client, double share) {
  Viewer* viewer = viewers_.find_viewer(client.id);
  if (viewer == nullptr) return;
  // A new viewer's first segments can all be sent before the next periodic update.
  if (std::exchange(viewer->thinned_share, share) == 1 && share < 1) update_thinning();
}

bool Cell::should_thin(const Client& client) const {
  const Viewer* viewer = viewers_.find_viewer(client.id);
  return viewer != nullptr && viewer->admitted_at >= thinning_start_;
}

void Cell::update_thinning() {
  const TimePoint now = environment_.now();
  // In a wave of starts, whole base layers for the first viewers would make the last ones late.
  const double starting_count = std::min(
      starts_.get_count(now), static_cast<double>(viewers_.sum_viewers(now).waiting_count));
  thinning_start_ = find_thinning_start(viewers_, now, [&](double byte_rate) {
    return compute_load(byte_rate + starting_count * kTuning.expected_byte_rate);
  });
}

bool Cell::admit_node(double airtime) {
  // Nodes share broadcasts, so only refusing browsers frees much airtime for a hidden pole.
  const double load = get_load().get_min_current() - shared_load_;
  const double added_load = kTuning.node_airtime_factor * airtime;
  // No node is ever shed, and a late one's retries make the others late, so their share has a
  // margin.
  const double reserve =
      kTuning.max_refill_reserve * (kTuning.node_airtime_factor * node_airtime_ + added_load);
  return load == 0 || is_admissible(Standing::starting, load + added_load + reserve, is_late());
}

void Cell::set_late(bool is_late) {
  if (!this->is_late()) late_since_ = environment_.now();
  late_until_ = is_late ? environment_.now() + kTuning.viewer_timeout : TimePoint::min();
}

void Cell::record_slack(Duration slack) {
  slack_ = slack;
  min_slack_ = std::min(min_slack_, slack);
  if (slack < kTuning.min_slack) low_slack_until_ = environment_.now() + kSegmentDuration;
}

void Cell::record_page(const Client& client, bool is_waiting) {
  Viewer* viewer = acquire_viewer(client);
  if (viewer == nullptr) return;
  if (is_waiting && viewer->is_admitted(environment_.now()))
    viewer->requested_at = environment_.now();
  // hostapd's event can be lost.
  if (has_departed(client)) stations_.record_association(*viewer->station, environment_.now());
}

void Cell::record_stalled_page(const Client& client) {
  const Viewer* viewer = viewers_.find_viewer(client.id);
  const TimePoint now = environment_.now();
  if (now > std::exchange(last_stalled_page_at_, now) + kTuning.viewer_timeout)
    first_stalled_page_at_ = now;
  if (!is_resuming() || viewer == nullptr || !viewer->station ||
      get_load().potential <= kTuning.disassociation_load)
    return;
  // A phone that associated during the burst has probably been turned away by a fuller pole, whose
  // report has not listed it.
  if (!stations_.has_associated_since(*viewer->station, first_stalled_page_at_) ||
      stations_.find_previous_pole(*viewer->station))
    try_turn_away(*viewer->station, /*is_playing=*/false, /*min_load=*/0);
}

void Cell::offer_move(const Client& client) {
  Viewer* viewer = acquire_viewer(client);
  if (viewer == nullptr || !viewer->station) return;
  const TimePoint now = environment_.now();
  const Move move = choose_move(*viewer, *viewer->station);
  if (!move.candidates.empty()) {
    environment_.counters.increment("cell.move_requests");
    stations_.record_move_request(*viewer->station, now);
    face_.get_device().request_station_move(*viewer->station, move.candidates);
  }
  if (move.is_renewal) {
    environment_.counters.increment("cell.renewal_requests");
    if (const std::optional<AccessPointId> own_id = face_.get_device().get_access_point_id())
      face_.get_device().request_station_move(*viewer->station, std::vector{*own_id});
  }
  if (move.is_forced && stations_.try_record_disassociation(*viewer->station, now)) {
    forced_moves_.emplace_back(*viewer->station, now + kTuning.move_timeout);
    move_timer_.start_no_later_than(forced_moves_.front().second);
  }
}

void Cell::plan_move(const Client& client) {
  Viewer* viewer = acquire_viewer(client);
  const TimePoint now = environment_.now();
  if (viewer != nullptr && viewer->station && now >= viewer->move_planned_until &&
      choose_move(*viewer, *viewer->station).is_forced)
    viewer->move_planned_until = now + kTuning.viewer_timeout;
}

TimePoint Cell::adjust_deadline(const Client& client, TimePoint deadline) const {
  const Viewer* viewer = viewers_.find_viewer(client.id);
  const TimePoint now = environment_.now();
  return viewer != nullptr && now < viewer->move_planned_until ? now - kSegmentDuration : deadline;
}

Move Cell::choose_move(const Viewer& viewer, LinkAddress station) {
  const TimePoint now = environment_.now();
  const CellLoad load = get_load();
  const MoveSubject phone{.is_playing = viewer.is_admitted(now),
                          .previous_pole = stations_.find_previous_pole(station),
                          .is_move_planned = now < viewer.move_planned_until,
                          .airtime_ratio = links_.get_airtime_ratio(station),
                          .is_request_due = stations_.is_move_request_due(station, now),
                          .may_disassociate = may_disassociate(station, load)};
  return balancer_.choose_move(load, phone, environment_.random, now);
}

bool Cell::may_disassociate(LinkAddress station, CellLoad load) const {
  return load.get_min_current() > kTuning.start_load ||
         stations_.count_disassociations(station, environment_.now()) == 0;
}

void Cell::record_transfer(const Client& client, Duration elapsed, TransferState state) {
  const bool has_cochannel_neighbor =
      balancer_.has_neighbor_on_channel(face_.get_properties().channel_id);
  const bool is_slow = elapsed > (has_cochannel_neighbor ? 1 : 2) * kTuning.slow_transfer_time &&
                       to_seconds(elapsed) > kTuning.slow_transfer_factor * mean_transfer_seconds_;
  if (state == TransferState::complete) {
    mean_transfer_seconds_ = std::lerp(mean_transfer_seconds_, to_seconds(elapsed), 0.05);
    if (environment_.now() >= serving_until_) resumed_at_ = environment_.now();
    serving_until_ = environment_.now() + kTuning.viewer_timeout;
  }
  const Viewer* viewer = viewers_.find_viewer(client.id);
  if (!is_slow || viewer == nullptr || !viewer->station ||
      !try_move_starved_station(*viewer->station))
    return;
  if (state != TransferState::unanswered) {
    const TimePoint now = environment_.now();
    face_.get_estimator().record_starved_station(face_.get_pause().get_elapsed_time(now) >=
                                                 elapsed);
    starved_until_ = now + kTuning.viewer_timeout;
  }
}

bool Cell::try_move_starved_station(LinkAddress station) {
  const TimePoint now = environment_.now();
  if (!balancer_.has_neighbors() || stations_.has_departed(station) ||
      stations_.count_disassociations(station, now) > 1 ||
      !stations_.try_record_disassociation(station, now, /*may_repeat=*/true))
    return false;
  environment_.counters.increment("cell.slow_phones");
  disassociate_station(station);
  return true;
}

Duration Cell::take_lateness() {
  const Duration slack = std::exchange(min_slack_, Duration::max());
  return std::max(PlayoutTarget{}.get_deadline_margin() / 2 - slack,
                  needs_channel_pause() || (is_thinning() && count_browsers() > 0)
                      ? PauseController::kCheckInterval / 2
                      : 0s);
}

bool Cell::needs_channel_pause() const {
  // The pause lasts for as long as the starvation moves or refuses browsers.
  if (shared_load_ > kTuning.steering_load) return true;
  return environment_.now() < starved_until_ &&
         balancer_.has_neighbor_on_channel(face_.get_properties().channel_id);
}

void Cell::record_disassociation() {
  environment_.counters.increment("cell.disassociations");
  disassociations_.record_event(environment_.now());
}

void Cell::enforce_moves() {
  record_disassociation();
  disassociate_station(forced_moves_.front().first);
  forced_moves_.pop_front();
  if (!forced_moves_.empty()) move_timer_.start_at(forced_moves_.front().second);
}

bool Cell::try_turn_away(LinkAddress station, bool is_playing, double min_load) {
  // The phone would come back, and its reconnection would take airtime from a full radio.
  if (balancer_.is_isolated() && !is_resuming()) return false;
  const TimePoint now = environment_.now();
  if (balancer_.compute_excess(get_load(), {is_playing, stations_.find_previous_pole(station)},
                               min_load, now) <= 0 ||
      !stations_.try_record_disassociation(station, now))
    return false;
  record_disassociation();
  disassociate_station(station);
  return true;
}

bool Cell::try_move_refused_station(LinkAddress station) {
  const TimePoint now = environment_.now();
  if (!is_resuming() || stations_.has_departed(station) ||
      !balancer_.has_neighbor_with_capacity(now) ||
      !stations_.try_record_disassociation(station, now, /*may_repeat=*/true))
    return false;
  record_disassociation();
  disassociate_station(station);
  return true;
}

bool Cell::has_departed(const Client& client) {
  const Viewer* viewer = viewers_.find_viewer(client.id);
  return viewer != nullptr && viewer->station && stations_.has_departed(*viewer->station);
}

void Cell::record_page_silence(const Client& client, Duration silence) {
  const Viewer* viewer = viewers_.find_viewer(client.id);
  if (viewer == nullptr || !viewer->station) return;
  // One phone can use any number of IP addresses, so its sample has its radio's address as the key.
  if (const auto associated_at = stations_.find_association_time(*viewer->station))
    roam_times_.record_arrival(*viewer->station, *associated_at - (environment_.now() - silence));
}

CellLoad Cell::get_load() {
  const ViewerTotals totals = viewers_.sum_viewers(environment_.now());
  const StationLedger::Arrivals arrivals = stations_.count_arrivals(environment_.now());
  const auto add_viewers = [&](std::size_t count) {
    return compute_load(totals.byte_rate + static_cast<double>(count) * kTuning.expected_byte_rate);
  };
  return {add_viewers(arrivals.playing_count), add_viewers(totals.waiting_count + arrivals.count),
          compute_load(totals.byte_rate) - compute_load(totals.min_byte_rate)};
}

double Cell::forecast_load() {
  const double byte_rate =
      disassociations_.get_count(environment_.now()) * kTuning.expected_byte_rate;
  const CellLoad load = get_load();
  return std::min(load.potential, load.current + kTuning.max_forecast_growth) +
         compute_load(byte_rate) - compute_load(0);
}

std::size_t Cell::count_browsers() const {
  return viewers_.sum_viewers(environment_.now()).admitted_count;
}

Viewer* Cell::acquire_viewer(const Client& client) {
  const Viewer* known = viewers_.find_viewer(client.id);
  // An address can pass to another phone, so it is looked up again after a silence.
  const bool is_current =
      known != nullptr && environment_.now() < known->heard_at + kTuning.viewer_timeout;
  Viewer* viewer = viewers_.acquire_viewer(client.id, environment_.now());
  if (viewer == nullptr) return nullptr;
  if (!is_current) viewer->station = client.find_station();
  if (viewer->station) stations_.record_page(*viewer->station);
  return viewer;
}

bool Cell::is_resuming() const {
  // Transfers also stop when hidden poles leave no capacity for browsers, which is no outage.
  if (shared_load_ > kTuning.steering_load) return false;
  const TimePoint now = environment_.now();
  return now >= serving_until_ || now < resumed_at_ + kTuning.max_late_time;
}

double Cell::compute_load(double browser_byte_rate) {
  const double airtime =
      browser_byte_rate / kVideoBytesPerFrame * face_.get_channel().tcp_frame_seconds +
      kTuning.node_airtime_factor * node_airtime_ + shared_load_;
  return std::max(airtime, browser_byte_rate / environment_.cpu_limits.browser_byte_rate);
}

double Cell::compute_goodput_error(double browser_byte_rate) {
  const double frame_seconds =
      compute_tcp_seconds(face_.get_properties()) - face_.get_channel().tcp_frame_seconds;
  return browser_byte_rate / kVideoBytesPerFrame * std::max(frame_seconds, 0.0);
}

void Cell::on_station_event(const StationEvent& event) {
  if (event.is_associated) {
    const TimePoint now = environment_.now();
    const bool had_departed = stations_.has_departed(event.station);
    stations_.record_association(event.station, now);
    if (had_departed && !stations_.find_previous_pole(event.station)) balancer_.record_return();
    links_.clear_failures(event.station);
    // A playing phone has just spent its buffer on a retune, so it stays while thinning makes room.
    const bool is_playing = stations_.was_admitted_nearby(event.station, now);
    const CellLoad load = get_load();
    if (is_playing ? load.get_min_current() > kTuning.start_load
                   : may_disassociate(event.station, load))
      try_turn_away(event.station, is_playing, kTuning.shedding_load);
    return;
  }
  if (stations_.has_departed(event.station)) return;
  stations_.record_departure(event.station, environment_.now());
  viewers_.deactivate_station(event.station);
}

void Cell::on_report(ByteSpan bytes) {
  const std::optional<CellReport> report = decode_cell_report(bytes);
  if (!report) return environment_.counters.increment("drop.malformed_cell_report");
  roam_times_.record_report(*report);
  const std::vector<LinkAddress> departures = stations_.record_report(*report, environment_.now());
  for (const LinkAddress station : departures) disassociate_station(station);
  environment_.counters.increment("cell.departures", departures.size());
  balancer_.set_own_channel(face_.get_properties().channel_id);
  balancer_.record_report(*report, departures.size(), environment_.now());
  face_.get_estimator().set_cochannel_neighbor(
      balancer_.has_neighbor_on_channel(face_.get_properties().channel_id));
}

Bytes Cell::create_report() {
  const std::optional<AccessPointId> access_point = face_.get_device().get_access_point_id();
  if (!access_point) return {};
  const TimePoint now = environment_.now();
  shared_load_ = balancer_.compute_shared_load(access_point->channel_id,
                                               face_.get_estimator().get_starvation(), now);
  // The page of a phone on a failing link cannot connect, so record_transfer() never sees it. A
  // node has broadcasts to fall back on.
  for (const LinkAddress station :
       links_.record_statistics(face_.get_device().get_statistics().stations)) {
    if (stations_.may_have_page(station)) try_move_starved_station(station);
  }
  const CellReport report{*access_point, get_load(), stations_.take_report_entries(now),
                          shared_load_, roam_times_.take_report_entries()};
  const bool is_useful = !report.stations.empty() || !report.roam_gaps.empty() ||
                         balancer_.is_load_needed(report.load, now);
  return is_useful ? encode_cell_report(report) : Bytes();
}

void Cell::disassociate_station(LinkAddress station) {
  on_station_event({station, /*is_associated=*/false});
  face_.get_device().disassociate_station(station);
}

}  // namespace ridgecast::cell
