#pragma once

#include <map>

#include "base/random.hpp"
#include "content/playout_target.hpp"
#include "content/segment_transport.hpp"

namespace ridgecast {

/// Returns true if `path` needs no more delay than a viewer's own target gives.
bool is_fast_path(LivePath path);
/// Returns true if `path` takes so long that it probably has no room for a backlog.
bool is_slow_path(LivePath path);
/// Returns true if `path` is slow and delivered a segment `silence` ago. A viewer must not skip
/// then: newer segments would queue behind the backlog that the other viewers still request.
bool is_delivering_backlog(LivePath path, Duration silence);

/// What a node has measured of a running feed.
struct LiveFeed {
  /// When the camera began to capture segment 0.
  TimePoint origin;
  LivePath path;

  static TimePoint compute_origin(SegmentNumber segment, TimePoint published_at) {
    return published_at - (std::int64_t{segment} + 1) * kSegmentDuration;
  }
  TimePoint get_capture_time(std::int64_t segment) const {
    return origin + segment * kSegmentDuration;
  }
};

/// Returns nothing until `transport` knows a publication time of `stream`.
std::optional<LiveFeed> find_live_feed(const SegmentTransport& transport, StreamId stream);

/// A viewer regards a slower start as a fault.
inline constexpr Duration kMaxStartDelay = 1850ms;

/// Playback starts within this window, as soon as the second segment has arrived too.
struct StartWindow {
  TimePoint earliest;
  TimePoint latest;
  /// A first segment that has arrived by this time waits no longer for the second.
  TimePoint prompt_limit;
};

/// One viewer's playout, for a node's Session and for a page's SegmentPusher: its next segment, its
/// buffer, where it joins a live feed and when it skips. It has no clock and does no I/O. Every
/// delay counts from the camera's capture.
class PlayoutCursor {
 public:
  explicit PlayoutCursor(PlayoutTarget target) : target_(target), max_delay_(target.max_delay) {}

  const PlayoutTarget& get_target() const { return target_; }
  /// `target.max_delay` must be that of the constructor's target.
  void set_target(const PlayoutTarget& target) { target_ = target; }

  // The position.

  bool has_position() const { return next_segment_.has_value(); }
  /// Returns 0 without a position.
  SegmentNumber get_next_segment() const { return next_segment_.value_or(0); }
  /// Returns how many quarters of that segment the viewer has got in parts.
  unsigned get_next_quarter() const { return next_quarter_; }
  /// Returns true once the viewer has got a segment.
  bool has_started() const { return has_started_; }
  /// Returns true if the next segment will replace the buffer.
  bool is_jump() const { return is_jump_; }
  /// Returns the segment after the last one of `stream` that was delivered, or 0 if none was.
  SegmentNumber get_resume_segment(StreamId stream) const;
  bool has_delivered_segments() const { return !resume_segments_.empty(); }
  /// `segment` will follow the buffer.
  void move_to(SegmentNumber segment, unsigned quarter = 0) {
    next_segment_ = segment;
    next_quarter_ = quarter;
  }
  /// `segment` will replace the buffer. Without one, a position in another version will.
  void jump_to(std::optional<SegmentNumber> segment);
  /// Starts anew with `segment`, which plays no sooner than `start_at`.
  void restart_at(SegmentNumber segment, TimePoint start_at);
  /// The viewer got its earlier segments elsewhere.
  void mark_started() { has_started_ = true; }
  /// Adds the next segment of `stream`, or the slice of it in `playback`, to the buffer.
  void record_delivery(StreamId stream, TimePoint now, SegmentPlayback playback = {});

  // The buffer.

  /// Returns when the buffer runs or ran out. Before the start, that is when the wait began or
  /// ends.
  TimePoint get_buffer_end() const { return buffer_end_; }
  void set_buffer_end(TimePoint end) { buffer_end_ = end; }
  /// While `paused_at` is set, the buffer stays as it was at that time.
  void set_pause_time(std::optional<TimePoint> paused_at) { paused_at_ = paused_at; }
  Duration get_buffered_time(TimePoint now) const;
  /// Returns how long it is until the next segment would play.
  Duration get_time_until_due(TimePoint now) const {
    return is_jump_ ? 0s : get_buffered_time(now);
  }
  Duration get_stalled_time(TimePoint now) const { return std::max(now - buffer_end_, 0us); }

  // The start in a live feed, which fixes the time that every later segment has to cross the mesh.

  /// Returns the least delay of a segment with which the viewer starts behind `path`.
  Duration compute_min_start_delay(LivePath path) const;
  /// Returns the newest segment that is old enough to start with at `now`; it may be negative. Only
  /// behind a slow path can it follow `edge`, since that segment is already on its way.
  std::int64_t choose_start_segment(const LiveFeed& feed, SegmentNumber edge, TimePoint now) const;
  /// Returns when to play `segment`, for a viewer who has waited since `requested_at`.
  StartWindow choose_start_window(const LiveFeed& feed, std::int64_t segment,
                                  TimePoint requested_at, Random& random) const;
  /// Returns how long playback should yet wait for the target's `min_delay`.
  Duration compute_hold_time(const LiveFeed& feed, TimePoint now) const;
  /// The first segment plays after `hold_time`, but within `max_wait` of the viewer's request.
  void hold_playback(Duration hold_time, Duration max_wait, TimePoint now);

  /// Returns how much of a first segment to omit so that it plays at the target delay.
  Duration compute_start_offset(const LiveFeed& feed, TimePoint now) const;
  /// Returns the rate of the next segment that moves the delay towards the target, if it starts at
  /// `start_offset`.
  double choose_playback_rate(const LiveFeed& feed, Duration start_offset, TimePoint now) const;

  // The delay limit.

  /// Returns the delay at which the next segment would play.
  Duration compute_delay(const LiveFeed& feed, TimePoint now) const;
  /// Returns the delay from which the viewer can skip and still receive the next segments in time.
  /// `silence` is set if it awaits a backlog, and is how long it has received nothing.
  Duration compute_max_delay(LivePath path, std::optional<Duration> silence = {}) const;
  /// Keeps a viewer who starts at `delay` from skipping. A path that needed a long delay once is
  /// likely to need it again.
  void retain_delay(LivePath path, Duration delay);
  /// The same for a `delay` that skips have failed to lower.
  void accept_delay(Duration delay) { max_delay_ = delay + kSegmentDuration; }
  /// Returns true if a skip has been attempted since the last delivery.
  bool is_skipping() const { return skip_count_ > 0; }
  /// Counts an attempt to skip. Returns false if newer segments have been just as late: the path
  /// then has no room to catch up, and the late one must play.
  bool try_count_skip();
  /// Forgets the earlier attempts, and counts one if `is_skipping`.
  void set_skipping(bool is_skipping) { skip_count_ = is_skipping ? 1 : 0; }

 private:
  /// Returns `target_`, unless `path` dictates the delay.
  const PlayoutTarget& choose_target(LivePath path) const;
  Duration compute_target_delay(LivePath path) const;

  PlayoutTarget target_;
  std::optional<SegmentNumber> next_segment_;
  unsigned next_quarter_ = 0;
  std::map<StreamId, SegmentNumber> resume_segments_;
  bool has_started_ = false;
  bool is_jump_ = false;
  TimePoint buffer_end_;
  TimePoint hold_end_;
  std::optional<TimePoint> paused_at_;
  /// The delay limit on a fast path.
  Duration max_delay_;
  unsigned skip_count_ = 0;
};

}  // namespace ridgecast
