#pragma once

#include "testbed/check/run_index.hpp"
#include "testbed/check/statistics.hpp"
#include "testbed/check/violations.hpp"

namespace ridgecast::testbed {

/// A session's layer changes, and its part in a herd, count only after this time.
inline constexpr Duration kSessionWarmUp = 10s;

/// The playback of one segment, or of a span of it, whose arrival was verified.
struct Playback {
  SegmentReference segment;
  Interval period;  ///< Cut off at the end of the session.
  unsigned layer_count = 0;
  Duration live_delay{};
  /// The video that was left out since the previous playback, or by too high a rate.
  Duration skipped{};
  /// Within the permitted range.
  double rate = 1;
  bool is_thinned = false;
  /// False if the previous playback has an earlier span of the same segment.
  bool is_first_span = true;
};

struct Session {
  NodeIndex node = 0;
  std::string name;
  bool is_live = false;
  Interval period;
  /// It is its viewer's first.
  bool is_first = false;
  std::vector<Playback> playbacks;
  std::string last_error;
  /// The network refused it for lack of capacity at some time.
  bool was_refused = false;
  /// When its phone was first without a pole because of a refusal.
  Duration association_refused_at = kNever;
  /// False if it began in the last 10 s, or its phone was killed, wiped or paused during it.
  bool is_counted = true;

  Duration get_startup() const;
  /// Returns the periods after startup in which nothing played.
  std::vector<Interval> list_stalls() const;
  /// Includes skipped video.
  Duration compute_frozen_time() const;
  double compute_stall_ratio() const;
  Duration compute_max_live_delay() const;
  double compute_played_kbps(const SiteSettings& settings) const;
  /// Absent for a session shorter than 30 s.
  Metric compute_switches_per_minute() const;
  /// Returns 0 while nothing plays.
  unsigned get_layer_count(Duration time) const;
  /// Returns why the session is not good: "refused", and "never_started" or any of "startup",
  /// "stall" and "delay".
  std::vector<std::string_view> list_defects() const;
  /// Returns false if it was refused, and played nothing in its first 2 s.
  bool was_admitted() const;
  bool is_good() const { return list_defects().empty(); }
};

/// Rebuilds all sessions, and checks their arrivals and playback for integrity and order.
std::vector<Session> reconstruct_sessions(const RunIndex& run, Violations& violations);

/// Checks the `digests` that a client got in `event` against what was published, and returns how
/// many layers, from the base up, are correct.
unsigned verify_arrival(const RunIndex& run, const Event& event, SegmentReference reference,
                        const LayerDigests& digests, Violations& violations);

/// Returns text such as "segment 3 of /hartwell/live/main".
std::string describe_segment(const RunIndex& run, SegmentReference reference);

}  // namespace ridgecast::testbed
