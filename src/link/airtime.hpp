#pragma once

#include "link/link_device.hpp"

// The node's one model of what a transmission costs on 802.11.

namespace ridgecast {

/// The idle time before a transmission: the interframe space and the mean backoff.
inline constexpr double kMeanBackoffSeconds = 102e-6;

/// The video in one frame of the block transport. Other traffic is counted in the same unit.
inline constexpr double kVideoBytesPerFrame = 1330;

/// Returns the channel time of one attempt to send a frame of `wire_size` bytes, by default a full
/// one, in a full aggregate.
double compute_unicast_seconds(const LinkProperties& link,
                               std::optional<std::size_t> wire_size = {});
/// Returns the usual channel time of one frame over TCP, with retries, acknowledgements and
/// backoff.
inline double compute_tcp_seconds(const LinkProperties& link) {
  return 1.8 * compute_unicast_seconds(link);
}
double compute_broadcast_seconds(const LinkProperties& link,
                                 std::optional<std::size_t> wire_size = {});

/// The radio's mean attempts for a short unicast, of which one fade takes several.
inline constexpr double kUnicastAttemptCount = 2;

/// Returns the seconds for which a frame keeps the channel busy. A unicast with `is_aggregated`
/// shares the transmission of the one before it, and any other includes the usual retries.
double estimate_transmission_time(const LinkProperties& link, bool is_broadcast,
                                  std::size_t wire_size, bool is_aggregated);

}  // namespace ridgecast
