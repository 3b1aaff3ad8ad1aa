#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {

/// Rules 11 and 13: what hostapd and the driver of a pole's access radio know about its stations.
struct AccessPoint {
  struct Station {
    /// When the latest unicast frame to or from it arrived.
    RadioTime active_at{};
    /// When it left, which the pole is not told. Its power state then stays as it was.
    RadioTime left_at = RadioTime::max();
    /// Rule 17: it has announced power save until this time, to listen on other channels.
    RadioTime away_until{};

    bool has_left() const { return left_at != RadioTime::max(); }
  };
  /// The frames for one station that wait outside the radio's queue.
  struct HeldFrames {
    NodeIndex station = 0;
    /// When the first was added, or the latest was released.
    RadioTime progressed_at{};
    FrameBatch frames;
  };

  Station* find_station(NodeIndex node) {
    const auto found = stations.find(node);
    return found == stations.end() ? nullptr : &found->second;
  }

  /// Nodes with a lower index are poles.
  NodeIndex pole_count = 0;
  boost::unordered_flat_map<NodeIndex, Station> stations;
  /// In the order of their turns.
  std::vector<HeldFrames> held_frames;
  bool is_beacon_scheduled = false;
};

}  // namespace ridgecast::testbed
