#pragma once

#include "control/status.hpp"
#include "gateway/metric_list.hpp"

namespace ridgecast::gateway {

struct GatewayUsage {
  std::size_t connection_count = 0;
  std::size_t viewer_count = 0;
  unsigned layer_limit = 0;
  double byte_capacity = 0;
};

/// Adds the metrics of this node alone. None names a stream or a client.
void add_local_metrics(MetricList& metrics, const NodeStatus& status, const GatewayUsage& gateway);

}  // namespace ridgecast::gateway
