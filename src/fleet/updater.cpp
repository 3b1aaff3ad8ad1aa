#include "fleet/updater.hpp"

#include <fmt/format.h>

namespace ridgecast::fleet {
namespace {

using Outcome = Attempt::Outcome;

constexpr Duration kUpdateInterval = 250ms;
/// A pole passes an order on for this long before it restarts.
constexpr Duration kRestartDelay = 3s;
/// A confirmed release that has run for this long has started successfully.
constexpr Duration kStableUptime = 10s;
/// After rejoining, a release must run for this fraction of the rejoin timeout.
constexpr int kProbationDivisor = 4;
/// A pole that is no better connected after its rollback tries again after this many timeouts.
constexpr int kRetryTimeoutCount = 5;

}  // namespace

Updater::Updater(Node& node, FileStore& store, ReleaseHost& host)
    : node_(node),
      scheduler_(node.get_environment().scheduler),
      store_(store),
      host_(host),
      stager_(scheduler_, store, host),
      running_(host.get_running_release()),
      state_(host.load_boot_state()),
      started_at_(scheduler_.now()),
      connected_at_(started_at_),
      timer_(scheduler_, [this] { update_state(); }) {
  timer_.start_after(0s);
}

telemetry::ReleaseReport Updater::get_report() {
  using enum telemetry::ReleaseState;
  const Release& newest = store_.get_order().newest;
  telemetry::ReleaseReport report{.running_release = get_release_number(running_),
                                  .order_sequence = store_.get_order().sequence};
  report.download_percent = stager_.get_download_percent(newest);
  const Outcome outcome = get_outcome(newest);
  if (!save_error_.empty()) {
    report.state = refused;
    report.error = save_error_;
  } else if (state_.attempt.outcome == Outcome::pending || !timer_.is_running() || plan_attempt()) {
    report.state = switching;
  } else if (running_ == newest.get_id()) {
    report.state = current;
  } else if (outcome == Outcome::passed && state_.attempt.is_trial) {
    report.state = trial_passed;
  } else if (outcome != Outcome::none) {
    report.state = rolled_back;
    report.error = outcome != Outcome::not_rejoined
                       ? "the release crashed, hung or lost power at each start"
                       : fmt::format("the pole did not rejoin the mesh within {} s",
                                     state_.attempt.rejoin_timeout.count());
  } else if (host_.is_staged(newest.get_id())) {
    report.state = staged;
  } else {
    report.error = stager_.get_error(newest);
    report.state = report.error.empty() ? downloading : refused;
  }
  report.error.resize(std::min(report.error.size(), telemetry::kMaxReportedErrorSize));
  return report;
}

void Updater::update_state() {
  timer_.start_after(kUpdateInterval);
  if (state_.attempt.outcome == Outcome::pending) return judge_attempt();
  const TimePoint now = scheduler_.now();
  if (state_.start_count > 0 && now >= started_at_ + kStableUptime &&
      save_state({.confirmed = running_, .attempt = state_.attempt}))
    host_.set_watchdog(0s);
  if (state_.attempt.outcome > Outcome::passed && has_rejoined()) connected_at_ = now;

  const Order& order = store_.get_order();
  for (const Release& release : {order.active, order.newest}) {
    stager_.try_stage_release(
        release, {running_, state_.confirmed, order.active.get_id(), order.newest.get_id()});
  }
  // The first plan stands, because it counts the routes before other poles restart.
  const std::optional<Attempt> attempt = plan_attempt();
  if (!attempt || !planned_attempt_ || planned_attempt_->order_sequence != order.sequence) {
    planned_attempt_ = attempt;
    planned_at_ = now;
  } else if (now >= planned_at_ + kRestartDelay &&
             save_state({.confirmed = running_, .attempt = *planned_attempt_})) {
    timer_.cancel();
    host_.request_restart();
  }
}

void Updater::judge_attempt() {
  if (running_ != state_.attempt.release) return end_attempt(Outcome::not_started);
  const TimePoint now = scheduler_.now();
  const Duration timeout = state_.attempt.rejoin_timeout;
  if (!rejoined_at_ && has_rejoined()) rejoined_at_ = now;
  if (now >= (rejoined_at_ ? *rejoined_at_ + timeout / kProbationDivisor : started_at_ + timeout))
    end_attempt(rejoined_at_ ? Outcome::passed : Outcome::not_rejoined);
}

void Updater::end_attempt(Outcome outcome) {
  BootState state{.confirmed = state_.confirmed, .attempt = state_.attempt};
  state.attempt.outcome = outcome;
  if (outcome == Outcome::not_started || (outcome == Outcome::passed && !state.attempt.is_trial))
    state.confirmed = running_;
  if (!save_state(state)) return;  // If the disk goes on failing, the watchdog ends the attempt.
  if (state.confirmed == running_) return host_.set_watchdog(0s);
  timer_.cancel();
  host_.request_restart();
}

std::optional<Attempt> Updater::plan_attempt() {
  const Order& order = store_.get_order();
  const bool is_trial =
      std::ranges::count(order.trial_poles, node_.get_config().identity->get_id());
  const Release& release = is_trial ? order.newest : order.active;
  // The number also protects a pole that has lost its store from a replayed order.
  if (release.get_id() == running_ || release.number < get_release_number(running_) ||
      !host_.is_staged(release.get_id()))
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
  return attempt.release == release.get_id() && !is_renewed ? attempt.outcome : Outcome::none;
}

bool Updater::has_rejoined() {
  return node_.get_directory().is_ready() &&
         node_.get_router().list_routes().size() >= state_.attempt.route_count;
}

bool Updater::save_state(const BootState& state) {
  const Result<> result = host_.save_boot_state(state);
  save_error_ = result ? "" : result.error().message;
  if (result) state_ = state;
  return result.has_value();
}

}  // namespace ridgecast::fleet
