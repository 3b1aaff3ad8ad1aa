#pragma once

#include "telemetry/pole_report.hpp"

namespace ridgecast::telemetry {

/// What one node on a feed's path measures of that feed, of the link over which it gets it, and of
/// itself.
struct HopReport {
  std::string label;
  /// The layers that the path up to this node admits.
  std::uint8_t layer_count = 0;
  /// Absent at the feed's origin, and with no route.
  std::optional<NodeId> upstream;
  bool is_upstream_wired = false;
  Percent upstream_busy_percent = 0;
  Percent upstream_loss_percent = 0;
  /// Of the face towards the next node of the path.
  Percent downstream_busy_percent = 0;
  Percent access_busy_percent = 0;
  bool has_access_interference = false;
  bool is_cpu_limited = false;
  bool is_battery_low = false;
  /// The feed's viewers at this node and the sum of their rates, and the viewers of all streams.
  std::uint32_t viewer_count = 0;
  std::uint32_t total_kbps = 0;
  std::uint32_t all_viewer_count = 0;
  /// The feed's running and recent sessions that were refused, started slowly or froze.
  std::uint32_t bad_session_count = 0;
};
BOOST_DESCRIBE_STRUCT(HopReport, (),
                      (label, layer_count, upstream, is_upstream_wired, upstream_busy_percent,
                       upstream_loss_percent, downstream_busy_percent, access_busy_percent,
                       has_access_interference, is_cpu_limited, is_battery_low, viewer_count,
                       total_kbps, all_viewer_count, bad_session_count))

struct PathNode {
  NodeId id{};
  /// Absent if the node has not answered.
  std::optional<HopReport> report;
};
BOOST_DESCRIBE_STRUCT(PathNode, (), (id, report))

BOOST_DEFINE_FIXED_ENUM_CLASS(LimitCause, std::uint8_t, none, unwatched, demand, crowd,
                              interference, airtime, loss, wire, cpu, battery, no_route, no_answer)

struct PathDiagnosis {
  /// From the viewers' pole towards the origin.
  std::vector<PathNode> path;
  LimitCause cause = LimitCause::none;
  /// The ends of the limiting hop. The receiver is absent for an access radio, or the node itself.
  std::optional<NodeId> sender;
  std::optional<NodeId> receiver;
  std::string message;
};
BOOST_DESCRIBE_STRUCT(PathDiagnosis, (), (path, cause, sender, receiver, message))

/// Finds what limits the picture of `feed` at the first node of `path`, which is not empty.
PathDiagnosis diagnose_path(const Stream& feed, std::vector<PathNode> path);

}  // namespace ridgecast::telemetry
