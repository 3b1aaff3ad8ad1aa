#include "gateway/metrics.hpp"

namespace ridgecast::gateway {
namespace {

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
    const MetricList::Labels labels{{"face", std::to_string(index)}};
    metrics.add_sample("face_busy_seconds_total", "Channel busy time", to_seconds(face.busy_time),
                       labels);
    metrics.add_sample("face_attempts_total", "Unicast attempts", face.attempt_count, labels);
    metrics.add_sample("face_failures_total", "Failed unicast attempts", face.failure_count,
                       labels);
  }
  for (const auto& [reason, count] : status.drops) {
    metrics.add_sample("drops_total", "Drops by reason", count, {{"reason", std::string(reason)}});
  }
  for (const auto& [event, count] : status.counters) {
    metrics.add_sample("events_total", "Other events", count, {{"event", std::string(event)}});
  }
}

}  // namespace

void add_local_metrics(MetricList& metrics, const NodeStatus& status, const GatewayUsage& gateway) {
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
}

}  // namespace ridgecast::gateway
