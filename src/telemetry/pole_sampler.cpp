#include "telemetry/pole_sampler.hpp"

#include <cmath>

#include "link/link_layer.hpp"

namespace ridgecast::telemetry {
namespace {

Percent to_percent(double ratio) { return std::lround(100 * std::clamp(ratio, 0.0, 1.0)); }

}  // namespace

PoleSampler::PoleSampler(Node& node, PoleDetails details)
    : node_(node),
      details_(std::move(details)),
      roster_(node.get_environment(), node.get_trust_store()) {
  node.get_router().add_neighbor_listener(std::bind_front(&NeighborRoster::add_neighbor, &roster_));
}

PoleReport PoleSampler::sample_pole(const std::vector<StreamPtr>& live_streams) {
  const TransportUsage usage = node_.get_transport().get_usage();
  PoleReport report{.position = details_.position,
                    .cache_used_bytes = usage.cache_bytes,
                    .cache_limit_bytes = node_.get_config().cache_bytes,
                    .custody_used_bytes = node_.get_custody_used_bytes(),
                    .custody_limit_bytes = node_.get_config().custody_bytes,
                    .lost_poles = roster_.list_lost_poles(node_.get_router().list_routes())};
  report.viewer_count = usage.viewer_count + details_.count_browser_viewers();
  report.lost_segment_count = node_.get_environment().counters.get_value(kLostSegmentCounter);
  if (const auto level = node_.get_battery_level()) report.battery_percent = to_percent(*level);
  report.release = details_.get_release_report();
  sample_radios(report);
  sample_links(report);
  sample_layers(report, live_streams);
  return report;
}

void PoleSampler::sample_radios(PoleReport& report) {
  LinkLayer& link = node_.get_link_layer();
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    const Percent busy_percent = to_percent(link.get_channel(face).busy_ratio);
    if (link.get_properties(face).is_backbone) {
      report.backbone_busy_percent = std::max(report.backbone_busy_percent, busy_percent);
    }
    if (link.get_properties(face).is_access) {
      report.access_busy_percent = std::max(report.access_busy_percent, busy_percent);
    }
  }
}

void PoleSampler::sample_links(PoleReport& report) {
  std::vector<NeighborInfo> neighbors = node_.get_router().list_neighbors();
  std::ranges::stable_sort(neighbors, {}, &NeighborInfo::link_cost);
  double mean_loss_ratio = 0;
  for (const NeighborInfo& neighbor : neighbors) {
    mean_loss_ratio += neighbor.loss_ratio / static_cast<double>(neighbors.size());
    if (neighbor.certificate->role == KeyRole::pole && report.links.size() < kMaxReportedLinks) {
      report.links.push_back({neighbor.id, to_percent(neighbor.loss_ratio)});
    }
  }
  report.loss_percent = to_percent(mean_loss_ratio);
}

void PoleSampler::sample_layers(PoleReport& report, const std::vector<StreamPtr>& live_streams) {
  std::vector<unsigned> ceilings;
  for (const StreamPtr& stream : live_streams) {
    if (!stream->segment_count)
      ceilings.push_back(node_.get_transport().get_layer_ceiling(*stream));
  }
  if (ceilings.empty()) return;
  report.min_layer_count = std::ranges::min(ceilings);
  report.max_layer_count = std::ranges::max(ceilings);
}

}  // namespace ridgecast::telemetry
