#include "media/codec/track_aligner.hpp"

#include <utility>

#include "media/codec/conversion.hpp"
#include "media/codec/track_lag.hpp"

namespace ridgecast::media {
namespace {

/// Timestamps are trusted until the skew changes by more than this. A constant-rate MPEG-TS
/// multiplexer sends pictures up to 1 s ahead of their time, depending on their size.
constexpr Duration kMaxMultiplexingSkew = 1s;
constexpr Duration kMinTrackTimeout = kMaxMultiplexingSkew + 500ms;
/// A fragmented container's next chunk can be this many times as long as any earlier one.
constexpr int kMaxChunkGrowth = 4;
/// Each chunk reduces the longest one by this factor, which may have been a pause of the audio.
constexpr double kChunkDecay = 0.99;
/// Parsers and decoders hold this many pictures, so their delay changes with the frame rate.
constexpr int kHeldPictureCount = 4;
/// More frames than a decoder holds through a pause.
constexpr unsigned kMinSampleCount = 8;
constexpr Duration kMinWindowDuration = 250ms;
/// A longer interval between two frames is a pause, such as that of a still screen.
constexpr Duration kMaxFrameInterval = 500ms;
/// The feed waits for the held pictures of a source that sends at least one in this interval.
constexpr Duration kMaxHeldPictureInterval = 1100ms;
constexpr Duration kRoundingError = 5ms;
/// A larger correction of the audio is made at once, because resampling would take minutes.
constexpr Duration kMaxSlewedAudioCorrection = 200ms;

Duration scale_duration(Duration duration, double factor) {
  return duration_cast<Duration>(duration * factor);
}

}  // namespace

Duration TrackAligner::align_frame(const FrameTiming& frame) {
  Track& track = frame.is_audio ? audio_ : video_;
  if (frame.is_audio && chunk_start_time_) {
    const Duration chunk = video_.time.value_or(0s) - *std::exchange(chunk_start_time_, {});
    if (!baseline_ || chunk < get_interleaving_timeout())
      max_chunk_duration_ = std::max(scale_duration(max_chunk_duration_, kChunkDecay), chunk);
  }
  track.interval = std::max(frame.time - track.time.value_or(frame.time), Duration{});
  track.time = frame.time;
  apply_pending_correction(track);
  const Duration time = move_out_of_padding(track, frame);
  track.output_end =
      time + (frame.is_audio ? frame.duration : std::min(track.interval, get_frames_duration(1)));
  if (frame.is_audio) {
    new_audio_end_ = frame.time + frame.duration;
  } else if (new_audio_end_) {
    sample_skew(frame);
  }
  return time;
}

void TrackAligner::apply_pending_correction(Track& track) {
  const Duration limit = scale_duration(track.interval, track.slew_rate);
  const Duration step = std::clamp(track.pending_correction, -limit, limit);
  track.correction += step;
  track.pending_correction -= step;
}

Duration TrackAligner::move_out_of_padding(Track& track, const FrameTiming& frame) {
  const Duration time = frame.time + track.correction;
  if (track.interval > kMaxFrameInterval) track.late_frame_count = 0;
  // An audio codec's priming samples can precede the start of the run.
  const Duration tolerance = frame.is_audio ? kOverlapTolerance : kRoundingError;
  const bool is_late = time + tolerance < frame.padding_end ||
                       (track.late_frame_count > 0 && time + kRoundingError < track.output_end);
  if (!is_late) {
    track.late_frame_count = 0;
    return time;
  }
  // The first few may only have been held through a pause, which says nothing about the clock.
  const Duration free_time = std::max(frame.padding_end, track.output_end);
  if (++track.late_frame_count == kMinSampleCount) {
    track.correction += free_time - time;
    track.late_frame_count = 0;
  }
  return free_time;
}

void TrackAligner::sample_skew(const FrameTiming& picture) {
  const Duration skew = picture.time - std::exchange(new_audio_end_, {}).value_or(0s);
  chunk_start_time_ = picture.time;
  if (video_.interval > kMaxFrameInterval) {
    window_ = {};
    return;
  }
  if (window_.skews.empty()) window_.start_time = picture.time;
  window_.end_time = picture.time;
  window_.skews.push_back(skew);
  window_.max_interval = std::max(window_.max_interval, video_.interval);
  window_.min_video_lag = std::min(window_.min_video_lag, picture.arrival_time - picture.timestamp);
  if (window_.skews.size() >= kMinSampleCount &&
      picture.time >= window_.start_time + kMinWindowDuration) {
    evaluate_window(std::exchange(window_, {}));
  }
}

void TrackAligner::evaluate_window(Window window) {
  std::ranges::sort(window.skews);
  const Duration median = window.skews[window.skews.size() / 2];
  const Duration spacing = (window.end_time - window.start_time) / std::ssize(window.skews);
  const Duration window_tolerance =
      spacing + kHeldPictureCount * std::max(window.max_interval, get_frames_duration(1));
  if (!baseline_) {
    // A track that starts further behind than a feed can wait has a clock of its own.
    const bool is_plausible = abs(median) + kLiveLagLimits.initial < kLiveLagLimits.maximum;
    baseline_ = {is_plausible ? median : 0s, window_tolerance, window.min_video_lag};
  }
  const Duration correction = get_relative_correction();
  const Duration expected_skew =
      correction == 0s ? get_plausible_skew(median) : baseline_->skew + correction;
  const Duration tolerance = std::max(baseline_->tolerance, window_tolerance) +
                             (correction == 0s ? kMaxMultiplexingSkew : 0s);
  const Duration error = median - expected_skew;
  const Duration video_lag_growth = window.min_video_lag - baseline_->video_lag;
  const bool has_error = window.skews.front() > expected_skew + tolerance ||
                         window.skews.back() < expected_skew - tolerance;
  if (has_error || abs(error) < window_tolerance / 4) baseline_->video_lag = window.min_video_lag;
  if (!has_error) return;
  // A track that was only held up has caught up, so its timestamps are right after all.
  if (abs(correction + error) < kMaxMultiplexingSkew / 2) return correct_skew(-correction, false);
  // The wall clock is the witness: the video has kept to it while the audio gradually ran ahead.
  correct_skew(error, abs(video_lag_growth) < abs(error) / 4 &&
                          abs(error) < tolerance + kMaxMultiplexingSkew / 2);
}

Duration TrackAligner::get_plausible_skew(Duration skew) const {
  const Duration initial_skew = baseline_.value().skew;
  if (abs(initial_skew) <= kMaxMultiplexingSkew) return initial_skew;
  return std::clamp(skew, std::min(initial_skew, Duration{}), std::max(initial_skew, Duration{}));
}

void TrackAligner::correct_skew(Duration error, bool is_audio_clock_fast) {
  if (error < 0s && !is_audio_clock_fast) {
    delay_video(video_.pending_correction - error);
  } else {
    audio_.pending_correction += error;
    audio_.slew_rate = kMaxSlewRate;
    if (abs(audio_.pending_correction) > kMaxSlewedAudioCorrection)
      audio_.correction += std::exchange(audio_.pending_correction, {});
  }
  const Duration correction = get_relative_correction();
  if (abs(correction) <= 2 * reported_correction_) return;
  reported_correction_ = abs(correction);
  on_notice_(
      fmt::format("The {} timestamps have fallen {:.1f} s behind the {}: realigning the tracks",
                  correction > 0s ? "audio" : "video", to_seconds(abs(correction)),
                  correction > 0s ? "video" : "audio"));
}

void TrackAligner::delay_video(Duration delay) {
  video_.pending_correction = delay;
  video_.slew_rate = to_seconds(delay) / to_seconds(kMinWindowDuration);
}

Duration TrackAligner::get_relative_correction() const {
  return audio_.correction + audio_.pending_correction - video_.correction -
         video_.pending_correction;
}

Duration TrackAligner::get_interleaving_timeout() const {
  return std::clamp(kMaxChunkGrowth * max_chunk_duration_, kMinTrackTimeout,
                    kLiveLagLimits.initial);
}

std::optional<Duration> TrackAligner::get_track_timeout(bool is_audio) const {
  const bool has_held_pictures = !is_audio && video_.interval <= kMaxHeldPictureInterval;
  const Duration min_timeout =
      has_held_pictures ? kMaxMultiplexingSkew + kHeldPictureCount * video_.interval : 0s;
  if (baseline_) {
    return std::max(get_interleaving_timeout(), min_timeout) +
           std::max(is_audio ? baseline_->skew : -baseline_->skew, Duration{});
  }
  if (!is_audio && video_.interval > kMaxFrameInterval)
    return std::max(kMinTrackTimeout, min_timeout);
  return std::nullopt;
}

}  // namespace ridgecast::media
