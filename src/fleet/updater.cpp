#include "fleet/updater.hpp"

#include <fmt/format.h>

#include "link/link_layer.hpp"

namespace ridgecast::fleet {
namespace {

using Outcome = Attempt::Outcome;

constexpr Duration kUpdateInterval = 250ms;
/// A pole passes an order on for at least this long before it restarts.
constexpr Duration kRestartDelay = 3s;
/// A confirmed release that has run for this long has started successfully.
constexpr Duration kStableUptime = 10s;
/// For this long after new radio settings, the radios may still be on their previous channels.
constexpr Duration kRadioChangeDelay = 15s;
/// A 10-minute radar check, with the restarts of the interface and of hostapd.
constexpr std::chrono::seconds kLongRadarCheckDuration = 12min;
/// After rejoining, a release must run for this fraction of the rejoin timeout. A pole waits no
/// longer than that to pass an order on, so its attempt overlaps those of its neighbours.
constexpr int kProbationDivisor = 4;
/// A pole that is no better connected after its rollback tries again after this many timeouts.
constexpr int kRetryTimeoutCount = 5;
/// A confirmed release whose event loop stops for this long is ended.
constexpr std::chrono::seconds kHangTimeout = 5min;
constexpr Duration kExchangeCheckInterval = 10s;
/// Each neighbour sends over 110 advertisements in this time.
constexpr Duration kExchangeTimeout = 30min;

std::string describe_failure(const Attempt& attempt) {
  if (!attempt.lost_service.empty()) return attempt.lost_service;
  if (attempt.outcome == Outcome::not_started || attempt.outcome == Outcome::passed)
    return "the release crashed, hung or lost power at each start";
  return fmt::format("the pole did not rejoin the mesh within {} s",
                     attempt.rejoin_timeout.count());
}

Duration get_radio_change_delay(Duration rejoin_timeout) {
  return std::min(kRadioChangeDelay, rejoin_timeout / 2);
}

}  // namespace

Updater::Updater(Node& node, Distributor& distributor, ReleaseHost& host,
                 std::function<Services()> probe_services)
    : node_(node),
      scheduler_(node.get_environment().scheduler),
      store_(distributor.get_store()),
      advertiser_(distributor.get_advertiser()),
      host_(host),
      probe_services_(std::move(probe_services)),
      stager_(scheduler_, distributor.get_store(), host),
      running_(host.get_running_release()),
      state_(host.load_boot_state()),
      started_at_(scheduler_.now()),
      connected_at_(started_at_),
      isolated_at_(started_at_),
      next_exchange_check_at_(started_at_),
      timer_(scheduler_, [this] { update_state(); }) {
  timer_.start_after(0s);
}

telemetry::ReleaseReport Updater::get_report() {
  using enum telemetry::ReleaseState;
  const Order& order = store_.get_order();
  const Release& newest = order.newest;
  telemetry::ReleaseReport report{.running_release = get_release_number(running_),
                                  .order_sequence = order.sequence};
  report.download_percent = stager_.get_download_percent(newest);
  const Outcome outcome = get_outcome(newest);
  if (!save_error_.empty()) {
    report.state = refused;
    report.error = save_error_;
  } else if (state_.attempt.outcome == Outcome::pending || !timer_.is_running() || is_retuning() ||
             plan_attempt()) {
    report.state = switching;
  } else if (has_conflict(newest)) {
    report.state = refused;
    report.error =
        "conflict: it keeps a release that was activated across a partition; send the changes of "
        "both sides with --resolve-conflict";
  } else if (running_ == newest.get_id() && !is_running_rejected_release()) {
    report.state = current;
    if (is_off_planned_channel(probe_services_()))
      report.error = "it has found the mesh on another backbone channel than the planned one";
  } else if (outcome == Outcome::passed && state_.attempt.is_trial) {
    report.state = trial_passed;
  } else if (outcome != Outcome::none || running_ == newest.get_id()) {
    report.state = rolled_back;
    report.error = describe_failure(state_.attempt);
  } else if (host_.is_staged(newest.get_id())) {
    report.state = staged;
    if (running_ != order.active.get_id())
      report.error = "it does not run the active release; the next switch replaces its release";
  } else {
    report.error = stager_.get_error(newest);
    report.state = report.error.empty() ? downloading : refused;
  }
  if (host_.has_fallback_store()) {
    report.error =
        fmt::format("no custody until a working release reads the format of store.db{}{}",
                    report.error.empty() ? "" : "; ", report.error);
  }
  report.error.resize(std::min(report.error.size(), telemetry::kMaxReportedErrorSize));
  return report;
}

void Updater::update_state() {
  timer_.start_after(kUpdateInterval);
  if (state_.attempt.outcome == Outcome::pending) return judge_attempt();
  record_successful_start();
  const bool may_retry = state_.attempt.outcome > Outcome::passed ||
                         (state_.rejected != kInstalledRelease && state_.rejected != running_);
  if ((may_retry || is_last_resort()) && has_rejoined()) connected_at_ = scheduler_.now();
  if (should_end_last_resort()) return end_last_resort();
  // If its neighbours are off, the release that did not rejoin may still serve the pole's video.
  if (host_.has_fallback_store() && state_.attempt.outcome == Outcome::not_rejoined &&
      scheduler_.now() >= connected_at_ + state_.attempt.rejoin_timeout)
    return restart_with_state({state_.confirmed, 0, state_.attempt});
  if (check_release_exchange()) return restore_release_exchange();

  const Order& order = store_.get_order();
  for (const Release& release : {order.active, order.newest}) {
    stager_.try_stage_release(
        release, {running_, state_.confirmed, order.active.get_id(), order.newest.get_id()});
  }
  if (!is_retuning()) start_planned_attempt();
}

void Updater::record_successful_start() {
  BootState state = state_;
  Attempt& attempt = state.attempt;
  if (host_.has_fallback_store()) {
    if (attempt.outcome == Outcome::passed) attempt.outcome = Outcome::not_started;
  } else if (attempt.outcome != Outcome::none && running_ != attempt.release) {
    attempt.has_rolled_back = true;
  }
  if (scheduler_.now() >= started_at_ + kStableUptime) {
    state.start_count = 0;
    if (attempt.outcome == Outcome::not_started && running_ == attempt.release &&
        running_ == state.confirmed) {
      attempt.outcome = Outcome::passed;
      attempt.lost_service.clear();
    }
  }
  if (state.start_count == state_.start_count && attempt.outcome == state_.attempt.outcome &&
      attempt.has_rolled_back == state_.attempt.has_rolled_back)
    return;
  if (save_state(state) && state.start_count == 0) host_.set_watchdog(0s);
}

bool Updater::is_last_resort() const {
  return running_ == state_.attempt.release && running_ != state_.confirmed;
}

bool Updater::is_running_rejected_release() const {
  return is_last_resort() && state_.attempt.outcome > Outcome::passed;
}

bool Updater::should_end_last_resort() const {
  if (!is_last_resort()) return false;
  const TimePoint start = is_running_rejected_release() ? started_at_ : connected_at_;
  return state_.attempt.has_rolled_back ||
         scheduler_.now() >= start + state_.attempt.rejoin_timeout;
}

void Updater::end_last_resort() {
  const bool is_cut_off = is_running_rejected_release() && connected_at_ == started_at_ &&
                          !state_.attempt.has_rolled_back;
  restart_with_state({state_.confirmed, is_cut_off ? kFallbackStartCount : 0, state_.attempt});
}

bool Updater::check_release_exchange() {
  const TimePoint now = scheduler_.now();
  if (running_ == kInstalledRelease || running_ != state_.confirmed ||
      now < next_exchange_check_at_)
    return false;
  next_exchange_check_at_ = now + kExchangeCheckInterval;
  host_.set_watchdog(kHangTimeout);
  if (std::ranges::none_of(node_.get_router().list_routes(), &RouteInfo::is_pole))
    isolated_at_ = now;
  return now >= std::max(isolated_at_, advertiser_.get_heard_time().value_or(started_at_)) +
                    kExchangeTimeout;
}

void Updater::restore_release_exchange() {
  if (advertiser_.get_heard_time())
    return restart_with_state({state_.confirmed, 0, state_.attempt});
  restart_with_state(
      {state_.confirmed,
       kInstalledStartCount,
       {.outcome = Outcome::not_started,
        .release = running_,
        .order_sequence = std::max(state_.attempt.order_sequence, store_.get_order().sequence),
        .route_count = 1,
        .rejoin_timeout = state_.attempt.rejoin_timeout,
        .lost_service = "the release stopped exchanging releases"}});
}

bool Updater::has_conflict(const Release& release) const {
  return running_ == state_.confirmed && running_ != state_.kept_trial &&
         !store_.get_order().can_replace(release, running_);
}

bool Updater::is_retuning() {
  const Duration uptime = scheduler_.now() - started_at_;
  const Duration timeout = state_.attempt.rejoin_timeout;
  return uptime < timeout && (uptime < get_radio_change_delay(timeout) || !has_rejoined()) &&
         probe_services_().has_changed_radio_settings;
}

void Updater::start_planned_attempt() {
  const TimePoint now = scheduler_.now();
  const std::optional<Attempt> attempt = plan_attempt();
  // The first plan stands, because it counts the routes before other poles restart.
  if (!attempt || !planned_attempt_ || planned_attempt_->release != attempt->release ||
      planned_attempt_->order_sequence != attempt->order_sequence ||
      planned_attempt_->is_trial != attempt->is_trial) {
    planned_attempt_ = attempt;
    planned_at_ = now;
    next_hops_.clear();
  }
  if (!attempt) return;
  const Services services = probe_services_();
  const bool is_restoration = attempt->release == state_.confirmed;
  if (!is_restoration && !propagate_order() &&
      now < planned_at_ + attempt->rejoin_timeout / kProbationDivisor)
    return;
  // A restoration waits until the power has stopped failing.
  if (now < planned_at_ + (is_restoration ? kStableUptime : kRestartDelay)) return;
  planned_attempt_->services = store_.get_order().may_change_services || is_restoration
                                   ? Services{.radio_digest = services.radio_digest}
                                   : services;
  const bool keeps_confirmed =
      is_restoration || is_running_rejected_release() || attempt->release == running_;
  restart_with_state({keeps_confirmed ? state_.confirmed : running_, 0, *planned_attempt_});
}

bool Updater::propagate_order() {
  advertiser_.advertise_before_restart();
  for (const RouteInfo& route : node_.get_router().list_routes()) {
    if (route.is_pole) next_hops_.insert(route.next_hop);
  }
  return std::ranges::all_of(next_hops_, std::bind_front(&Advertiser::has_order, &advertiser_));
}

void Updater::judge_attempt() {
  const Attempt& attempt = state_.attempt;
  if (running_ != attempt.release) return end_attempt(Outcome::not_started);
  const TimePoint now = scheduler_.now();
  const Duration timeout = attempt.rejoin_timeout;
  const Services services = probe_services_();
  const Duration radio_delay = services.radio_digest == attempt.services.radio_digest
                                   ? Duration()
                                   : get_radio_change_delay(timeout);
  // A trial pole that finds no peer on a new channel returns to the old one, which proves nothing.
  const bool is_off_channel =
      attempt.is_trial && radio_delay > 0s && is_off_planned_channel(services);
  if (!rejoined_at_ && now >= started_at_ + radio_delay && !is_off_channel && has_rejoined())
    rejoined_at_ = now;
  const bool is_overdue = now >= started_at_ + timeout;
  if (!rejoined_at_) {
    if (is_overdue)
      end_attempt(Outcome::not_rejoined,
                  is_off_channel ? "the pole found no peer on the new backbone channel" : "");
  } else if (now >= *rejoined_at_ + timeout / kProbationDivisor) {
    std::string lost_service = describe_lost_service(attempt.services, services);
    const bool has_missed_service_change =
        get_release_number(state_.confirmed) < store_.get_order().service_change_release;
    if (lost_service.empty() || has_missed_service_change) return end_attempt(Outcome::passed);
    const TimePoint deadline = started_at_ + timeout + get_radar_allowance(services);
    if (now >= deadline) return end_attempt(Outcome::not_rejoined, std::move(lost_service));
    // The launcher's watchdog would end the process during a long radar check.
    if (is_overdue) host_.set_watchdog(attempt.rejoin_timeout);
  }
}

void Updater::end_attempt(Outcome outcome, std::string lost_service) {
  BootState state{.confirmed = state_.confirmed, .attempt = state_.attempt};
  state.attempt.outcome = outcome;
  state.attempt.lost_service = std::move(lost_service);
  if (outcome == Outcome::passed && !state.attempt.is_trial) state.confirmed = running_;
  // If the disk goes on failing, the watchdog ends the attempt.
  if (outcome != Outcome::not_started && state.confirmed != running_)
    return restart_with_state(state);
  if (save_state(state)) host_.set_watchdog(0s);
}

std::optional<Attempt> Updater::plan_attempt() {
  const Order& order = store_.get_order();
  const Attempt& last_attempt = state_.attempt;
  // Power losses look like crashes, so a confirmed release that the launcher has given up on gets
  // one more attempt.
  if (running_ != state_.confirmed && !is_last_resort() && host_.is_staged(state_.confirmed) &&
      (last_attempt.release != state_.confirmed || last_attempt.outcome != Outcome::not_started)) {
    return Attempt{.outcome = Outcome::pending,
                   .release = state_.confirmed,
                   .order_sequence = std::max(last_attempt.order_sequence, order.sequence),
                   .route_count = 1,
                   .rejoin_timeout = last_attempt.rejoin_timeout};
  }
  const bool is_trial =
      std::ranges::count(order.trial_poles, node_.get_config().identity->get_id());
  const Release& release = is_trial ? order.newest : order.active;
  if ((release.get_id() == running_ && (is_trial || running_ == state_.confirmed)) ||
      !host_.is_staged(release.get_id()) || has_conflict(release))
    return std::nullopt;
  // After a partition, the winning order may have a lower release number. Only an order to run it
  // now counts, and the sequence protects a pole that has lost its store from a replayed order.
  if (release.number < get_release_number(running_) &&
      (release != order.newest || order.sequence < last_attempt.order_sequence))
    return std::nullopt;
  const bool is_retry_due =
      scheduler_.now() >= connected_at_ + kRetryTimeoutCount * order.rejoin_timeout;
  const Outcome outcome = get_outcome(release);
  if (is_trial ? outcome != Outcome::none : outcome > Outcome::passed && !is_retry_due)
    return std::nullopt;
  // In a new link protocol, trial poles reach only each other, and no pole reaches a publisher.
  const std::size_t route_count =
      is_trial ? 0
               : std::ranges::count_if(node_.get_router().list_routes(), &RouteInfo::is_pole) / 2;
  return Attempt{Outcome::pending,
                 release.get_id(),
                 order.sequence,
                 is_trial,
                 std::max<std::size_t>(route_count, 1),
                 order.rejoin_timeout};
}

Outcome Updater::get_outcome(const Release& release) const {
  const Attempt& attempt = state_.attempt;
  const Order& order = store_.get_order();
  // An order that only stages a later release does not ask for another attempt at this one.
  const bool is_renewed =
      attempt.order_sequence != order.sequence && (attempt.is_trial || release == order.newest);
  if (attempt.release == release.get_id()) return is_renewed ? Outcome::none : attempt.outcome;
  const bool is_rejected = release.get_id() == state_.rejected && release != order.newest;
  return is_rejected ? Outcome::not_rejoined : Outcome::none;
}

bool Updater::has_rejoined() {
  return node_.get_directory().is_ready() &&
         node_.get_router().list_routes().size() >= state_.attempt.route_count;
}

Duration Updater::get_radar_allowance(const Services& services) const {
  Services after_check = services;
  after_check.has_access_interface |= services.has_long_radar_check;
  const bool is_sufficient = describe_lost_service(state_.attempt.services, after_check).empty();
  return is_sufficient ? kLongRadarCheckDuration : 0s;
}

bool Updater::is_off_planned_channel(const Services& services) {
  const std::vector<Services::Channel>& planned = services.backbone_channels;
  LinkLayer& link = node_.get_link_layer();
  for (std::size_t face = 0; face < link.get_face_count() && !planned.empty(); ++face) {
    const LinkProperties& properties = link.get_properties(face);
    const auto is_in_use = [&](Services::Channel channel) {
      return channel.frequency_mhz == properties.channel_id &&
             (properties.channel_width_mhz == 0 ||
              channel.width_mhz == properties.channel_width_mhz);
    };
    if (properties.is_backbone && properties.channel_id != 0 &&
        std::ranges::none_of(planned, is_in_use))
      return true;
  }
  return false;
}

void Updater::restart_with_state(const BootState& state) {
  if (!save_state(state)) return;
  timer_.cancel();
  host_.request_restart();
}

bool Updater::save_state(BootState state) {
  const Attempt& previous = state_.attempt;
  const bool replaces_failure = previous.outcome > Outcome::passed && !previous.is_trial &&
                                previous.release != state.attempt.release;
  state.rejected = replaces_failure ? previous.release : state_.rejected;
  const bool confirms_trial = previous.is_trial && is_last_resort() && state.confirmed == running_;
  state.kept_trial = confirms_trial ? running_ : state_.kept_trial;
  const Result<> result = host_.save_boot_state(state);
  save_error_ = result ? "" : result.error().message;
  if (result) state_ = state;
  return result.has_value();
}

}  // namespace ridgecast::fleet
