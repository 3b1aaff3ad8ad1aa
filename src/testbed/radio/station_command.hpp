#pragma once

#include "link/link_device.hpp"

namespace ridgecast::testbed {

/// A command to hostapd. It travels from a node to its radio as a frame addressed to the station,
/// so that it keeps its order among the node's other frames. `disassociate` is not transmitted.
struct StationCommand {
  enum class Type : std::uint8_t { move, disassociate, measure };

  Type type{};
  std::vector<AccessPointId> candidates;   ///< For `move`.
  std::vector<std::uint16_t> channel_ids;  ///< For `measure`.
};

Frame encode_station_command(const StationCommand& command);
bool is_station_command(const Frame& frame);
/// Requires is_station_command(`frame`).
StationCommand decode_station_command(const Frame& frame);

/// Rule 17: a phone's answer to `measure`, with about the size of an 802.11k report.
Frame encode_beacon_report(std::span<const HeardAccessPoint> access_points);
std::vector<HeardAccessPoint> decode_beacon_report(const Frame& frame);

}  // namespace ridgecast::testbed
