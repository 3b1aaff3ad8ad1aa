#pragma once

#include <optional>

#include "base/identifiers.hpp"

namespace ridgecast {

/// The values of NodeConfig that a transport needs.
struct TransportConfig {
  NodeRole role = NodeRole::phone;
  /// Absent on a phone.
  std::optional<NodeId> local_id;
  std::size_t cache_bytes = 0;
  std::size_t pending_limit = 0;
  std::uint32_t sharing_kbps = 0;

  bool is_phone() const { return role == NodeRole::phone; }
};

}  // namespace ridgecast
