#pragma once

#include "forwarder/layer_value.hpp"
#include "link/face.hpp"

namespace ridgecast {

/// Returns how long the base layer of one segment takes, if each frame takes `frame_seconds`.
inline Duration compute_base_burst_time(const Stream& stream, double frame_seconds) {
  return from_seconds(compute_frame_rate(stream, 1) * to_seconds(kSegmentDuration) * frame_seconds);
}

/// Returns true if the base layer of `stream` occupies `face` for so long that neighbouring hops
/// must take turns.
inline bool has_long_base_burst(const Stream& stream, const Face& face) {
  constexpr Duration kMinLongBurstTime = 50ms;
  return face.get_properties().is_backbone_radio() &&
         compute_base_burst_time(stream, face.get_frame_seconds(false)) >= kMinLongBurstTime;
}

}  // namespace ridgecast
