#include "gateway/site_metrics.hpp"

#include <fmt/format.h>

#include <boost/describe/enum_to_string.hpp>
#include <set>

#include "telemetry/alerts.hpp"
#include "telemetry/site_audience.hpp"

namespace ridgecast::gateway {
namespace {

using Labels = MetricList::Labels;
using telemetry::PoleStatus;

/// Twice Prometheus' default scrape interval.
constexpr Duration kCollectionPeriod = 2min;

/// Two nodes can have one label, so the identifier keeps their series apart.
Labels create_node_labels(const PoleStatus& node, Labels labels = {}) {
  labels.insert(
      labels.begin(),
      {{"node", node.label}, {"id", fmt::format("{:016x}", static_cast<std::uint64_t>(node.id))}});
  return labels;
}

std::string_view get_pole_state(const PoleStatus& pole) {
  if (pole.wakes_in) return "asleep";
  if (pole.is_dead) return "dead";
  if (pole.is_cut_off) return "cut_off";
  return pole.has_current_report() ? "reporting" : "unknown";
}

void add_audience_metrics(MetricList& metrics, const std::string& scope,
                          const telemetry::AudienceCounts& counts, const Labels& labels) {
  const auto add_sample = [&](const char* name, std::string_view help, double value) {
    metrics.add_sample(scope + name, help, value, labels);
  };
  add_sample("_sessions", "Sessions running or ended in the last 5 minutes", counts.session_count);
  add_sample("_good_sessions", "Sessions with no defect", counts.good_count);
  add_sample("_refused_sessions", "Sessions that a full pole refused", counts.refused_count);
  add_sample("_slow_start_sessions", "Sessions with a startup over 2 s", counts.slow_start_count);
  add_sample("_frozen_sessions", "Sessions frozen for over 1% of their time", counts.frozen_count);
  add_sample("_startup_seconds", "Sum of the sessions' startups",
             counts.startup_deciseconds / 10.0);
  add_sample("_viewers", "Pages that get video now", counts.viewer_count);
  add_sample("_video_bytes_per_second", "Sum of the viewers' nominal video rates",
             counts.total_kbps * 125.0);
}

void add_report_metrics(MetricList& metrics, const PoleStatus& node) {
  const telemetry::PoleReport& report = *node.report;
  const Labels labels = create_node_labels(node);
  metrics.add_sample("node_report_age_seconds", "Age of the node's readings",
                     to_seconds(node.report_age), labels);
  if (report.battery_percent) {
    metrics.add_sample("node_battery_ratio", "State of charge", *report.battery_percent / 100.0,
                       labels);
  }
  metrics.add_sample("node_loss_ratio", "Lost share of the neighbours' broadcasts",
                     report.loss_percent / 100.0, labels);
  for (const telemetry::FeedDelayReport& feed : report.feed_delays) {
    metrics.add_sample("feed_delay_seconds", "Time from a feed's capture to its publication",
                       feed.delay_milliseconds / 1000.0,
                       create_node_labels(node, {{"feed", feed.feed}}));
  }
  if (!node.is_pole) return;
  for (const auto& [radio, percent] : {std::pair("backbone", report.backbone_busy_percent),
                                       std::pair("access", report.access_busy_percent)}) {
    metrics.add_sample("pole_busy_ratio", "Busy share of the channel's time", percent / 100.0,
                       create_node_labels(node, {{"radio", radio}}));
  }
  add_audience_metrics(metrics, "pole", sum_stages(report.audience), labels);
}

void add_alert_metrics(MetricList& metrics, const std::vector<PoleStatus>& nodes,
                       const std::vector<telemetry::Alert>& alerts) {
  std::set<std::pair<NodeId, telemetry::AlertCause>> added_alerts;
  for (const telemetry::Alert& alert : alerts) {
    if (!added_alerts.emplace(alert.pole, alert.cause).second) continue;
    metrics.add_sample(
        "node_alert", "1 for each alert on the map", 1,
        create_node_labels(*std::ranges::find(nodes, alert.pole, &PoleStatus::id),
                           {{"cause", boost::describe::enum_to_string(alert.cause, "")},
                            {"severity", alert.is_critical ? "critical" : "warning"}}));
  }
}

}  // namespace

void add_site_metrics(MetricList& metrics, telemetry::Collector& collector) {
  const std::vector<PoleStatus> nodes = collector.list_nodes(kCollectionPeriod);
  std::map<std::string_view, unsigned> pole_counts{
      {"reporting", 0}, {"dead", 0}, {"cut_off", 0}, {"asleep", 0}, {"unknown", 0}};
  for (const PoleStatus& node : nodes) {
    if (node.is_pole) ++pole_counts[get_pole_state(node)];
    if (node.has_current_report()) add_report_metrics(metrics, node);
  }
  for (const auto& [state, count] : pole_counts)
    metrics.add_sample("site_poles", "Known poles", count, {{"state", std::string(state)}});
  const telemetry::SiteAudience audience = sum_site_audience(nodes, collector.get_feeds());
  add_audience_metrics(metrics, "site", audience.total, {});
  for (const telemetry::StageSummary& stage : audience.stages)
    add_audience_metrics(metrics, "stage", stage.counts, {{"stage", stage.name}});
  add_alert_metrics(metrics, nodes, collector.check_alerts(nodes));
}

}  // namespace ridgecast::gateway
