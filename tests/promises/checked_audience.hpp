#pragma once

#include "audience/counts.hpp"
#include "testbed/check/check.hpp"

namespace ridgecast::testbed {

inline constexpr const char* kAllStages = "all";

/// Counts the sessions of summary.json by the names that the map gives to stages, and under
/// kAllStages.
inline std::map<std::string, audience::AudienceCounts> count_checked_sessions(
    const std::vector<Session>& sessions) {
  std::map<std::string, audience::AudienceCounts> totals;
  for (const Session& session : sessions) {
    if (!session.is_counted) continue;
    const auto has_defect = [defects = session.list_defects()](std::string_view defect) {
      return std::ranges::count(defects, defect) > 0;
    };
    const audience::AudienceCounts counts{
        .session_count = 1,
        .good_count = session.is_good(),
        .refused_count = has_defect("refused"),
        .slow_start_count = has_defect("startup") || has_defect("never_started"),
        .frozen_count = has_defect("stall")};
    totals[session.is_live ? session.name : "replays"] += counts;
    totals[kAllStages] += counts;
  }
  return totals;
}

}  // namespace ridgecast::testbed
