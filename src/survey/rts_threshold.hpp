#pragma once

#include <algorithm>
#include <cstddef>

namespace ridgecast {

/// Returns the payload bytes above which a backbone radio of `unicast_mbps` uses RTS/CTS: those of
/// 64 µs. A shorter transmission, such as the retry of an aggregate's last two frames, takes about
/// as long as a failed handshake. Requests have no handshake at any rate.
constexpr std::size_t compute_backbone_rts_threshold(double unicast_mbps) {
  return std::max<std::size_t>(static_cast<std::size_t>(8 * unicast_mbps), 500);
}

}  // namespace ridgecast
