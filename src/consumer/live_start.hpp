#pragma once

#include "base/random.hpp"
#include "content/segment_transport.hpp"

namespace ridgecast {

/// Returns true if `path` needs no more lag than a quick start gives.
bool is_fast_path(LivePath path);
/// Returns true if `path` takes so long that it probably has no room for a backlog.
bool is_slow_path(LivePath path);

/// Returns the lag from which a viewer can skip a segment and still receive the next ones in time.
Duration compute_max_lag(LivePath path);
/// Returns that lag for a viewer who awaits a backlog, and has received nothing for `silence`.
Duration compute_max_backlog_lag(LivePath path, Duration silence);
/// Returns true if `path` is slow and delivered a segment `silence` ago. A viewer must not skip
/// then: newer segments would queue behind the backlog that the other viewers still request.
bool is_delivering_backlog(LivePath path, Duration silence);
/// Returns the lag up to which a viewer who started at `initial_lag` on `path` never skips. A path
/// that needed a long lag once is likely to need it again.
Duration compute_retained_lag(LivePath path, Duration initial_lag);

/// A viewer regards a slower start as a fault.
inline constexpr Duration kMaxStartDelay = 1850ms;

/// Playback starts within this window, as soon as the second segment has arrived too.
struct StartWindow {
  TimePoint earliest;
  TimePoint latest;
  /// A first segment that has arrived by this time waits no longer for the second.
  TimePoint prompt_limit;
};

/// Chooses where and when a viewer starts a live feed. That fixes the lag between the publication
/// and the playback of every later segment, which is all the time that it has to cross the mesh.
class LiveStart {
 public:
  /// Segment `reference` was published at `published_at`.
  LiveStart(SegmentNumber reference, TimePoint published_at, LivePath path);

  /// Returns the newest segment that is old enough to start with at `now`. It may be negative, or
  /// beyond the end of a feed that has stopped.
  std::int64_t choose_segment(TimePoint now) const;
  /// Returns when to play `segment`, for a viewer who has waited since `requested_at`.
  StartWindow choose_window(std::int64_t segment, TimePoint requested_at, Random& random) const;

 private:
  /// The publication time of segment 0.
  TimePoint origin_time_;
  LivePath path_;
  Duration target_lag_;
};

}  // namespace ridgecast
