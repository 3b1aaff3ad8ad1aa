#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "base/time.hpp"

namespace ridgecast::night {

inline constexpr Duration kMinTurnLength = 1min;
/// A distant copy is made again once its pole has been silent for 30 minutes.
inline constexpr Duration kMaxTurnLength = 25min;
inline constexpr Duration kDefaultTurnLength = 20min;
inline constexpr std::size_t kMaxNightCount = 60;

/// Unix times.
struct Period {
  Duration start{};
  Duration end{};

  bool operator==(const Period&) const = default;
};

/// The content of a ShowKind::night document.
struct Schedule {
  /// By the signer's clock. Poles add the document's age to it, and ignore their own clocks.
  Duration signed_at{};
  Duration turn_length = kDefaultTurnLength;
  /// How far a phone can be from its pole.
  std::uint16_t range_m = 50;
  std::vector<Period> nights;

  /// Returns the turn that contains Unix time `time`. A night's last turn can be short.
  std::optional<Period> find_turn(Duration time) const;
  bool operator==(const Schedule&) const = default;
};

/// Returns for how long all poles are awake at the start of a turn, to route and to catch up.
constexpr Duration get_settling_time(Duration turn_length) {
  return std::min<Duration>(turn_length / 6, 2min);
}

/// Returns the time after that over which poles decide, the emptiest battery first.
constexpr Duration get_election_time(Duration turn_length) {
  return std::min<Duration>(turn_length / 6, 1min);
}

Bytes encode_schedule(const Schedule& schedule);
/// Returns nothing for an empty, malformed or out-of-range schedule.
std::optional<Schedule> decode_schedule(ByteSpan bytes);

}  // namespace ridgecast::night
