#pragma once

#include <cmath>

namespace ridgecast {

/// What a pole's CPU has room for. CpuController sets it; the defaults limit nothing.
struct CpuLimits {
  /// The mean ceiling of all flows, relayed and served. At 2.25, one flow in four may have three
  /// layers and the others two.
  double layer_limit = HUGE_VAL;
  /// The bytes a second of base layers that the CPU can send to browsers.
  double browser_byte_rate = HUGE_VAL;
  /// False while base layers alone overload the CPU, so that overhearing must stop.
  bool is_capture_allowed = true;
  /// The loop is behind although all other load has been shed.
  bool is_late = false;
};

}  // namespace ridgecast
