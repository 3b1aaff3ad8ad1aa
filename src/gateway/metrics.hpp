#pragma once

#include "control/status.hpp"

namespace ridgecast::gateway {

struct GatewayUsage {
  std::size_t connection_count = 0;
  std::size_t viewer_count = 0;
  unsigned layer_limit = 0;
  double byte_capacity = 0;
};

/// Returns the metrics in the Prometheus text format. None names a stream or a client.
std::string format_metrics(const NodeStatus& status, const GatewayUsage& gateway);

}  // namespace ridgecast::gateway
