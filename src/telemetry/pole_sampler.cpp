#include "telemetry/pole_sampler.hpp"

#include <cmath>

#include "link/link_layer.hpp"
#include "night/sleep_controller.hpp"
#include "telemetry/radio_diagnosis.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr Duration kSourceTimeout = 3 * kSegmentDuration;
/// A feed that has had no segment for longer has stopped, and has no delay.
constexpr Duration kFeedDelayLifetime = 30s;
/// A disk that has less room than a segment needs is full.
constexpr std::uint64_t kSegmentReserveBytes = 1 << 20;

Percent to_percent(double ratio) { return std::lround(100 * std::clamp(ratio, 0.0, 1.0)); }

double compute_transmit_ratio(const QueueState& queue) {
  return (queue.allocated_rate + queue.transfer_rate + queue.other_rate) * queue.frame_seconds;
}

std::uint64_t count_refusals(const Counters& counters) {
  return counters.get_value("drop.over_capacity") +
         counters.get_value("drop.gateway_over_capacity");
}

UnicastTotals sum_backbone_unicasts(LinkLayer& link) {
  UnicastTotals totals;
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    if (!link.get_properties(face).is_backbone) continue;
    for (const LinkStatistics::Station& station : link.get_statistics(face).stations) {
      totals.attempt_count += static_cast<double>(station.attempt_count);
      totals.failure_count += static_cast<double>(station.failure_count);
    }
  }
  return totals;
}

}  // namespace

std::optional<MapPosition> to_map_position(const std::optional<SitePosition>& position) {
  if (!position) return std::nullopt;
  return MapPosition{static_cast<std::int32_t>(std::round(position->x)),
                     static_cast<std::int32_t>(std::round(position->y))};
}

PoleSampler::PoleSampler(Node& node, const NeighborRoster& roster, PoleDetails details)
    : node_(node), details_(std::move(details)), roster_(roster) {
  record_samples();
}

void PoleSampler::record_samples() {
  refusal_totals_.push_back(count_refusals(node_.get_environment().counters));
  cpu_limits_.push_back(node_.get_environment().cpu_limits);
  discharge_meter_.add_sample(node_.get_environment().now(), node_.get_battery_level());
  PoleReport report;
  sample_radios(report);
  backbone_busy_percents_.push_back(report.backbone_busy_percent);
  loss_window_.add_sample(node_.get_router().list_neighbors(), report.backbone_busy_percent / 100.0,
                          sum_backbone_unicasts(node_.get_link_layer()));
}

PoleReport PoleSampler::sample_pole(const std::vector<StreamPtr>& live_streams) {
  const TransportUsage usage = node_.get_transport().get_usage();
  PoleReport report{.position = details_.position,
                    .cache_used_bytes = usage.cache_bytes,
                    .cache_limit_bytes = node_.get_config().cache_bytes,
                    .audience = node_.get_audience().count_sessions()};
  roster_.report_lost_poles(report);
  // `usage` counts the nodes, pages and HLS players on the access radio, and no other page.
  report.viewer_count =
      std::max<std::size_t>(usage.viewer_count, sum_stages(report.audience).viewer_count);
  report.lost_segment_count = node_.get_environment().counters.get_value(kLostSegmentCounter);
  if (const auto level = node_.get_battery_level()) report.battery_percent = to_percent(*level);
  report.release = details_.get_release_report();
  report.is_battery_unreadable = details_.has_battery && !report.battery_percent;
  report.refusal_count = refusal_totals_.back() - refusal_totals_.front();
  report.backbone_sustained_percent = std::ranges::min(backbone_busy_percents_);
  for (const CpuLimits& limits : cpu_limits_) {
    report.cpu.limited_seconds += std::isfinite(limits.layer_limit) ? 1 : 0;
    report.cpu.full_seconds += std::isfinite(limits.browser_byte_rate) ? 1 : 0;
  }
  sample_radios(report);
  sample_custody(report);
  sample_links(report);
  sample_night(report);
  sample_publishing(report.publishing);
  sample_feeds(report);
  sample_layers(report, live_streams);
  return report;
}

HopReport PoleSampler::sample_hop(const Stream& feed, std::optional<NodeId> downstream) {
  const PoleReport report = sample_pole({});
  const Identity& identity = *node_.get_config().identity;
  HopReport hop{.label = identity.certificate->label.substr(0, kMaxReportedLabelSize),
                .layer_count = static_cast<std::uint8_t>(std::min<std::size_t>(
                    node_.get_transport().get_layer_ceiling(feed), feed.layer_kbps.size())),
                .access_busy_percent = report.access_busy_percent,
                .has_access_interference = has_access_interference(report),
                .is_cpu_limited = node_.get_environment().cpu_limits.layer_limit <
                                  static_cast<double>(feed.layer_kbps.size()),
                .is_battery_low = node_.is_battery_low(),
                .all_viewer_count = report.viewer_count};
  for (const auto& [stage, counts] : report.audience) {
    if (stage != audience::compute_stage_id(feed)) continue;
    hop.viewer_count = counts.viewer_count;
    hop.total_kbps = counts.total_kbps;
    hop.bad_session_count = counts.session_count - counts.good_count;
  }
  const std::optional<Neighbor> parent =
      feed.origin == identity.get_id() ? std::nullopt
                                       : node_.get_router().find_tree_parent(feed.id, feed.origin);
  for (const NeighborInfo& neighbor : node_.get_router().list_neighbors()) {
    const FaceId face = neighbor.neighbor.face;
    // A wire reports no busy time.
    const ChannelState& channel = node_.get_link_layer().get_channel(face);
    const Percent busy_percent = to_percent(std::max(channel.busy_ratio, channel.transmit_ratio));
    if (neighbor.id == downstream)
      hop.downstream_busy_percent = std::max(hop.downstream_busy_percent, busy_percent);
    if (neighbor.neighbor != parent) continue;
    hop.upstream = neighbor.id;
    hop.is_upstream_wired = node_.get_link_layer().get_properties(face).is_point_to_point;
    hop.upstream_busy_percent = busy_percent;
    hop.upstream_loss_percent = to_percent(neighbor.loss_ratio);
  }
  return hop;
}

void PoleSampler::sample_night(PoleReport& report) {
  if (const std::optional<Duration> time_left = discharge_meter_.estimate_time_left())
    report.battery_minutes_left = std::min<std::int64_t>(*time_left / 1min, UINT16_MAX);
  const TimePoint now = node_.get_environment().now();
  for (const NodeId ward : node_.get_sleep_controller().list_wards()) {
    const TimePoint wakes_at = node_.get_router().sleep_roster.get_wake_time(ward);
    if (now < wakes_at + kWakeGracePeriod &&
        report.sleeping_poles.size() < kMaxReportedSleepingPoles)
      report.sleeping_poles.push_back({ward, static_cast<std::int16_t>((wakes_at - now) / 1s)});
  }
}

void PoleSampler::sample_custody(PoleReport& report) {
  const std::uint64_t used_bytes = report.custody_used_bytes = node_.get_custody_used_bytes();
  const std::uint64_t limit_bytes = report.custody_limit_bytes = node_.get_config().custody_bytes;
  if (used_bytes >= limit_bytes) return;
  const std::uint64_t free_bytes = limit_bytes - used_bytes;
  const std::uint64_t missing_bytes =
      node_.get_missing_disk_bytes(free_bytes + kSegmentReserveBytes);
  if (missing_bytes == 0) return;
  // Collectors take a limit of 0 for a pole without custody, so an empty store counts as one byte.
  report.custody_used_bytes = std::max<std::uint64_t>(used_bytes, 1);
  report.custody_limit_bytes =
      report.custody_used_bytes + free_bytes - std::min(free_bytes, missing_bytes);
}

void PoleSampler::sample_radios(PoleReport& report) {
  LinkLayer& link = node_.get_link_layer();
  for (std::size_t face = 0; face < link.get_face_count(); ++face) {
    const ChannelState& channel = link.get_channel(face);
    const Percent busy_percent = to_percent(channel.busy_ratio);
    const Percent transmit_percent = to_percent(compute_transmit_ratio(channel.unicast) +
                                                compute_transmit_ratio(channel.broadcast));
    if (link.get_properties(face).is_backbone && busy_percent > report.backbone_busy_percent) {
      report.backbone_busy_percent = busy_percent;
      report.backbone_transmit_percent = transmit_percent;
    }
    if (link.get_properties(face).is_access && busy_percent > report.access_busy_percent) {
      report.access_busy_percent = busy_percent;
      report.access_channel_id = link.get_properties(face).channel_id;
      // Other poles transmit on a radio that has both roles, so it is judged as a backbone radio.
      report.access_transmit_percent =
          link.get_properties(face).is_backbone ? busy_percent : transmit_percent;
    }
  }
}

void PoleSampler::sample_links(PoleReport& report) {
  std::vector<NeighborInfo> neighbors = node_.get_router().list_neighbors();
  std::ranges::stable_sort(neighbors, {}, &NeighborInfo::link_cost);
  for (const NeighborInfo& neighbor : neighbors) {
    if (neighbor.certificate->role == KeyRole::pole && report.links.size() < kMaxReportedLinks) {
      report.links.push_back(
          {neighbor.id, to_percent(loss_window_.get_link_loss_ratio(neighbor.neighbor))});
    }
  }
  report.loss_percent = to_percent(loss_window_.get_loss_ratio());
  report.has_high_loss = loss_window_.has_high_loss();
}

void PoleSampler::sample_feeds(PoleReport& report) {
  constexpr std::size_t kMaxNameSize = UINT8_MAX;
  std::vector<FeedDelayReport>& delays = report.feed_delays;
  for (const FeedSource& source : node_.get_producer()->list_feed_sources()) {
    if (!source.delay ||
        node_.get_environment().now() > source.last_segment_at + kFeedDelayLifetime)
      continue;
    const std::int64_t milliseconds =
        std::min<std::int64_t>(source.delay->duration / 1ms, UINT32_MAX);
    delays.push_back({source.name.to_uri().substr(0, kMaxNameSize),
                      static_cast<std::uint32_t>(milliseconds), source.delay->cause});
    const SignalLoss loss = source.delay->signal_loss;
    if ((loss.is_black() || loss.is_silent()) &&
        report.signal_losses.size() < kMaxReportedFeedDelays)
      report.signal_losses.push_back({delays.back().feed, loss.is_black(), loss.is_silent()});
  }
  std::ranges::stable_sort(delays, std::greater(), &FeedDelayReport::delay_milliseconds);
  delays.resize(std::min(delays.size(), kMaxReportedFeedDelays));
}

void PoleSampler::sample_publishing(PublishingReport& report) {
  const Producer& producer = *node_.get_producer();
  for (const FeedSource& source : producer.list_feed_sources()) {
    const Duration idle_time = node_.get_environment().now() - source.last_input_at;
    if (idle_time < kSourceTimeout || idle_time / 1s <= report.lost_source_seconds) continue;
    report.lost_feed = source.name.to_uri().substr(0, kMaxReportedLabelSize);
    report.lost_source_seconds = idle_time / 1s;
  }
  for (const PublicationStatus& status : producer.list_publications()) {
    if (status.error) continue;
    // No hand-over would ever clear the alert for a lost segment.
    const SegmentNumber count = status.segment_count - status.lost_count;
    report.base_backlog_count += count - std::min(count, status.base_acknowledged_count);
    report.backlog_count += count - status.fully_acknowledged_count;
  }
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
