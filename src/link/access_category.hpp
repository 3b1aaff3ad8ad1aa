#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace ridgecast {

/// The 802.11 EDCA queue of a frame, from the highest priority to the lowest.
enum class AccessCategory : std::uint8_t { video, best_effort, background };

inline constexpr std::size_t kAccessCategoryCount = 3;

/// Returns DSCP CS5, the default or CS1, which Linux maps to user priorities 5, 0 and 1.
constexpr int get_traffic_class(AccessCategory category) {
  return std::array{0xa0, 0, 0x20}[static_cast<std::size_t>(category)];
}

}  // namespace ridgecast
