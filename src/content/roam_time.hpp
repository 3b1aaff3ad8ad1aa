#pragma once

#include "base/time.hpp"

namespace ridgecast {

/// The time between a base layer's arrival and its playback that covers the loss of a pole with an
/// ordinary phone: 1 s of missed beacons and a retune.
inline constexpr Duration kMinRoamTime = 1500ms;
inline constexpr Duration kMaxRoamTime = 2900ms;

}  // namespace ridgecast
