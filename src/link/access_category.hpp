#pragma once

#include <cstddef>
#include <cstdint>

namespace ridgecast {

/// The 802.11 EDCA queue of a frame, from the highest priority to the lowest.
enum class AccessCategory : std::uint8_t { video, best_effort, background };

inline constexpr std::size_t kAccessCategoryCount = 3;

}  // namespace ridgecast
