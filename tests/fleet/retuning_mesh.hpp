#pragma once

#include "fleet/fleet_mesh.hpp"
#include "wifi/mesh_search.hpp"

namespace ridgecast::fleet {

/// A FleetMesh whose backbone radios behave as under wifi.sh and `ridgecast-pole run-mesh`. They
/// follow their daemon's settings after a delay, hear only their own channel, and scan when alone.
class RetuningMesh : public FleetMesh {
 protected:
  static constexpr WifiChannel kOldChannel{36, 80};
  /// That of the configuration "channel 40".
  static constexpr WifiChannel kNewChannel{40, 80};

  /// Each pole has a link with `loss_ratio` to the `reach` poles on each side of it.
  RetuningMesh(std::size_t pole_count, std::size_t reach, double loss_ratio, std::uint64_t seed);

  struct Radio {
    enum class State : std::uint8_t { restarting, joined, scanning };

    State state = State::joined;
    WifiChannel configured_channel = kOldChannel;
    WifiChannel channel = kOldChannel;
    /// The phase of the loop in wifi.sh that reads the settings every 2 s.
    Duration retune_delay{};
    std::optional<TimePoint> retune_time;
    /// When the restart ends, the next channel is scanned, or the schedule is updated.
    TimePoint next_step_time;
    /// From then on, the radio has its peers and its address, and the daemon has its sockets.
    TimePoint usable_time;
    int scanned_number = 0;
    std::vector<WifiChannel> beacons;
    MeshSearchSchedule schedule;
  };

  /// Returns true if frames can pass between pole 0 and pole `index` now, and both have a route.
  bool is_reachable(std::size_t index);
  std::vector<WifiChannel> list_channels() const;

  std::vector<Radio> radios_;
  /// Returns true while interference blocks the link between two poles.
  std::function<bool(std::size_t, std::size_t)> is_jammed_ = [](auto, auto) { return false; };

 private:
  void update_radios();
  void run_step(std::size_t index);
  void join_channel(std::size_t index, WifiChannel channel);
  bool has_peer_on(std::size_t index, WifiChannel channel) const;
  bool is_in_range(std::size_t first, std::size_t second) const;
  bool has_link(std::size_t first, std::size_t second) const;

  std::size_t reach_;
  Timer radio_timer_{mesh_.scheduler, [this] { update_radios(); }};
};

}  // namespace ridgecast::fleet
