#include "media/codec/timeline.hpp"

#include <bit>
#include <cmath>
#include <utility>

#include "media/codec/caption_embedder.hpp"
#include "media/codec/conversion.hpp"

namespace ridgecast::media {
namespace {

constexpr AVRational kFrameTimeBase{1, kFrameRate};
constexpr std::int64_t kSamplesPerFrame = kAudioSampleRate / kFrameRate;
/// A picture is shown at most this many frame periods after, or before, its timestamp. The sum
/// exceeds 1 so that timestamp jitter does not alternately drop and repeat pictures.
constexpr double kMaxPictureDelay = 0.45;
constexpr double kMaxPictureAdvance = 0.7;
/// Smaller differences between an audio timestamp and the output position are rounding errors.
constexpr std::int64_t kAudioToleranceSamples = 48;
/// Audio that precedes or outlasts the video by no more than this is codec padding.
constexpr std::int64_t kAudioPaddingFrames = 3;
constexpr Duration kAudioPadding = get_frames_duration(kAudioPaddingFrames);

/// A live source's clock corrections make smaller steps, and delays for them would accumulate.
constexpr Duration kMaxDroppedOverlap = 100ms;
constexpr std::int64_t kMinReportedGapFrames = kFrameRate / 2;

double to_frames(Duration time) { return to_seconds(time) * kFrameRate; }

Duration get_samples_duration(std::int64_t sample_count) {
  return Duration(1s) * sample_count / std::int64_t{kAudioSampleRate};
}

}  // namespace

Timeline::Timeline(FrameSize max_size, TrackLagLimits lag_limits, bool is_live,
                   TimelineHandlers handlers, FeedClock* clock)
    : max_size_(max_size),
      lag_limits_(lag_limits),
      max_audio_overlap_(is_live ? kMaxDroppedOverlap : kMaxResampledError),
      handlers_(std::move(handlers)),
      clock_(clock),
      video_filters_(kFrameTimeBase,
                     [this](FramePtr picture) { output_picture(std::move(picture)); }),
      audio_filters_({1, kAudioSampleRate}, [this](FramePtr audio) { output_audio(*audio); }),
      video_lag_("video", lag_limits, handlers_.on_notice),
      audio_lag_("audio", lag_limits, handlers_.on_notice) {}

void Timeline::add_frame(SourceFrame source_frame) {
  if (std::exchange(run_index_, source_frame.run_index) != source_frame.run_index) {
    end_run();
    early_audio_.clear();
  }
  arrival_time_ = source_frame.arrival_time;
  if (source_frame.frame->nb_samples > 0) {
    add_audio(std::move(source_frame.frame));
  } else {
    add_picture(std::move(source_frame.frame));
  }
  pad_lagging_track(source_frame.is_audio_expected, source_frame.is_fragmented);
}

void Timeline::create_ladder(const AVFrame& first_picture) {
  // Only the first picture is sure to have the orientation that a bitstream states once.
  const bool is_largest =
      std::int64_t{first_picture.width} * first_picture.height >= largest_picture_.pixel_count;
  if (is_largest) largest_picture_ = {};
  largest_picture_.try_grow(first_picture);
  handlers_.on_ladder(ladder_.emplace(largest_picture_.display_size, max_size_));
}

void Timeline::report_larger_picture(const AVFrame& picture) {
  if (!largest_picture_.try_grow(picture)) return;
  const FrameSize size = ladder_->get_layer_sizes().back();
  if (Ladder(largest_picture_.display_size, max_size_).get_layer_sizes().back() == size) return;
  report_flaw(fmt::format("The source's size rose to {}x{}, but the stream keeps its {}x{}",
                          picture.width, picture.height, size.width, size.height));
}

void Timeline::begin_run(const AVFrame& first_picture) {
  if (!ladder_) create_ladder(first_picture);
  Duration start(first_picture.pts);
  if (!early_audio_.empty() && Duration(early_audio_.front()->pts) < start - kAudioPadding) {
    start = Duration(early_audio_.front()->pts);
    handlers_.on_notice(fmt::format("The audio starts {:.1f} s before the video, which is padded{}",
                                    to_seconds(Duration(first_picture.pts) - start),
                                    has_dropped_early_audio_ ? "; earlier audio is dropped" : ""));
  }
  const Duration output_time = get_frames_duration(frame_count_);
  run_offset_ = output_time - start;
  next_input_index_ = frame_count_;
  video_lag_.begin_run(output_time);
  audio_lag_.begin_run(output_time);
  if (clock_ != nullptr) clock_->begin_run();
  picture_smoother_ = {};
  has_dropped_early_audio_ = false;
  slate_frame_count_ = 0;
  slate_delay_ = {};
  is_interlaced_ = false;
  picture_timestamp_.reset();
  audio_end_time_ = {};
  audio_end_timestamp_.reset();
  audio_gap_total_ = {};
  for (FramePtr& audio : std::exchange(early_audio_, {})) add_audio(std::move(audio));
}

void Timeline::flush_filters() {
  video_filters_.flush_frames();
  audio_filters_.flush_frames();
  repeat_picture_until(video_end_index_);
}

void Timeline::end_run() {
  if (!std::exchange(run_offset_, std::nullopt)) return;
  flush_filters();
  const std::int64_t audio_end_index = sample_count_ / kSamplesPerFrame;
  if (audio_end_index > frame_count_ + kAudioPaddingFrames) repeat_picture_until(audio_end_index);
  output_silence_until(frame_count_ * kSamplesPerFrame);
}

void Timeline::fill_outage(std::int64_t frame_count) {
  flush_filters();
  if (!std::exchange(is_slate_shown_, true)) {
    handlers_.on_notice(fmt::format("No picture at {:.1f} s: showing the slate",
                                    to_seconds(get_frames_duration(frame_count_))));
    FilterChain(kFrameTimeBase, [this](FramePtr slate) {
      av_dict_set(&slate->metadata, kCaptionKey, nullptr, 0);
      last_picture_ = std::move(slate);
    }).filter_frame(describe_slate(*last_picture_), FramePtr(av_frame_clone(last_picture_.get())));
  }
  repeat_picture_until(frame_count_ + frame_count);
  output_silence_until(sample_count_ + frame_count * kSamplesPerFrame);
  slate_frame_count_ += frame_count;
}

Duration Timeline::get_output_time(const AVFrame& frame) const {
  const Duration correction = clock_ != nullptr ? clock_->get_correction(frame.nb_samples > 0) : 0s;
  return Duration(frame.pts) + run_offset_.value_or(0s) + correction;
}

Duration Timeline::schedule_frame(const AVFrame& frame, TrackLag& lag) {
  Duration time = Duration(frame.pts) + run_offset_.value_or(0s);
  if (clock_ != nullptr) {
    time = clock_->schedule_frame(
        {.is_audio = frame.nb_samples > 0,
         .timestamp = Duration(frame.pts),
         .time = time,
         .duration = Duration(frame.pkt_duration),
         .arrival_time = arrival_time_,
         .padding_end = get_frames_duration(std::llround(to_frames(lag.get_padding_end())))});
  }
  lag.record_frame(time, get_frames_duration(get_leading_frame_count()));
  return time;
}

void Timeline::resume_after_slate(const AVFrame& frame, Duration track_end) {
  if (!run_offset_) return;
  const Duration time = get_output_time(frame);
  if (slate_frame_count_ > 0) {
    const Duration slate = get_frames_duration(std::exchange(slate_frame_count_, 0));
    slate_delay_ = std::clamp(track_end - time, Duration{}, slate);
    slate_end_index_ = get_leading_frame_count();
    *run_offset_ += slate_delay_;
    video_lag_.skip_outage(slate);
    audio_lag_.skip_outage(slate);
    handlers_.on_notice(
        fmt::format("The source resumed after {:.1f} s of slate", to_seconds(slate)));
  } else if (get_leading_frame_count() < slate_end_index_ + kFrameRate) {
    // A gap in the timestamps shows only after the frames that the decoder held.
    const Duration gap = time - get_frames_duration(get_leading_frame_count());
    if (gap > slate_delay_ + kAudioPadding) *run_offset_ -= std::exchange(slate_delay_, {});
  }
}

std::int64_t Timeline::get_leading_frame_count() const {
  return std::max(frame_count_, sample_count_ / kSamplesPerFrame);
}

std::int64_t Timeline::get_complete_frame_count() const {
  return std::min(frame_count_, sample_count_ / kSamplesPerFrame);
}

void Timeline::report_flaw(const std::string& notice) {
  constexpr std::uint64_t kUnlimitedCount = 16;
  if (++flaw_count_ < kUnlimitedCount) return handlers_.on_notice(notice);
  if (std::has_single_bit(flaw_count_))
    handlers_.on_notice(fmt::format("{} ({} such flaws so far)", notice, flaw_count_));
}

void Timeline::remove_backward_step(const AVFrame& picture) {
  const Duration timestamp(picture.pts);
  const Duration overlap = picture_timestamp_.value_or(timestamp) - timestamp;
  if (overlap > 0s) {
    const bool is_removed = overlap > kMaxDroppedOverlap;
    report_flaw(fmt::format("The pictures step back by {:.2f} s at {:.1f} s: {}",
                            to_seconds(overlap), to_seconds(get_frames_duration(frame_count_)),
                            is_removed ? "delaying both tracks" : "dropping one"));
    if (!is_removed) return;
    *run_offset_ += overlap + get_frames_duration(1);
  }
  picture_timestamp_ = timestamp;
}

void Timeline::remove_backward_audio_step(const AVFrame& audio) {
  const Duration timestamp(audio.pts);
  const Duration overlap =
      audio_end_timestamp_.value_or(timestamp) + audio_offset_ - (timestamp + *run_offset_);
  if (audio_end_time_ > 0s && overlap > kMaxResampledError) {
    // A step that undoes earlier gaps is jitter, and delays for it would accumulate.
    const bool is_removed = overlap - audio_gap_total_ > max_audio_overlap_;
    report_flaw(fmt::format("The audio steps back by {:.2f} s at {:.1f} s: {}", to_seconds(overlap),
                            to_seconds(audio_end_time_),
                            is_removed ? "delaying both tracks" : "dropping the overlap"));
    if (is_removed) *run_offset_ += overlap;
  }
  const Duration gap = timestamp - audio_end_timestamp_.value_or(timestamp);
  audio_gap_total_ = std::max(audio_gap_total_ + gap, Duration{});
  audio_end_timestamp_ = timestamp + Duration(audio.pkt_duration);
}

void Timeline::add_picture(FramePtr picture) {
  if (!run_offset_) begin_run(*picture);
  report_larger_picture(*picture);
  const bool is_first_picture = !picture_timestamp_;
  remove_backward_step(*picture);
  picture->pts = picture_smoother_.smooth_timestamp(Duration(picture->pts)).count();
  resume_after_slate(*picture, get_frames_duration(frame_count_));
  const Duration time = schedule_frame(*picture, video_lag_);
  const double position = to_frames(time);
  const std::int64_t gap_index = std::max({video_end_index_, next_input_index_, frame_count_});
  if (!is_first_picture && position > static_cast<double>(gap_index + kMinReportedGapFrames)) {
    report_flaw(fmt::format("No picture from {:.1f} s to {:.1f} s: repeating the previous one",
                            to_seconds(get_frames_duration(gap_index)), to_seconds(time)));
  }
  video_end_index_ = std::llround(position + to_frames(Duration(picture->pkt_duration)));
  if (position + kMaxPictureDelay < static_cast<double>(next_input_index_)) return;
  picture->pts =
      std::max<std::int64_t>(next_input_index_, std::ceil(position - kMaxPictureAdvance));
  next_input_index_ = picture->pts + 1;
  is_interlaced_ = is_interlaced_ || picture->interlaced_frame != 0;
  complete_color_tags(*picture);
  const std::string description = describe_video_conversion(*picture, *ladder_, is_interlaced_);
  video_filters_.filter_frame(description, std::move(picture));
}

void Timeline::add_audio(FramePtr audio) {
  if (!run_offset_) {
    early_audio_.push_back(std::move(audio));
    while (Duration(early_audio_.back()->pts - early_audio_.front()->pts) > lag_limits_.maximum) {
      early_audio_.pop_front();
      has_dropped_early_audio_ = true;
    }
    return;
  }
  resume_after_slate(*audio, get_samples_duration(sample_count_));
  remove_backward_audio_step(*audio);
  const Duration time = schedule_frame(*audio, audio_lag_);
  audio_offset_ = *run_offset_;
  audio->pts = time.count();
  // The resampler would buffer a long gap as silence, and release it slowly.
  if (time > audio_end_time_ + kAudioPadding) audio_filters_.flush_frames();
  audio_end_time_ = time + Duration(audio->pkt_duration);
  const std::string description = prepare_audio_conversion(*audio);
  audio_filters_.filter_frame(description, std::move(audio));
}

void Timeline::output_picture(FramePtr picture) {
  const std::int64_t frame_index = picture->pts;
  repeat_picture_until(frame_index);
  last_picture_ = std::move(picture);
  is_slate_shown_ = false;
  repeat_picture_until(frame_index + 1);
}

void Timeline::output_audio(AVFrame& audio) {
  check_status(av_frame_make_writable(&audio), "copy a frame");
  std::span samples(reinterpret_cast<StereoSample*>(audio.data[0]), audio.nb_samples);
  polarity_corrector_.correct_samples(samples);
  if (polarity_corrector_.is_inverting() && !std::exchange(has_reported_polarity_, true)) {
    handlers_.on_notice("The audio channels have opposite polarity: inverting the right one");
  }
  if (std::abs(audio.pts - sample_count_) > kAudioToleranceSamples) {
    output_silence_until(audio.pts);
    samples = samples.subspan(std::min<std::size_t>(sample_count_ - audio.pts, samples.size()));
  }
  handlers_.on_samples(samples);
  sample_count_ += std::ssize(samples);
}

void Timeline::repeat_picture_until(std::int64_t frame_index) {
  while (last_picture_ && frame_count_ < frame_index) {
    handlers_.on_picture(*last_picture_, frame_count_++);
  }
}

void Timeline::output_silence_until(std::int64_t sample_index) {
  static constexpr std::array<StereoSample, kSamplesPerFrame> kSilence{};
  while (sample_count_ < sample_index) {
    const std::int64_t count = std::min(sample_index - sample_count_, kSamplesPerFrame);
    handlers_.on_samples(std::span(kSilence).first(count));
    sample_count_ += count;
  }
}

void Timeline::pad_lagging_track(bool is_audio_expected, bool is_fragmented) {
  if (!run_offset_) return;
  const Duration leading_time = get_frames_duration(get_leading_frame_count());
  const auto advance_padding = [&](TrackLag& lag) {
    // The length of earlier fragments does not limit that of the next one.
    const auto timeout = clock_ != nullptr && !is_fragmented
                             ? clock_->get_track_timeout(&lag == &audio_lag_)
                             : std::nullopt;
    return std::llround(to_frames(lag.advance_padding(leading_time, timeout)));
  };
  repeat_picture_until(advance_padding(video_lag_));
  if (is_audio_expected) {
    output_silence_until(advance_padding(audio_lag_) * kSamplesPerFrame);
  } else if (frame_count_ > kFramesPerSegment) {
    // A track may still appear, so only whole segments get silence, and the encoder's look-ahead.
    const std::int64_t end_index = (frame_count_ - 1) / kFramesPerSegment * kFramesPerSegment + 1;
    output_silence_until(end_index * kSamplesPerFrame);
    audio_lag_.begin_run(get_samples_duration(sample_count_));
  }
}

}  // namespace ridgecast::media
