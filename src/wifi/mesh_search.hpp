#pragma once

#include <optional>
#include <vector>

#include "base/buffer.hpp"
#include "base/time.hpp"
#include "wifi/wifi_channel.hpp"

/// When a pole scans for the site's mesh, and where it goes. See journal/backbone-radio.md.
namespace ridgecast {

/// Returns the channel that the information `elements` of a beacon announce for `mesh_id`, or
/// nothing if they belong to another network.
std::optional<WifiChannel> parse_mesh_beacon(ByteSpan elements, std::string_view mesh_id);

/// Returns the channel other than `current` that most `beacons` announce. Without one, returns
/// `current` if it has a beacon, and otherwise `configured`.
WifiChannel select_mesh_channel(const std::vector<WifiChannel>& beacons, WifiChannel current,
                                WifiChannel configured);

/// A scan takes the radio off the mesh for seconds. So a pole that reaches most of the site never
/// scans, and no forged beacon can move it.
class MeshSearchSchedule {
 public:
  static constexpr Duration kUpdateInterval = 5s;
  /// Two poles that scan at the same time cannot hear each other.
  static constexpr Duration kMaxScanJitter = 15s;
  static constexpr Duration kIsolationTimeout = 20s;
  /// Replaces kIsolationTimeout and kPartitionTimeout on a channel that only a scan has selected,
  /// where the mesh is probably about to move. It expires first, so a pole that has followed a
  /// trial pole returns to the planned channel before that pole follows it in turn.
  static constexpr Duration kUnplannedChannelTimeout = 10s;
  /// Longer than a fleet trial, in which three poles are alone on a new channel.
  static constexpr Duration kFirstMinorityTimeout = 90s;
  /// A pole that has reached most of the site is probably cut off, and still serves viewers.
  static constexpr Duration kPartitionTimeout = 600s;

  /// The radio has joined a channel. `jitter` delays the timeouts, but for an isolated pole on
  /// another channel than the planned one.
  void restart(TimePoint now, bool is_planned_channel = true, Duration jitter = {});
  /// `has_majority` is absent while the daemon does not answer. Returns true if a scan is due.
  bool update(TimePoint now, bool has_peer, std::optional<bool> has_majority);

 private:
  TimePoint last_peer_time_;
  TimePoint last_majority_time_;
  bool is_planned_channel_ = true;
  Duration minority_timeout_ = kFirstMinorityTimeout;
};

}  // namespace ridgecast
