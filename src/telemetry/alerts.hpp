#pragma once

#include "telemetry/pole_status.hpp"

namespace ridgecast::telemetry {

BOOST_DEFINE_FIXED_ENUM_CLASS(AlertCause, std::uint8_t, dead_pole, dead_camera, cut_off, no_report,
                              lost_source, custody_backlog, custody_full, disk, battery,
                              battery_unreadable, loss, interference, saturation, refused_viewers,
                              key_expiry, bad_sessions, flat_battery, late_feed, cpu, black_picture,
                              no_sound)

/// A reason to visit a pole or a camera.
struct Alert {
  NodeId pole{};
  AlertCause cause{};
  bool is_critical = false;
  std::string message;
};

/// Returns the alerts that `report` of node `id` suggests, whatever its neighbours report.
std::vector<Alert> find_report_alerts(NodeId id, const PoleReport& report);
/// Returns the alerts of a site at Unix time `date`, the critical ones first. A fault that several
/// nodes observe has one alert, at the node that is nearest to its cause.
std::vector<Alert> find_alerts(const std::vector<PoleStatus>& nodes, SiteTime date);

}  // namespace ridgecast::telemetry
