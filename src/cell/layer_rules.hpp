#pragma once

#include "cell/player_request.hpp"

/// Every decision on how many layers a player without a node gets, in the order in which a segment
/// meets them. All are pure functions of limits and measurements that others supply.
namespace ridgecast::cell {

/// Returns how many layers the player accepts and its own link carries.
unsigned count_accepted_layers(const PlayerRequest& request);

/// What the access radio allows one viewer.
struct RadioLimits {
  /// The airtime controller's ceiling, at most count_accepted_layers().
  unsigned ceiling = kMaxLayerCount;
  bool is_channel_shared = false;
};

/// What to fetch for one request.
struct LayerPlan {
  unsigned layer_count = kMaxLayerCount;
  /// The layers to fetch ahead for the player's next requests.
  unsigned prefetch_layer_count = kMaxLayerCount;
  /// How long to wait for enhancement layers; 0 asks for the quickest answer. Absent if the player
  /// has stated neither that nor its buffer.
  std::optional<Duration> enhancement_timeout;
};

/// `radio` is absent for a player that is not on the access radio.
LayerPlan plan_layers(const PlayerRequest& request, std::optional<RadioLimits> radio);

/// Returns how many of the layers of `segment` to write, if the radio has `spare_bytes` for it.
unsigned count_sendable_layers(const Segment& segment, double spare_bytes);

/// A segment with enhancement layers that has been written and is not yet acknowledged.
struct LayeredTransfer {
  double size = 0;
  double base_size = 0;
  double outstanding_bytes = 0;
  Duration elapsed{};
};

/// Returns true if `transfer` will end after the `buffered_time` before its segment, and a new
/// connection would deliver the base layer sooner. Only a reset recalls bytes from the kernel.
bool should_cancel_layers(const LayeredTransfer& transfer, Duration buffered_time,
                          const PlayoutTarget& target);

}  // namespace ridgecast::cell
