#include "telemetry/site_audience.hpp"

namespace ridgecast::telemetry {

SiteAudience sum_site_audience(const std::vector<PoleStatus>& nodes,
                               const std::vector<StreamPtr>& feeds) {
  using audience::StageId;
  SiteAudience site;
  std::map<StageId, AudienceCounts> unnamed_stages;
  for (const PoleStatus& node : nodes) {
    // The viewers of a dead pole have taken their sessions to its neighbours.
    if (!node.has_current_report()) continue;
    site.total += sum_stages(node.report->audience);
    for (const auto& [stage, counts] : node.report->audience) unnamed_stages[stage] += counts;
  }
  for (const StreamPtr& feed : feeds) {
    const auto stage = unnamed_stages.extract(audience::compute_stage_id(*feed));
    if (!stage && !feed->is_running_feed()) continue;
    site.stages.push_back(
        {feed->name.to_uri(), feed->title, stage ? stage.mapped() : AudienceCounts()});
  }
  if (const auto replays = unnamed_stages.extract(StageId::replays))
    site.stages.push_back({"replays", "Replays", replays.mapped()});
  if (!unnamed_stages.empty()) site.stages.push_back({"other", "Other"});
  for (const auto& [stage, counts] : unnamed_stages) site.stages.back().counts += counts;
  return site;
}

}  // namespace ridgecast::telemetry
