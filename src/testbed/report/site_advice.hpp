#pragma once

#include "testbed/report/battery_forecast.hpp"
#include "testbed/report/site_topology.hpp"
#include "testbed/report/stream_delivery.hpp"

namespace ridgecast::testbed {

/// A pole whose failure alone disconnects something.
struct FailurePoint {
  NodeIndex node = 0;
  std::string pole;
  /// The sessions that would have no path to their publisher.
  std::size_t session_count = 0;
  /// The other poles, and the publishers and uplink, that would lose the largest connected set.
  std::size_t cut_off_pole_count = 0;
  std::vector<std::string> cut_off_sources;
};
BOOST_DESCRIBE_STRUCT(FailurePoint, (), (pole, session_count, cut_off_pole_count, cut_off_sources))

BOOST_DEFINE_ENUM_CLASS(PoleBenefit, coverage, redundancy)

/// The best position for one more pole, by one benefit. Geometry cannot tell whether a pole adds
/// capacity, so only the planner suggests such poles, after simulating them.
struct PoleSuggestion {
  PoleBenefit benefit{};
  std::size_t session_count = 0;
  Position position;
  std::string nearest_pole;
  Position offset;  ///< From `nearest_pole`.
  /// `position` in degrees, if the poles were surveyed in degrees.
  std::optional<double> latitude;
  std::optional<double> longitude;
};
BOOST_DESCRIBE_STRUCT(PoleSuggestion, (),
                      (benefit, session_count, position, nearest_pole, offset, latitude, longitude))

/// The on-site sessions that were not good, each under the first cause that applies.
struct BadSessionCauses {
  /// No pole was in range, or no path led to the publisher.
  std::size_t no_path_count = 0;
  /// The access channel of the nearest pole was full.
  std::size_t full_access_count = 0;
  std::vector<std::string> full_access_poles;  ///< The most sessions first.
  /// The backbone, a fault or the handover from pole to pole.
  std::size_t other_count = 0;
};
BOOST_DESCRIBE_STRUCT(BadSessionCauses, (),
                      (no_path_count, full_access_count, full_access_poles, other_count))

/// The member `planning` of summary.json.
struct SiteAdvice {
  std::optional<std::vector<BatteryForecast>> batteries;  ///< Absent without a [power] table.
  std::vector<FailurePoint> single_points_of_failure;     ///< The worst first.
  std::vector<PoleSuggestion> next_pole;                  ///< The most helpful first.
  BadSessionCauses bad_session_causes;
  /// One sentence for each pole or group that has no link to the rest of the site.
  std::vector<std::string> isolated_poles;
  /// The feeds and clips whose publisher has no link to the largest group of poles.
  std::vector<std::string> unreachable_streams;
  std::vector<IncompleteStream> incomplete_streams;
  /// The audience groups that watch something, but have no counted session.
  std::vector<std::string> unmeasured_groups;
};
BOOST_DESCRIBE_STRUCT(SiteAdvice, (),
                      (batteries, isolated_poles, single_points_of_failure, next_pole,
                       bad_session_causes, unreachable_streams, incomplete_streams,
                       unmeasured_groups))

SiteAdvice compute_site_advice(const RunIndex& run, const std::vector<Session>& sessions);

}  // namespace ridgecast::testbed
