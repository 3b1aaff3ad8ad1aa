#include "producer/version.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>

namespace ridgecast::producer {
namespace {

/// Leaves 25 counter bits below 2^53, up to which a JavaScript number is exact.
constexpr unsigned kRandomBitCount = 28;
constexpr std::uint64_t kMaxCounter = ~std::uint64_t{0} >> kRandomBitCount;
constexpr std::uint64_t kIsolatedIncrement = 1024;

/// A clock version is the seconds since kClockEpoch, above this many random bits.
constexpr unsigned kClockRandomBitCount = 20;
constexpr std::chrono::sys_days kClockEpoch = std::chrono::year(2026) / 1 / 1;
/// Keeps clock versions below kIsolatedBase, with room for a million increments.
constexpr std::chrono::years kClockRange{60};
/// Ten minutes. A clock that is further behind the highest version is taken to be wrong.
constexpr std::uint64_t kMaxClockLag = std::uint64_t{600} << kClockRandomBitCount;
/// An isolated publisher may have no clock, and must still pass every clock version.
constexpr std::uint64_t kIsolatedBase = std::uint64_t{1} << 51;

/// Returns 0 for a `unix_time` outside kClockRange.
std::uint64_t compute_clock_version(std::chrono::seconds unix_time) {
  const std::chrono::seconds elapsed = unix_time - kClockEpoch.time_since_epoch();
  if (elapsed < std::chrono::seconds::zero() || elapsed >= kClockRange) return 0;
  return static_cast<std::uint64_t>(elapsed.count()) << kClockRandomBitCount;
}

}  // namespace

bool is_clock_plausible(std::chrono::seconds unix_time, std::chrono::seconds min_time,
                        std::uint64_t highest_known) {
  const std::uint64_t base = highest_known >= kIsolatedBase ? kIsolatedBase : 0;
  const std::uint64_t clock_version = compute_clock_version(unix_time);
  return unix_time >= min_time && clock_version > 0 &&
         base + clock_version + kMaxClockLag >= highest_known;
}

Result<std::uint64_t> choose_version(std::uint64_t highest_known, bool is_isolated,
                                     std::chrono::seconds unix_time, Random& random) {
  const std::uint64_t counter =
      (highest_known >> kRandomBitCount) + (is_isolated ? kIsolatedIncrement : 1);
  if (counter > kMaxCounter) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("no version remains above {}; use another name, or revoke the "
                                  "key that signed that version",
                                  highest_known));
  }
  const std::uint64_t random_bits = random.draw_bits();
  const std::uint64_t base = is_isolated || highest_known >= kIsolatedBase ? kIsolatedBase : 0;
  const std::uint64_t clock_version = compute_clock_version(unix_time);
  // A counter's step would put the name's versions ahead of the clocks for minutes or days, during
  // which they would not order its publications.
  const std::uint64_t next_second = ((highest_known >> kClockRandomBitCount) + 1)
                                    << kClockRandomBitCount;
  if (clock_version > 0 && base + clock_version + kMaxClockLag >= next_second) {
    return std::max(base + clock_version, next_second) | random_bits >> (64 - kClockRandomBitCount);
  }
  return std::max(counter << kRandomBitCount, base) | random_bits >> (64 - kRandomBitCount);
}

}  // namespace ridgecast::producer
