#pragma once

#include "content/stream.hpp"

namespace ridgecast {

/// How far behind the camera one viewer plays a live feed, and every buffer threshold that follows
/// from that. The defaults are a page's. journal/playout-cursor.md has the measurements.
struct PlayoutTarget {
  static constexpr Duration kDefaultDelay = 6900ms;

  /// From the capture of a picture to its playback. It must exceed kSegmentDuration.
  Duration delay = kDefaultDelay;
  /// A viewer starts with a segment that is at most this much closer to the camera, and waits.
  Duration start_wait = 1900ms;
  /// A viewer that would play further behind skips ahead.
  Duration max_delay = 8s;

  /// Returns the time from a segment's publication to its playback, relative to the default. A live
  /// viewer cannot buffer more than that time, so each threshold is a fixed share of it.
  constexpr double get_scale() const {
    return to_seconds(delay - kSegmentDuration) / to_seconds(kDefaultDelay - kSegmentDuration);
  }
  /// Converts a buffered time at kDefaultDelay to this target.
  constexpr Duration scale_time(Duration time) const {
    return std::chrono::round<Duration>(time * get_scale());
  }
  /// The inverse of scale_time(), which makes the slack of different viewers comparable.
  constexpr Duration normalize_time(Duration time) const {
    return std::chrono::round<Duration>(time / get_scale());
  }

  /// A segment is due this long before it plays, or after a viewer with nothing to play began to
  /// wait.
  constexpr Duration get_deadline_margin() const { return scale_time(900ms); }
  /// Other viewers' enhancement layers leave this viewer's base layer this much slack.
  constexpr Duration get_reserved_slack() const { return scale_time(1s); }
  /// Cached enhancement layers are sent down to this buffer. Under 1% of transfers take 1 s.
  constexpr Duration get_cached_layers_reserve() const { return scale_time(1500ms); }
  /// A segment waits for its enhancement layers until this much buffer is left.
  constexpr Duration get_enhancement_reserve() const { return scale_time(2s); }
  /// A viewer with less buffer waits for no enhancement layer.
  constexpr Duration get_min_enhancement_buffer() const { return scale_time(2500ms); }
  /// A segment that is due later than this, beyond the margin, needs no airtime yet.
  constexpr Duration get_urgency_horizon() const { return scale_time(3s); }
  /// The buffer, just after a segment, that covers a phone's retune and its page's silence timeout.
  constexpr Duration get_min_move_buffer() const { return kSegmentDuration + scale_time(1400ms); }
};

/// A node sees its own roams, so it needs less delay than a page. Its `max_delay` leaves room for
/// the error in its estimate of the publication time.
inline constexpr PlayoutTarget kNodeTarget{
    .delay = 5400ms, .start_wait = 700ms, .max_delay = 7800ms};

}  // namespace ridgecast
