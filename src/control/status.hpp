#pragma once

#include "node/node.hpp"

namespace ridgecast {

/// A snapshot of one node, for `ridgecast status` and the Prometheus endpoint.
struct NodeStatus {
  struct Face {
    LinkProperties properties;
    Duration busy_time{};
    /// Unicast transmissions to all stations, and those that were not acknowledged.
    std::uint64_t attempt_count = 0;
    std::uint64_t failure_count = 0;
    /// The unicasts between other nodes that the radio has lately captured in a second.
    double capture_rate = 0;
    /// The lowest rate of any station, where the driver reports rates.
    std::optional<double> min_link_mbps;
    /// Present while sleeping stations delay broadcasts: the time between DTIM beacons, and the
    /// latest one on the host's monotonic clock.
    std::optional<Duration> dtim_period;
    std::optional<Duration> last_beacon_time;
  };

  NodeRole role = NodeRole::phone;
  std::optional<NodeId> id;
  std::string label;
  ndn::Name site_prefix;
  SiteTime site_time{};
  bool is_ready = false;
  /// Poles may be asleep; see docs/night.md.
  bool is_night = false;
  std::optional<double> battery_level;
  std::vector<Face> faces;
  std::vector<NeighborInfo> neighbors;
  std::vector<RouteInfo> routes;
  TransportUsage usage;
  std::size_t pending_limit = 0;
  std::size_t cache_limit_bytes = 0;
  std::uint64_t custody_used_bytes = 0;
  std::uint64_t custody_limit_bytes = 0;
  std::vector<PublicationStatus> publications;
  /// Environment::counters, split into the drops (by reason, without "drop.") and the rest.
  std::map<std::string_view, std::uint64_t> drops;
  std::map<std::string_view, std::uint64_t> counters;
};

NodeStatus collect_status(Node& node);

}  // namespace ridgecast
