#pragma once

#include <cstddef>

namespace ridgecast {

/// The `initcwnd` of a provisioned pole's route to its phones, and of the simulated gateway's
/// sockets on the access radio. A base layer then takes two round trips in place of three, in full
/// aggregates. A phone's first receive window of 64 kB allows no more. See journal/access-edca.md.
inline constexpr std::size_t kAccessInitialWindowFrames = 44;

}  // namespace ridgecast
