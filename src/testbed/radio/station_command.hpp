#pragma once

#include "link/link_device.hpp"

namespace ridgecast::testbed {

/// A command to hostapd. It travels from a node to its radio as a frame addressed to the station,
/// so that it keeps its order among the node's other frames. Only `move` is then transmitted.
struct StationCommand {
  enum class Type : std::uint8_t { move, disassociate };

  Type type{};
  std::vector<AccessPointId> candidates;
};

Frame encode_station_command(const StationCommand& command);
bool is_station_command(const Frame& frame);
/// Requires is_station_command(`frame`).
StationCommand decode_station_command(const Frame& frame);

}  // namespace ridgecast::testbed
