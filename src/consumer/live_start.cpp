#include "consumer/live_start.hpp"

#include <cmath>

#include "consumer/tuning.hpp"

namespace ridgecast {
namespace {

Duration compute_burst_lag(LivePath path) {
  return kConsumerTuning.min_target_lag +
         kConsumerTuning.lag_per_transit_time *
             (path.get_bounded_transit_time() - kConsumerTuning.fast_transit_time);
}

Duration compute_target_lag(LivePath path) {
  if (is_fast_path(path)) {
    return std::clamp(
        kConsumerTuning.min_target_lag + path.transit_time - kConsumerTuning.usual_transit_time,
        kConsumerTuning.min_target_lag,
        kConsumerTuning.get_max_initial_lag() + kConsumerTuning.fast_start_delay);
  }
  return std::max(std::min(compute_burst_lag(path), kConsumerTuning.max_playback_lag),
                  path.transit_time + kConsumerTuning.min_transit_reserve);
}

}  // namespace

bool is_fast_path(LivePath path) {
  return !path.has_long_bursts || path.transit_time <= kConsumerTuning.fast_transit_time;
}

bool is_slow_path(LivePath path) {
  return path.has_long_bursts && path.transit_time > kConsumerTuning.slow_transit_time;
}

Duration compute_max_lag(LivePath path) {
  return is_fast_path(path) ? kConsumerTuning.max_playback_lag
                            : std::max(kConsumerTuning.max_playback_lag, compute_burst_lag(path)) +
                                  kSegmentDuration;
}

Duration compute_retained_lag(LivePath path, Duration initial_lag) {
  return !is_fast_path(path) && initial_lag > kConsumerTuning.max_playback_lag
             ? initial_lag + kSegmentDuration / 2
             : 0s;
}

bool is_delivering_backlog(LivePath path, Duration silence) {
  return !is_fast_path(path) && silence < kConsumerTuning.backlog_timeout;
}

Duration compute_max_backlog_lag(LivePath path, Duration silence) {
  return is_delivering_backlog(path, silence) ? kConsumerTuning.max_backlog_lag
                                              : compute_max_lag(path);
}

LiveStart::LiveStart(SegmentNumber reference, TimePoint published_at, LivePath path)
    : origin_time_(published_at - std::int64_t{reference} * kSegmentDuration),
      path_(path),
      target_lag_(compute_target_lag(path)) {}

std::int64_t LiveStart::choose_segment(TimePoint now) const {
  const Duration lag = std::min(target_lag_ - kConsumerTuning.fast_start_delay,
                                kConsumerTuning.get_max_initial_lag());
  const auto find_segment = [&](Duration age) {
    return static_cast<std::int64_t>(
        std::floor(to_seconds(now - age - origin_time_) / to_seconds(kSegmentDuration)));
  };
  if (!is_slow_path(path_)) return find_segment(lag);
  // The viewer waits for the lag in place of fetching a backlog.
  return std::clamp<std::int64_t>(path_.first_segment,
                                  find_segment(std::max(lag, target_lag_ - kSegmentDuration)),
                                  find_segment(lag) + 1);
}

StartWindow LiveStart::choose_window(std::int64_t segment, TimePoint requested_at,
                                     Random& random) const {
  const TimePoint published_at = origin_time_ + segment * kSegmentDuration;
  const bool is_cold = segment <= path_.first_segment && !is_fast_path(path_);
  const Duration max_delay = is_cold && is_slow_path(path_)
                                 ? kConsumerTuning.max_cold_start_delay
                                 : std::clamp(target_lag_ - kConsumerTuning.get_max_initial_lag(),
                                              kConsumerTuning.fast_start_delay, kMaxStartDelay);
  // Without the jitter, all delayed sessions would request each segment at the same instant.
  const Duration lag =
      std::min(target_lag_ + random.draw_duration(0s, kConsumerTuning.fast_start_delay),
               std::max(kConsumerTuning.max_playback_lag, target_lag_));
  return {std::clamp(requested_at + max_delay, published_at + kConsumerTuning.min_first_segment_lag,
                     published_at + lag),
          is_cold ? requested_at + kConsumerTuning.max_cold_start_delay : TimePoint{},
          is_fast_path(path_) ? requested_at + kMaxStartDelay : TimePoint{}};
}

}  // namespace ridgecast
