#pragma once

#include <optional>
#include <vector>

#include "survey/projection.hpp"

namespace ridgecast {

struct AssignedChannel {
  std::size_t channel_index = 0;
  /// The nearest earlier pole on this channel. The distance is infinite if there is none.
  std::size_t nearest_user = 0;
  double reuse_distance_m = HUGE_VAL;
};

/// Gives each pole in turn the access channel whose nearest earlier user is farthest away, so
/// appending a pole changes no other pole's channel. `channel_count` is at least 1. A pole with
/// a value in `fixed_channels` gets that channel instead, which may be `channel_count` or more.
std::vector<AssignedChannel> assign_channels(
    std::span<const SurveyPoint> poles, std::size_t channel_count,
    std::span<const std::optional<std::size_t>> fixed_channels = {});

}  // namespace ridgecast
