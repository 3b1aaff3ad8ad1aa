#pragma once

#include <algorithm>

#include "base/identifiers.hpp"
#include "base/time.hpp"

namespace ridgecast {

/// How a live feed reaches a pole.
struct LivePath {
  /// A longer wait was an outage, and says nothing about the path.
  static constexpr Duration kMaxTransitTime = 2500ms;
  /// Long bursts cross one hop at a time, so their transit time can grow up to this.
  static constexpr Duration kMaxBurstTransitTime = 8s;

  /// About the longest recent time from a segment's publication to its arrival.
  Duration transit_time{};
  /// The pole has been requesting the feed since this segment; kAnySegment if it has not.
  SegmentNumber first_segment = kAnySegment;
  /// The links are so slow that a base layer alone keeps neighbouring hops waiting.
  bool has_long_bursts = false;
  /// Every hop offers each segment in this many parts. 1 means that viewers should use whole ones.
  std::uint8_t part_count = 1;
  /// From the capture of the newest segment's last picture to its publication.
  Duration source_delay{};
  /// Base layers have recently filled this pole's backbone channel, so any segment may be seconds
  /// late. Manifests do not carry it.
  bool is_overloaded = false;

  Duration get_max_transit_time() const {
    return has_long_bursts ? kMaxBurstTransitTime : kMaxTransitTime;
  }
  /// Returns the transit time from which timeouts and margins are derived.
  Duration get_bounded_transit_time() const { return std::min(transit_time, kMaxTransitTime); }
};

}  // namespace ridgecast
