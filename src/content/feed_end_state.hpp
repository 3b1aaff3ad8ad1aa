#pragma once

#include "content/stream.hpp"

namespace ridgecast {

/// Whether a viewer may be told that a stream ends at its `segment_count`.
enum class FeedEndState : std::uint8_t {
  pending,  ///< The poles are being asked, or the length is about to be raised.
  unknown,  ///< Poles that do not answer may store acknowledged segments after it.
  confirmed,
};

/// How long a player that has reached the last known segment of a feed waits for its end. A node
/// repeats a failed inventory within this time.
inline constexpr Duration kUnknownEndTimeout = 30s;

/// What the poles store of a feed whose record has no length.
struct StoredFeedLength {
  /// It is also `unknown` while the camera writes the feed.
  FeedEndState state = FeedEndState::pending;
  /// The length that was last confirmed, whatever `state` is now. Absent if the camera has answered
  /// as the feed's writer since then.
  std::optional<SegmentNumber> segment_count{};
  /// No pole was silent in the inventory that last confirmed `segment_count`.
  bool has_all_poles = false;
};

}  // namespace ridgecast
