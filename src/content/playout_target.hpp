#pragma once

#include "content/segment_slice.hpp"

namespace ridgecast {

/// How one segment plays. By default, all of it in real time.
struct SegmentPlayback {
  /// The rates of a live feed. Beyond them, a change of tempo is audible.
  static constexpr double kMinRate = 0.95;
  static constexpr double kMaxRate = 1.05;

  /// Only a session's first segment can start part-way.
  Duration start_offset{};
  double rate = 1;
  /// `start_offset` counts from its start.
  SegmentSlice slice;

  Duration get_play_time() const {
    return from_seconds(to_seconds(slice.get_duration() - start_offset) / rate);
  }
};

/// How far behind the camera one viewer plays a live feed, and every buffer threshold that follows
/// from that. The defaults are the highest that a DelayController chooses, and apply to replays.
/// journal/playout-cursor.md has the measurements.
struct PlayoutTarget {
  static constexpr Duration kMaxDelay = 6900ms;
  static constexpr Duration kMaxReserve = 2s;

  /// From the capture of a picture to its playback. It must exceed get_part_duration().
  Duration delay = kMaxDelay;
  /// The part of `delay` that is kept for the last hop. It must be positive.
  Duration reserve = kMaxReserve;
  /// A further part, in which the access radio sends the segment to the feed's other viewers.
  Duration burst_time{};
  /// A viewer starts with a segment that is at most this much closer to the camera.
  Duration start_wait = 1500ms;
  /// A page that would start closer to the camera waits, and from there on plays more slowly.
  Duration min_delay = delay;
  /// A viewer that would play further behind skips ahead.
  Duration max_delay = 8s;
  /// The number of parts in which the viewer gets each segment, or 1 for whole segments.
  unsigned part_count = 1;
  /// The buffer that a change of pole takes, if that has been estimated.
  Duration roam_time{};

  /// Returns how long the camera captures before it publishes what the viewer is sent at once.
  constexpr Duration get_part_duration() const { return kSegmentDuration / part_count; }

  /// Returns `reserve` relative to kMaxReserve. Each threshold is proportional to it.
  constexpr double get_scale() const { return to_seconds(reserve) / to_seconds(kMaxReserve); }
  /// Converts a buffered time at kMaxReserve to this target.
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
  /// Other viewers' enhancement layers leave this viewer's base layer this much slack. It falls
  /// faster than `reserve`, which is short only on a radio whose queue drains quickly.
  constexpr Duration get_reserved_slack() const { return scale_time(scale_time(1s)); }
  /// Cached enhancement layers are sent down to this buffer. Under 1% of transfers take 1 s.
  constexpr Duration get_cached_layers_reserve() const { return scale_time(1500ms); }
  /// A segment waits for its enhancement layers until this much buffer is left.
  constexpr Duration get_enhancement_reserve() const { return reserve + burst_time; }
  /// A viewer with less buffer waits for no enhancement layer.
  constexpr Duration get_min_enhancement_buffer() const { return scale_time(2500ms) + burst_time; }
  /// A segment that is due later than this, beyond the margin, needs no airtime yet.
  constexpr Duration get_urgency_horizon() const { return scale_time(3s); }
  /// The buffer, just after a segment, that covers a phone's retune and its page's silence timeout.
  constexpr Duration get_min_move_buffer() const {
    return std::max(kSegmentDuration + scale_time(1400ms), roam_time + 500ms);
  }
};

/// A node sees its own roams, so it needs less delay than a page. Its `max_delay` leaves room for
/// the error in its estimate of the publication time.
inline constexpr PlayoutTarget kNodeTarget{
    .delay = 5400ms, .start_wait = 700ms, .max_delay = 7800ms};

}  // namespace ridgecast
