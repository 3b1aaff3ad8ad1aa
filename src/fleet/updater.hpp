#pragma once

#include <set>

#include "fleet/distributor.hpp"
#include "fleet/stager.hpp"
#include "node/node.hpp"
#include "telemetry/pole_report.hpp"

namespace ridgecast::fleet {

/// Carries out the newest order on a pole: it stages releases, restarts into them, and rolls back
/// from one with which the pole does not rejoin the mesh, or loses a service.
class Updater {
 public:
  /// `probe_services` is called several times a second before and during an attempt.
  Updater(Node& node, Distributor& distributor, ReleaseHost& host,
          std::function<Services()> probe_services);

  /// Leaves `version` empty.
  telemetry::ReleaseReport get_report();

 private:
  void update_state();
  /// Tells the launcher that the running release has opened the store, and later that it is stable.
  void record_successful_start();
  /// Returns true if the running release is that of an ended attempt, and is not confirmed: the
  /// launcher could start no other, or took power losses for crashes.
  bool is_last_resort() const;
  bool is_running_rejected_release() const;
  bool should_end_last_resort() const;
  void end_last_resort();
  /// Keeps the watchdog of a confirmed release running. Returns true if the release has had routes
  /// to poles, but no advertisement, for kExchangeTimeout.
  bool check_release_exchange();
  /// Restarts the release, or the installed program if this run has had no advertisement at all.
  void restore_release_exchange();
  /// Returns true if the pole runs a confirmed release that `release` must not replace.
  bool has_conflict(const Release& release) const;
  /// Returns true until the radios have the settings that this start has written, and the pole has
  /// rejoined with them or timed out. Before that, its links may be about to go down.
  bool is_retuning();
  void start_planned_attempt();
  /// Advertises the order. Returns true once each neighbour that has been the next hop to a pole
  /// since `planned_at_` has it: a restart may change the channel, and cut that neighbour off.
  bool propagate_order();
  void judge_attempt();
  void end_attempt(Attempt::Outcome outcome, std::string lost_service = "");
  /// Returns the attempt that the order calls for now, if any.
  std::optional<Attempt> plan_attempt();
  /// Returns how `release` fared, unless the order has asked for it again since.
  Attempt::Outcome get_outcome(const Release& release) const;
  bool has_rejoined();
  /// Returns how much longer than its timeout the attempt waits for `services` to be complete.
  Duration get_radar_allowance(const Services& services) const;
  /// Returns true if a backbone radio has found the mesh on a channel or width that `services` do
  /// not plan.
  bool is_off_planned_channel(const Services& services);
  /// Does nothing if the disk fails.
  void restart_with_state(const BootState& state);
  /// Leaves `state_` unchanged, and returns false, if the disk fails.
  bool save_state(BootState state);

  Node& node_;
  Scheduler& scheduler_;
  const FileStore& store_;
  Advertiser& advertiser_;
  ReleaseHost& host_;
  std::function<Services()> probe_services_;
  Stager stager_;
  ReleaseId running_;
  BootState state_;
  std::string save_error_;
  TimePoint started_at_;
  /// When the pole first rejoined during a pending attempt.
  std::optional<TimePoint> rejoined_at_;
  /// After a rollback, when the pole last had the routes that the attempt lacked.
  TimePoint connected_at_;
  /// When the pole last had no route to another pole.
  TimePoint isolated_at_;
  TimePoint next_exchange_check_at_;
  std::optional<Attempt> planned_attempt_;
  TimePoint planned_at_;
  std::set<Neighbor> next_hops_;
  Timer timer_;
};

}  // namespace ridgecast::fleet
