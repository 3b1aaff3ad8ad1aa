#pragma once

#include "telemetry/pole_status.hpp"

namespace ridgecast::telemetry {

struct StageSummary {
  /// The name of the feed, "replays" or "other".
  std::string name;
  std::string title;
  AudienceCounts counts;
};

struct SiteAudience {
  AudienceCounts total;
  /// The running feeds, and each other stage that has sessions.
  std::vector<StageSummary> stages;
};

/// Sums the current reports of the poles and publishers in `nodes`. `feeds` gives the stages their
/// names.
SiteAudience sum_site_audience(const std::vector<PoleStatus>& nodes,
                               const std::vector<StreamPtr>& feeds);

}  // namespace ridgecast::telemetry
