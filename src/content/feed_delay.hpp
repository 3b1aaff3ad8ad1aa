#pragma once

#include <boost/describe/enum.hpp>
#include <string>

#include "base/time.hpp"

namespace ridgecast {

/// The stages between a live feed's capture and its publication, in order.
BOOST_DEFINE_FIXED_ENUM_CLASS(DelayCause, std::uint8_t, source, track, encoder, daemon)

/// The time from the capture of a live segment's last picture until the daemon has that segment.
struct FeedDelay {
  Duration duration{};
  /// The stage that took the largest part of `duration`.
  DelayCause cause = DelayCause::encoder;

  bool is_late() const { return duration >= 3s; }
  bool operator==(const FeedDelay&) const = default;
};

/// Returns text such as "5.2 s late: CAUSE. REMEDY.", for the crew and the operator.
std::string describe_late_feed(const FeedDelay& delay);

}  // namespace ridgecast
