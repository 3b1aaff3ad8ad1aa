#include "consumer/playout_cursor.hpp"

#include <cmath>

#include "consumer/tuning.hpp"

namespace ridgecast {
namespace {

/// Starting on a segment boundary adds up to one segment duration to this delay.
constexpr Duration get_max_initial_delay(const PlayoutTarget& target) {
  return target.max_delay - kSegmentDuration;
}

Duration compute_burst_delay(LivePath path) {
  return kNodeTarget.delay +
         kConsumerTuning.delay_per_transit_time *
             (path.get_bounded_transit_time() - kConsumerTuning.fast_transit_time);
}

}  // namespace

bool is_fast_path(LivePath path) {
  return !path.has_long_bursts || path.transit_time <= kConsumerTuning.fast_transit_time;
}

bool is_slow_path(LivePath path) {
  return path.has_long_bursts && path.transit_time > kConsumerTuning.slow_transit_time;
}

bool is_delivering_backlog(LivePath path, Duration silence) {
  return !is_fast_path(path) && silence < kConsumerTuning.backlog_timeout;
}

std::optional<LiveFeed> find_live_feed(const SegmentTransport& transport, StreamId stream) {
  const auto published_at = transport.estimate_publication_time({stream, 0});
  if (!published_at) return std::nullopt;
  return LiveFeed{LiveFeed::compute_origin(0, *published_at), transport.get_live_path(stream)};
}

SegmentNumber PlayoutCursor::get_resume_segment(StreamId stream) const {
  const auto found = resume_segments_.find(stream);
  return found == resume_segments_.end() ? 0 : found->second;
}

void PlayoutCursor::jump_to(std::optional<SegmentNumber> segment) {
  next_segment_ = segment;
  next_quarter_ = 0;
  is_jump_ = has_started_;
  if (!segment) max_delay_ = target_.max_delay;
}

void PlayoutCursor::restart_at(SegmentNumber segment, TimePoint start_at) {
  move_to(segment);
  has_started_ = is_jump_ = false;
  buffer_end_ = start_at;
  max_delay_ = target_.max_delay;
  skip_count_ = 0;
}

void PlayoutCursor::record_delivery(StreamId stream, TimePoint now, SegmentPlayback playback) {
  buffer_end_ = paused_at_.value_or(now) + get_time_until_due(now) + playback.get_play_time();
  const SegmentNumber successor = resume_segments_[stream] = get_next_segment() + 1;
  playback.slice.is_last() ? move_to(successor)
                           : move_to(successor - 1, playback.slice.end_quarter);
  has_started_ = true;
  is_jump_ = false;
  skip_count_ = 0;
}

Duration PlayoutCursor::get_buffered_time(TimePoint now) const {
  return std::max(buffer_end_ - paused_at_.value_or(now), 0us);
}

const PlayoutTarget& PlayoutCursor::choose_target(LivePath path) const {
  return is_fast_path(path) ? target_ : kNodeTarget;
}

Duration PlayoutCursor::compute_target_delay(LivePath path) const {
  if (is_fast_path(path)) {
    // Up to this delay, a node still starts within its `start_wait`.
    const Duration max_delay = get_max_initial_delay(kNodeTarget) + kNodeTarget.start_wait;
    return std::max(target_.delay,
                    std::min(target_.delay + path.transit_time - kConsumerTuning.usual_transit_time,
                             max_delay));
  }
  return std::max(std::min(compute_burst_delay(path), kNodeTarget.max_delay),
                  kSegmentDuration + path.transit_time + kConsumerTuning.min_transit_reserve);
}

Duration PlayoutCursor::compute_min_start_delay(LivePath path) const {
  const PlayoutTarget& target = choose_target(path);
  return std::min(compute_target_delay(path) - target.start_wait, get_max_initial_delay(target));
}

std::int64_t PlayoutCursor::choose_start_segment(const LiveFeed& feed, SegmentNumber edge,
                                                 TimePoint now) const {
  const auto find_segment = [&](Duration delay) {
    return static_cast<std::int64_t>(
        std::floor(to_seconds(now - delay - feed.origin) / to_seconds(kSegmentDuration)));
  };
  const Duration min_delay = compute_min_start_delay(feed.path);
  if (!is_slow_path(feed.path)) return std::min<std::int64_t>(find_segment(min_delay), edge);
  // The viewer waits for the delay in place of fetching a backlog.
  const std::int64_t segment = std::clamp<std::int64_t>(
      feed.path.first_segment,
      find_segment(std::max(min_delay, compute_target_delay(feed.path) - kSegmentDuration)),
      find_segment(min_delay) + 1);
  return std::min(segment, std::int64_t{edge} + 1);
}

StartWindow PlayoutCursor::choose_start_window(const LiveFeed& feed, std::int64_t segment,
                                               TimePoint requested_at, Random& random) const {
  const PlayoutTarget& target = choose_target(feed.path);
  const Duration target_delay = compute_target_delay(feed.path);
  const TimePoint captured_at = feed.get_capture_time(segment);
  const bool is_cold = segment <= feed.path.first_segment && !is_fast_path(feed.path);
  const Duration max_wait =
      is_cold && is_slow_path(feed.path)
          ? kConsumerTuning.max_cold_start_delay
          : std::min(std::max(target_delay - get_max_initial_delay(target), target.start_wait),
                     kMaxStartDelay);
  // Without the jitter, all delayed sessions would request each segment at the same instant.
  const Duration delay = std::min(target_delay + random.draw_duration(0s, target.start_wait),
                                  std::max(target.max_delay, target_delay));
  const Duration min_delay = kSegmentDuration + kConsumerTuning.min_first_segment_lag;
  return {std::min(std::max(requested_at + max_wait, captured_at + min_delay), captured_at + delay),
          is_cold ? requested_at + kConsumerTuning.max_cold_start_delay : TimePoint{},
          is_fast_path(feed.path) ? requested_at + kMaxStartDelay : TimePoint{}};
}

Duration PlayoutCursor::compute_hold_time(const LiveFeed& feed, TimePoint now) const {
  if (has_started_) return std::max(hold_end_ - now, 0us);
  const Duration min_delay = is_fast_path(feed.path) ? target_.min_delay : target_.delay;
  return std::max(min_delay - compute_delay(feed, now), 0us);
}

Duration PlayoutCursor::compute_start_offset(const LiveFeed& feed, TimePoint now) const {
  if (has_started_ || !is_fast_path(feed.path)) return 0s;
  return std::clamp(compute_delay(feed, now) - target_.delay, 0us,
                    kSegmentDuration - target_.start_wait);
}

double PlayoutCursor::choose_playback_rate(const LiveFeed& feed, Duration start_offset,
                                           TimePoint now) const {
  const Duration excess = compute_delay(feed, now) - start_offset - compute_target_delay(feed.path);
  if (excess < -kConsumerTuning.max_delay_deficit) return SegmentPlayback::kMinRate;
  // A delay that a slow path has forced on the viewer is likely to be needed again.
  const bool is_delay_retained = !is_fast_path(feed.path) || max_delay_ > target_.max_delay;
  return excess > kConsumerTuning.max_delay_excess && !is_delay_retained ? SegmentPlayback::kMaxRate
                                                                         : 1;
}

void PlayoutCursor::hold_playback(Duration hold_time, Duration max_wait, TimePoint now) {
  buffer_end_ = hold_end_ = std::min(paused_at_.value_or(now) + hold_time, buffer_end_ + max_wait);
}

Duration PlayoutCursor::compute_delay(const LiveFeed& feed, TimePoint now) const {
  return now + get_time_until_due(now) - feed.get_capture_time(get_next_segment()) -
         SegmentSlice{next_quarter_}.get_start_time();
}

Duration PlayoutCursor::compute_max_delay(LivePath path, std::optional<Duration> silence) const {
  if (is_fast_path(path)) return max_delay_;
  const Duration path_delay = silence && is_delivering_backlog(path, *silence)
                                  ? kConsumerTuning.max_backlog_lag
                                  : std::max(kNodeTarget.max_delay, compute_burst_delay(path));
  return std::max(max_delay_, path_delay + kSegmentDuration);
}

void PlayoutCursor::retain_delay(LivePath path, Duration delay) {
  if (!is_fast_path(path) && delay > kNodeTarget.max_delay)
    max_delay_ = std::max(max_delay_, delay + kSegmentDuration / 2);
}

bool PlayoutCursor::try_count_skip() { return skip_count_++ < kConsumerTuning.max_skip_count; }

}  // namespace ridgecast
