#include "gateway/metrics.hpp"

#include <fmt/format.h>

namespace ridgecast::gateway {
namespace {

/// Builds Prometheus' text format. Names, help texts and labels are literals that need no escaping.
class MetricList {
 public:
  /// A `name` that ends in "_total" is a counter; any other is a gauge.
  void add_sample(std::string_view name, std::string_view help, double value,
                  std::string_view labels = {}) {
    std::string& family = families_[name];
    if (family.empty()) {
      family = fmt::format("# HELP ridgecast_{0} {1}\n# TYPE ridgecast_{0} {2}\n", name, help,
                           name.ends_with("_total") ? "counter" : "gauge");
    }
    family += fmt::format("ridgecast_{}{} {}\n", name, labels, value);
  }

  std::string to_text() const {
    std::string text;
    for (const auto& [name, family] : families_) text += family;
    return text;
  }

 private:
  std::map<std::string_view, std::string> families_;
};

std::string format_label(std::string_view name, const auto& value) {
  return fmt::format(R"({{{}="{}"}})", name, value);
}

void add_table_metrics(MetricList& metrics, const NodeStatus& status) {
  const TransportUsage& usage = status.usage;
  metrics.add_sample("neighbors", "Authenticated backbone neighbours", status.neighbors.size());
  metrics.add_sample("routes", "Reachable poles and publishers", status.routes.size());
  metrics.add_sample("pending_entries", "Entries in the pending table", usage.pending_count);
  metrics.add_sample("pending_limit_entries", "Cap of the pending table", status.pending_limit);
  metrics.add_sample("pending_bytes", "Memory of the pending table", usage.pending_bytes);
  metrics.add_sample("cache_bytes", "Size of the cache", usage.cache_bytes);
  metrics.add_sample("cache_limit_bytes", "Cap of the cache", status.cache_limit_bytes);
  metrics.add_sample("custody_bytes", "Size of the custody store", status.custody_used_bytes);
  metrics.add_sample("custody_limit_bytes", "Cap of the custody store", status.custody_limit_bytes);
}

void add_traffic_metrics(MetricList& metrics, const NodeStatus& status) {
  const TransportUsage& usage = status.usage;
  metrics.add_sample("viewers", "Estimated phones watching through this node", usage.viewer_count);
  metrics.add_sample("requested_bytes_total", "Bytes requested by phones", usage.requested_bytes);
  metrics.add_sample("cache_hit_bytes_total", "Requested bytes already held", usage.hit_bytes);
  for (std::size_t index = 0; index < status.faces.size(); ++index) {
    const NodeStatus::Face& face = status.faces[index];
    const std::string labels = format_label("face", index);
    metrics.add_sample("face_busy_seconds_total", "Channel busy time", to_seconds(face.busy_time),
                       labels);
    metrics.add_sample("face_attempts_total", "Unicast attempts", face.attempt_count, labels);
    metrics.add_sample("face_failures_total", "Failed unicast attempts", face.failure_count,
                       labels);
  }
  for (const auto& [reason, count] : status.drops) {
    metrics.add_sample("drops_total", "Drops by reason", count, format_label("reason", reason));
  }
  for (const auto& [event, count] : status.counters) {
    metrics.add_sample("events_total", "Other events", count, format_label("event", event));
  }
}

}  // namespace

std::string format_metrics(const NodeStatus& status, const GatewayUsage& gateway) {
  MetricList metrics;
  metrics.add_sample("ready", "1 once the directory has caught up", status.is_ready ? 1 : 0);
  if (status.battery_level) {
    metrics.add_sample("battery_ratio", "State of charge", *status.battery_level);
  }
  add_table_metrics(metrics, status);
  add_traffic_metrics(metrics, status);
  metrics.add_sample("gateway_connections", "Open connections", gateway.connection_count);
  metrics.add_sample("gateway_viewers", "Estimated HTTP players", gateway.viewer_count);
  metrics.add_sample("gateway_layer_limit", "Layers that fit the access radio",
                     gateway.layer_limit);
  metrics.add_sample("gateway_capacity_bytes_per_second", "TCP goodput of the access radio",
                     gateway.byte_capacity);
  return metrics.to_text();
}

}  // namespace ridgecast::gateway
