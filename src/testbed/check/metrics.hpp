#pragma once

#include <boost/json/object.hpp>

#include "testbed/check/session.hpp"

/// The groups of keys in summary.json. docs/reference/scenarios.md defines each key.
namespace ridgecast::testbed {

using SessionList = std::vector<const Session*>;

/// The interval at which a phone's coverage is sampled.
inline constexpr Duration kCoverageStep = 500ms;

void add_session_metrics(const RunIndex& run, const SessionList& sessions,
                         boost::json::object& output);
void add_airtime_metrics(const RunIndex& run, boost::json::object& output);
void add_efficiency_metrics(const RunIndex& run, const std::vector<Session>& sessions,
                            boost::json::object& output);
void add_publication_metrics(const RunIndex& run, boost::json::object& output);
void add_resource_metrics(const RunIndex& run, boost::json::object& output);

boost::json::object summarise_airtime_accounts(const RunIndex& run);
/// Returns the share of the time that the jammers of each `jam` fault achieved.
boost::json::array summarise_jams(const RunIndex& run);
/// Returns null if the run has no safety announcement.
boost::json::value summarise_announcements(const RunIndex& run);
Metric compute_redundant_reply_ratio(const RunIndex& run);
Metric compute_recovery_seconds(const RunIndex& run, const SessionList& sessions);
std::size_t count_herd_swings(const RunIndex& run, const SessionList& sessions);
/// Returns for how long no usable pole was in range of the phone of `session`.
Duration compute_uncovered_time(const RunIndex& run, const Session& session);

}  // namespace ridgecast::testbed
