#pragma once

#include <boost/describe/enum.hpp>
#include <string>

#include "base/time.hpp"

namespace ridgecast {

/// The stages between a live feed's capture and its publication, in order.
BOOST_DEFINE_FIXED_ENUM_CLASS(DelayCause, std::uint8_t, source, track, encoder, daemon)

/// For how long a source has delivered only black pictures, and only silence.
struct SignalLoss {
  std::uint32_t black_seconds = 0;
  std::uint32_t silent_seconds = 0;

  /// A stage is dark, or quiet, for less time between two songs.
  bool is_black() const { return black_seconds >= 10; }
  bool is_silent() const { return silent_seconds >= 20; }
  bool operator==(const SignalLoss&) const = default;
};

/// The time from the capture of a live segment's last picture until the daemon has that segment.
struct FeedDelay {
  Duration duration{};
  /// The stage that took the largest part of `duration`.
  DelayCause cause = DelayCause::encoder;
  /// As of the same segment.
  SignalLoss signal_loss{};

  bool is_late() const { return duration >= 3s; }
  bool operator==(const FeedDelay&) const = default;
};

/// Returns text such as "5.2 s late: CAUSE. REMEDY.", for the crew and the operator.
std::string describe_late_feed(const FeedDelay& delay);

}  // namespace ridgecast
