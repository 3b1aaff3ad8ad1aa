#include "consumer/live_start.hpp"

#include <cmath>

// journal/slow-links.md has the measurements behind these constants.

namespace ridgecast {
namespace {

/// Enough for a segment to cross the mesh in kUsualTransitTime, and to survive a failover.
constexpr Duration kMinTargetLag = 3400ms;
constexpr Duration kUsualTransitTime = 1s;
/// A long burst may have to wait for the one ahead of it at each hop.
constexpr Duration kFastTransitTime = 400ms;
constexpr int kLagPerTransitTime = 3;
/// Starting on a segment boundary adds up to one segment duration to this lag.
constexpr Duration kMaxInitialLag = 3800ms;
/// The first segment of a new feed waits only this long, since the viewer is waiting too.
constexpr Duration kMinFirstSegmentLag = 1200ms;

/// How long a viewer waits for the target lag: on a fast path, and as the first viewer behind a
/// slow path.
constexpr Duration kFastStartDelay = 700ms;
constexpr Duration kMaxColdStartDelay = 3800ms;
constexpr Duration kSlowTransitTime = 1200ms;

/// With a segment's own duration, the delay from the camera is at most 8 s. The rest is for the
/// error in a node's estimate of the publication time.
constexpr Duration kMaxPlaybackLag = 5800ms;
/// A skip discards the segments in transit, so a viewer keeps a backlog up to this lag, unless no
/// segment arrives for kBacklogTimeout.
constexpr Duration kMaxBacklogLag = 30s;
constexpr Duration kBacklogTimeout = 6s;

Duration compute_burst_lag(LivePath path) {
  return kMinTargetLag + kLagPerTransitTime * (path.transit_time - kFastTransitTime);
}

Duration compute_target_lag(LivePath path) {
  if (is_fast_path(path)) {
    return std::clamp(kMinTargetLag + path.transit_time - kUsualTransitTime, kMinTargetLag,
                      kMaxInitialLag + kFastStartDelay);
  }
  return std::min(compute_burst_lag(path), kMaxPlaybackLag);
}

}  // namespace

bool is_fast_path(LivePath path) {
  return !path.has_long_bursts || path.transit_time <= kFastTransitTime;
}

bool is_slow_path(LivePath path) {
  return path.has_long_bursts && path.transit_time > kSlowTransitTime;
}

Duration compute_max_lag(LivePath path) {
  return is_fast_path(path) ? kMaxPlaybackLag
                            : std::max(kMaxPlaybackLag, compute_burst_lag(path)) + kSegmentDuration;
}

Duration compute_max_backlog_lag(LivePath path, Duration silence) {
  // While a slow path delivers its backlog, newer segments would only queue behind it.
  return !is_fast_path(path) && silence < kBacklogTimeout ? kMaxBacklogLag : compute_max_lag(path);
}

LiveStart::LiveStart(SegmentNumber reference, TimePoint published_at, LivePath path)
    : origin_time_(published_at - std::int64_t{reference} * kSegmentDuration),
      path_(path),
      target_lag_(compute_target_lag(path)) {}

std::int64_t LiveStart::choose_segment(TimePoint now) const {
  const Duration lag = std::min(target_lag_ - kFastStartDelay, kMaxInitialLag);
  const auto segment = static_cast<std::int64_t>(
      std::floor(to_seconds(now - lag - origin_time_) / to_seconds(kSegmentDuration)));
  // The viewer waits for the lag in place of fetching a backlog.
  return is_slow_path(path_) && segment < path_.first_segment ? segment + 1 : segment;
}

StartWindow LiveStart::choose_window(std::int64_t segment, TimePoint requested_at,
                                     Random& random) const {
  const TimePoint published_at = origin_time_ + segment * kSegmentDuration;
  const bool is_cold = segment <= path_.first_segment && !is_fast_path(path_);
  const Duration max_delay =
      is_cold && is_slow_path(path_)
          ? kMaxColdStartDelay
          : std::clamp(target_lag_ - kMaxInitialLag, kFastStartDelay, kMaxStartDelay);
  // Without the jitter, all delayed sessions would request each segment at the same instant.
  const Duration lag =
      std::min(target_lag_ + random.draw_duration(0s, kFastStartDelay), kMaxPlaybackLag);
  return {
      std::clamp(requested_at + max_delay, published_at + kMinFirstSegmentLag, published_at + lag),
      is_cold ? requested_at + kMaxColdStartDelay : TimePoint{},
      is_fast_path(path_) ? requested_at + kMaxStartDelay : TimePoint{}};
}

}  // namespace ridgecast
