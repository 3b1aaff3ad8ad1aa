#pragma once

#include "base/time.hpp"
#include "content/stream.hpp"

namespace ridgecast {

/// The constants of a node's player. journal/slow-links.md has the measurements.
struct ConsumerTuning {
  // What a path adds to a PlayoutTarget. A lag counts from a segment's publication.

  /// A target delay lets a segment cross the mesh in this time, and survive a failover.
  Duration usual_transit_time = 1s;
  /// A long burst may have to wait for the one ahead of it at each hop.
  Duration fast_transit_time = 400ms;
  int delay_per_transit_time = 3;
  /// The first segment of a new feed waits only this long, since the viewer is waiting too.
  Duration min_first_segment_lag = 1200ms;
  /// How long the first viewer behind a slow path waits for the target delay.
  Duration max_cold_start_delay = 3800ms;
  Duration slow_transit_time = 1200ms;
  /// On a path that is too slow for the target's `max_delay`, the lag exceeds the transit time by
  /// this much.
  Duration min_transit_reserve = 1500ms;
  /// A skip discards the segments in transit, so a viewer keeps a backlog up to this lag, unless no
  /// segment arrives for `backlog_timeout`.
  Duration max_backlog_lag = 30s;
  /// The longest that a slow path takes for a segment. More frequent skips would abandon each one.
  Duration backlog_timeout = 6s;

  /// Within these distances of its target delay, a viewer plays in real time.
  Duration max_delay_deficit = 80ms;
  Duration max_delay_excess = 120ms;

  // Fetches and playout.

  /// A live request then reaches the camera before its segment is published.
  Duration request_lead = 5500ms;
  /// A segment is released this long before it is due, so that it reaches the player in time.
  Duration delivery_margin = 60ms;
  /// How long a fetch for a starting or stalled player runs past its due time.
  Duration urgent_timeout = 3s;
  /// Before playback, fetches start this far apart, so that they do not compete with the first.
  Duration startup_fetch_interval = 900ms;
  /// After a first segment that took longer, the player waits for the second: at most this many
  /// times the excess, and no longer than `max_startup_wait` in all.
  unsigned startup_wait_factor = 3;
  Duration max_startup_wait = 3100ms;
  /// See PlayoutCursor::try_count_skip().
  unsigned max_skip_count = 2;
  /// The longest delay before a refused fetch is repeated. A segment then gets two attempts.
  Duration max_retry_interval = 1s;

  // Lookups and skips.

  /// A name that was published a moment ago may not have reached this pole yet.
  Duration name_timeout = 3s;
  /// With no new segment for this long, the name may have a new version or be withdrawn.
  Duration arrival_timeout = kSegmentDuration + 1500ms;
  /// A whole crowd can stall at once, so the delay between its lookups grows up to this.
  Duration max_revalidation_delay = 3s;
  /// The period of the check for a new version. It reads local state and costs no airtime.
  Duration version_check_interval = 500ms;
  /// A phone can miss every broadcast of a record while its video plays on, so it also asks.
  Duration revalidation_interval = 30s;
  /// A stalled session that has fallen this far beyond its path's greatest lag skips ahead.
  Duration max_excess_lag = 1s;
};

inline constexpr ConsumerTuning kConsumerTuning;

}  // namespace ridgecast
