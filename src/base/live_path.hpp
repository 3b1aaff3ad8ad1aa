#pragma once

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace ridgecast {

/// How a live feed reaches a pole.
struct LivePath {
  /// A longer wait was an outage, and says nothing about the path.
  static constexpr Duration kMaxTransitTime = 2500ms;

  /// About the longest recent time from a segment's publication to its arrival.
  Duration transit_time{};
  /// The pole has been requesting the feed since this segment; kAnySegment if it has not.
  SegmentNumber first_segment = kAnySegment;
  /// The links are so slow that a base layer alone keeps neighbouring hops waiting.
  bool has_long_bursts = false;
};

}  // namespace ridgecast
