#pragma once

#include <bit>

#include "base/identifiers.hpp"
#include "link/access_category.hpp"

namespace ridgecast {

/// A device sends on one unicast socket for each AccessCategory, and on one multicast socket.
using SocketIndex = std::uint8_t;
inline constexpr SocketIndex kMulticastSocket = kAccessCategoryCount;
inline constexpr SocketIndex kSocketCount = kMulticastSocket + 1;

constexpr SocketIndex select_socket(LinkAddress destination, AccessCategory category) {
  return destination == kBroadcastAddress ? kMulticastSocket : static_cast<SocketIndex>(category);
}

/// Returns about what a datagram of `wire_size` adds to SIOCOUTQ. Linux counts the memory of its
/// sk_buff: a descriptor, and a power of two that holds the payload, headers and skb_shared_info.
constexpr std::uint32_t estimate_buffer_size(std::size_t wire_size) {
  return 256 + std::bit_ceil(static_cast<std::uint32_t>(wire_size) + 448);
}

}  // namespace ridgecast
