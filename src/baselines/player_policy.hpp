#pragma once

#include "consumer/layer_policy.hpp"

namespace ridgecast::baselines {

struct PlayerOptions {
  /// How long before it is due a segment is requested.
  Duration live_buffer;
  Duration clip_buffer;
  /// With no more buffer than this, the player fetches the base layer alone.
  Duration reservoir;
  /// The share of the buffer above the reservoir that one download may be expected to take.
  double safety_factor;
  std::size_t throughput_sample_count = 4;
  /// Expect the lowest of the recent throughputs, instead of their harmonic mean.
  bool uses_lowest_throughput = false;
};

/// A buffer-based player that chooses alone. It drops layers at once and adds one for each segment.
/// `total_kbps[i]` is the whole rate of quality i + 1.
std::unique_ptr<LayerPolicy> create_player_policy(const Stream& stream,
                                                  std::vector<std::uint32_t> total_kbps,
                                                  const PlayerOptions& options);

}  // namespace ridgecast::baselines
