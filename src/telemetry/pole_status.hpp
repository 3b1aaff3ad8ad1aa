#pragma once

#include "content/stream.hpp"
#include "security/certificate.hpp"
#include "telemetry/pole_report.hpp"

namespace ridgecast::telemetry {

/// What the collecting node knows about one pole or publisher.
struct PoleStatus {
  NodeId id{};
  std::string label;  ///< Empty until a certificate or a neighbour's report gives it.
  /// The last known one, even while it is silent. That of a publisher may be an estimate.
  std::optional<MapPosition> position;
  bool is_pole = true;
  bool is_local = false;
  /// The node has no route, or has not answered its last few Interests.
  bool is_silent = false;
  bool has_route = true;
  /// It has no route, and a reachable pole has been its neighbour.
  bool is_dead = false;
  /// It has no route, and neither have the poles that were its neighbours, so it may be running.
  bool is_cut_off = false;
  /// Present while it is silent and not overdue from a sleep: the time until it wakes, or 0.
  std::optional<Duration> wakes_in;
  /// `report` may no longer be true: the node is silent, or the next report is overdue.
  bool is_stale = false;
  std::optional<PoleReport> report;  ///< The newest verified one.
  Duration report_age{};
  std::vector<std::string> feeds;  ///< The names of its running feeds.
  std::optional<SiteTime> key_expires_at;
  /// Its feeds that another key signs, and those that such a key's expiry has ended recently.
  std::vector<StreamPtr> feeds_of_other_keys;

  bool has_current_report() const { return report && !is_stale; }
};

}  // namespace ridgecast::telemetry
