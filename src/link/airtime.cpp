#include "link/airtime.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kFrameHeaderSize = 64;
/// A tunnel's IPv6 and TCP headers are at most this much longer than those of UDP and 802.11.
constexpr std::size_t kTunnelExtraHeaderSize = 8;
constexpr double kPreambleSeconds = 20e-6;
constexpr double kAcknowledgementSeconds = 60e-6;
constexpr double kHandshakeSeconds = 128e-6;

double compute_serialization_seconds(std::size_t wire_size, double mbps) {
  return static_cast<double>(wire_size + kFrameHeaderSize) * 8e-6 / mbps;
}

}  // namespace

double compute_unicast_seconds(const LinkProperties& link, std::optional<std::size_t> wire_size) {
  const std::size_t size = wire_size.value_or(link.mtu);
  if (link.is_point_to_point)
    return compute_serialization_seconds(size + kTunnelExtraHeaderSize, link.unicast_mbps);
  const double seconds = compute_serialization_seconds(size, link.unicast_mbps);
  const double overhead = kMeanBackoffSeconds + kPreambleSeconds + kAcknowledgementSeconds +
                          (link.rts_threshold > 0 ? kHandshakeSeconds : 0);
  return seconds + overhead / static_cast<double>(link.aggregation_frames);
}

double compute_broadcast_seconds(const LinkProperties& link, std::optional<std::size_t> wire_size) {
  if (link.is_point_to_point) return compute_unicast_seconds(link, wire_size);
  return kMeanBackoffSeconds + kPreambleSeconds +
         compute_serialization_seconds(wire_size.value_or(link.mtu), link.broadcast_mbps);
}

double estimate_transmission_time(const LinkProperties& link, bool is_broadcast,
                                  std::size_t wire_size, bool is_aggregated) {
  if (link.is_point_to_point) return compute_unicast_seconds(link, wire_size);
  if (is_broadcast) return compute_broadcast_seconds(link, wire_size) - kMeanBackoffSeconds;
  if (is_aggregated) return compute_unicast_seconds(link, wire_size);
  const bool has_handshake = link.rts_threshold > 0 && wire_size > link.rts_threshold;
  return kUnicastAttemptCount *
         (kPreambleSeconds + kAcknowledgementSeconds + (has_handshake ? kHandshakeSeconds : 0) +
          compute_serialization_seconds(wire_size, link.unicast_mbps));
}

}  // namespace ridgecast
