#pragma once

#include <cstddef>

// The caps of a node's tables, by what their keys are.

namespace ridgecast {

/// Twice the stations that 802.11 lets one radio have, since tables remember those that have left.
inline constexpr std::size_t kMaxPhoneCount = 4096;
/// The poles and publishers in radio range, whether or not they are authenticated.
inline constexpr std::size_t kMaxNearbyNodeCount = 256;
/// The live feeds that a node follows at once. A site has about ten.
inline constexpr std::size_t kMaxFeedCount = 256;

}  // namespace ridgecast
