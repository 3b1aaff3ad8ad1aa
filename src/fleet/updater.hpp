#pragma once

#include "fleet/stager.hpp"
#include "node/node.hpp"
#include "telemetry/pole_report.hpp"

namespace ridgecast::fleet {

/// Carries out the newest order on a pole: it stages releases, restarts into them, and rolls back
/// from one with which the pole does not rejoin the mesh.
class Updater {
 public:
  Updater(Node& node, FileStore& store, ReleaseHost& host);

  /// Leaves `version` empty.
  telemetry::ReleaseReport get_report();

 private:
  void update_state();
  void judge_attempt();
  void end_attempt(Attempt::Outcome outcome);
  /// Returns the attempt that the order calls for now, if any.
  std::optional<Attempt> plan_attempt();
  /// Returns how `release` fared, unless the order has asked for it again since.
  Attempt::Outcome get_outcome(const Release& release) const;
  bool has_rejoined();
  /// Leaves `state_` unchanged, and returns false, if the disk fails.
  bool save_state(const BootState& state);

  Node& node_;
  Scheduler& scheduler_;
  const FileStore& store_;
  ReleaseHost& host_;
  Stager stager_;
  ReleaseId running_;
  BootState state_;
  std::string save_error_;
  TimePoint started_at_;
  /// When the pole first rejoined during a pending attempt.
  std::optional<TimePoint> rejoined_at_;
  /// After a rollback, when the pole last had the routes that the attempt lacked.
  TimePoint connected_at_;
  std::optional<Attempt> planned_attempt_;
  TimePoint planned_at_;
  Timer timer_;
};

}  // namespace ridgecast::fleet
