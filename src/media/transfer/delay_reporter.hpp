#pragma once

#include "content/feed_delay.hpp"
#include "media/codec/transcode_options.hpp"

namespace ridgecast::media {

/// Returns the delay of a live segment that is sent to the daemon at `now`.
FeedDelay compute_feed_delay(const SegmentTiming& timing, Duration now);

/// Tells the crew when a feed becomes late, when its delay doubles or changes its cause, and when
/// it has caught up.
class DelayReporter {
 public:
  /// Returns the notice, if any, for a feed whose newest segment has `delay`.
  std::optional<std::string> record_delay(const FeedDelay& delay);

 private:
  /// Present while the feed is late.
  std::optional<FeedDelay> reported_delay_;
  /// Counts the consecutive segments that were on time.
  unsigned on_time_count_ = 0;
};

}  // namespace ridgecast::media
