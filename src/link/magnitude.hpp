#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

// A bid, price or viewer count travels as one byte on a logarithmic scale; 0 stands for zero.

namespace ridgecast {

inline constexpr double kMagnitudeStepsPerDoubling = 8;
inline constexpr double kUnitMagnitudeStep = 64;

inline std::uint8_t encode_magnitude(double value) {
  const double step = kUnitMagnitudeStep + kMagnitudeStepsPerDoubling * std::log2(value);
  return static_cast<std::uint8_t>(std::clamp(std::round(step), 0.0, 255.0));
}

inline float decode_magnitude(std::uint8_t step) {
  if (step == 0) return 0;
  return static_cast<float>(std::exp2((step - kUnitMagnitudeStep) / kMagnitudeStepsPerDoubling));
}

}  // namespace ridgecast
