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
/// An isolated publisher may have no clock, and must still pass every clock version.
constexpr std::uint64_t kIsolatedBase = std::uint64_t{1} << 51;

/// Returns 0 for a `unix_time` outside kClockRange.
std::uint64_t compute_clock_version(std::chrono::seconds unix_time) {
  const std::chrono::seconds elapsed = unix_time - kClockEpoch.time_since_epoch();
  if (elapsed < std::chrono::seconds::zero() || elapsed >= kClockRange) return 0;
  return static_cast<std::uint64_t>(elapsed.count()) << kClockRandomBitCount;
}

}  // namespace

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
  const std::uint64_t counter_version = std::max(counter << kRandomBitCount, base);
  if (clock_version > 0 && base + clock_version > (is_isolated ? counter_version : highest_known))
    return (base + clock_version) | random_bits >> (64 - kClockRandomBitCount);
  return counter_version | random_bits >> (64 - kRandomBitCount);
}

}  // namespace ridgecast::producer
