#pragma once

#include "testbed/report/battery_forecast.hpp"
#include "testbed/report/site_topology.hpp"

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

BOOST_DEFINE_ENUM_CLASS(PoleBenefit, coverage, capacity, redundancy, quality)

/// The best position for one more pole, by one benefit.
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

/// The member `planning` of summary.json.
struct SiteAdvice {
  std::optional<std::vector<BatteryForecast>> batteries;  ///< Absent without a [power] table.
  std::vector<FailurePoint> single_points_of_failure;     ///< The worst first.
  std::vector<PoleSuggestion> next_pole;                  ///< The most helpful first.
  /// One sentence for each pole or group that has no link to the rest of the site.
  std::vector<std::string> isolated_poles;
};
BOOST_DESCRIBE_STRUCT(SiteAdvice, (),
                      (batteries, isolated_poles, single_points_of_failure, next_pole))

SiteAdvice compute_site_advice(const RunIndex& run, const std::vector<Session>& sessions);

}  // namespace ridgecast::testbed
