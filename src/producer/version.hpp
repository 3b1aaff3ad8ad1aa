#pragma once

#include "base/random.hpp"
#include "base/result.hpp"

namespace ridgecast::producer {

/// Returns a version above `highest_known`, whatever `unix_time` is. Its low bits are random, so
/// two publishers that cannot hear each other do not choose the same one; `unix_time` orders theirs
/// if both clocks are right. If `is_isolated` is true, it also skips the versions that the mesh is
/// likely to hold unseen.
Result<std::uint64_t> choose_version(std::uint64_t highest_known, bool is_isolated,
                                     std::chrono::seconds unix_time, Random& random);

/// Returns false if the wall clock reads `unix_time`, but `min_time` or the version `highest_known`
/// shows that it is behind.
bool is_clock_plausible(std::chrono::seconds unix_time, std::chrono::seconds min_time,
                        std::uint64_t highest_known);

}  // namespace ridgecast::producer
