#pragma once

#include "cache/content_store.hpp"
#include "forwarder/options.hpp"
#include "forwarder/stream_table.hpp"
#include "link/link_layer.hpp"
#include "node/node.hpp"

namespace ridgecast {

/// The node's services and the tables that all stages of the forwarder share.
struct ForwarderContext : TransportContext {
  ForwarderOptions options;
  ContentStore store{config.cache_bytes, options.cache_policy};
  StreamTable streams;
  /// The most layers that this node passes on for playback.
  unsigned max_layer_count = kMaxLayerCount;
  /// See TransportUsage.
  std::uint64_t requested_bytes = 0;
  std::uint64_t hit_bytes = 0;

  TimePoint now() const { return environment.now(); }
  bool is_phone() const { return config.role == NodeRole::phone; }
  bool is_local_node(NodeId id) const { return config.identity && config.identity->get_id() == id; }
};

}  // namespace ridgecast
