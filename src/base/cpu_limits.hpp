#pragma once

#include <cmath>

#include "base/time.hpp"

namespace ridgecast {

/// Counts the segments that the last hop has sent to a playing browser with little buffer left.
inline constexpr const char* kLowBufferCounter = "gateway.segments_at_low_buffer";

/// What a pole's CPU has room for. CpuController sets it; the defaults limit nothing.
struct CpuLimits {
  /// The mean ceiling of all flows, relayed and served. At 2.25, one flow in four may have three
  /// layers and the others two.
  double layer_limit = HUGE_VAL;
  /// The bytes a second of base layers that the CPU can send to browsers.
  double browser_byte_rate = HUGE_VAL;
  /// False while base layers alone overload the CPU, so that overhearing must stop.
  bool is_capture_allowed = true;
  /// The loop is behind although all other load has been shed, and viewers' buffers are draining.
  bool is_late = false;
  /// The least time between two segments that the pole takes into custody, and between two that a
  /// face sends as transfers. While it is positive, the pole's own downloads wait too. It does not
  /// apply to the hand-over of a new base layer, whose camera may have the only copy.
  Duration transfer_interval{};
};

}  // namespace ridgecast
