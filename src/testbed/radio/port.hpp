#pragma once

#include "testbed/radio/traffic.hpp"

namespace ridgecast::testbed {

/// The combined effect of the active faults on one node's links.
struct LinkFaults {
  /// Frames pass only between nodes with equal keys.
  std::uint64_t partition_key = 0;
  /// If not negative, replaces the mean loss of each link to or from the node.
  float loss_rate = -1;
  float corrupt_rate = 0;
};

/// What a node's LinkDevice knows about its port.
struct DeviceSettings {
  LinkProperties properties;
  /// Broadcasts wait for the next DTIM beacon, outside the queue.
  bool are_broadcasts_held = false;
  /// The driver reports the outcome of each unicast frame, and counts attempts for each neighbour.
  bool has_transmit_status = true;
  /// The configured time between an access point's DTIM beacons; zero on any other port.
  Duration dtim_period{};
  bool is_wireless = false;
  bool is_access_point = false;
  /// A phone's pole. It changes with each `retuned` notification.
  NodeIndex associated_pole = kNoPole;
};

/// One node's attachment to a medium: a radio, or one end of a wire.
struct Port {
  NodeIndex node = 0;
  FaceId face = 0;
  /// False while the node is killed or paused, or the radio retunes.
  bool is_active = false;
  std::uint16_t medium_index = 0;
  LinkFaults faults;
  DeviceSettings device;
  /// The snapshot that the node may read. `sampled_at` counts from the start of the run.
  LinkStatistics statistics;
};

inline bool is_partitioned(const Port& sender, const Port& receiver) {
  return sender.faults.partition_key != receiver.faults.partition_key;
}

/// Adds `frame` to the last of `submissions`, or to a new one if its port or time differs.
inline void append_submission(std::vector<Submission>& submissions, const Port& sender,
                              Duration time, ModelFrame&& frame) {
  if (submissions.empty() || submissions.back().time != time ||
      submissions.back().node != sender.node || submissions.back().face != sender.face) {
    submissions.push_back({time, sender.node, sender.face});
  }
  submissions.back().frames.push_back(std::move(frame));
}

}  // namespace ridgecast::testbed
