#include "media/codec/feed_clock.hpp"

#include <utility>

#include "media/codec/conversion.hpp"
#include "media/codec/input.hpp"

namespace ridgecast::media {
namespace {

constexpr Duration kDisconnectedTimeout = 1500ms;
constexpr Duration kWindowDuration = 500ms;
/// A network's jitter causes smaller deficits.
constexpr Duration kMaxClockDeficit = 500ms;

}  // namespace

void FeedClock::begin_run() {
  aligner_ = TrackAligner(on_notice_);
  delay_meter_ = {};
  common_correction_ = previous_delay_ = {};
}

Duration FeedClock::schedule_frame(FrameTiming frame) {
  if (is_slewing_) {
    const Duration elapsed = std::clamp(frame.arrival_time - arrival_time_, {}, kWindowDuration);
    common_correction_ += duration_cast<Duration>(elapsed * kMaxSlewRate);
  }
  arrival_time_ = frame.arrival_time;
  delay_meter_.record_frame(frame);
  if (delay_meter_.is_video_clock_fast() && !std::exchange(has_reported_fast_clock_, true)) {
    on_notice_(
        "warning: the source runs faster than real time, so its viewers fall behind. Check the "
        "sender's frame rate");
  }
  frame.time += common_correction_;
  return aligner_.align_frame(frame);
}

void FeedClock::record_progress(std::int64_t frame_count, Duration now) {
  frame_count_ = frame_count;
  progress_time_ = now;
  const Duration frame_origin = arrival_time_ - get_frames_duration(frame_count);
  if (!origin_) window_start_ = arrival_time_;
  // The bound keeps a deficit that could not be made up from turning into a burst of slate.
  origin_ = std::max(origin_.value_or(frame_origin), frame_origin - kReadTimeout);
  min_deficit_ = std::min(min_deficit_, frame_origin - *origin_);
  if (arrival_time_ >= window_start_ + kWindowDuration) close_window(arrival_time_);
}

void FeedClock::close_window(Duration arrival_time) {
  const Duration deficit = std::exchange(min_deficit_, Duration::max());
  const Duration elapsed = arrival_time - std::exchange(window_start_, arrival_time);
  // The lead of a fast clock must not accumulate, or it would suppress the slate.
  if (deficit < 0s && origin_)
    *origin_ -= std::min(-deficit, duration_cast<Duration>(elapsed * kMaxSlewRate));
  // The first frame of a burst can close a window, so one window's deficit proves nothing.
  const bool was_slewing = std::exchange(is_slewing_, deficit > kMaxClockDeficit);
  // Repeated pictures are harmless, whereas gaps in the sound would damage the recording.
  const Duration delay = get_source_delay();
  if (delay > std::exchange(previous_delay_, delay) && was_slewing && is_slewing_ &&
      !aligner_.has_audio())
    aligner_.delay_video(deficit - kMaxClockDeficit);
}

std::int64_t FeedClock::take_slate_frames(bool is_connected, Duration now) {
  const Duration stall_allowance = is_connected ? kReadTimeout : 0s;
  if (!origin_ || now < progress_time_ + std::max(stall_allowance, kDisconnectedTimeout)) return 0;
  const Duration due_time = now - stall_allowance - *origin_;
  const std::int64_t count = std::max<std::int64_t>(due_time * kFrameRate / 1s - frame_count_, 0);
  frame_count_ += count;
  return count;
}

}  // namespace ridgecast::media
