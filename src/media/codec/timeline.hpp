#pragma once

#include "media/codec/audio_encoder.hpp"
#include "media/codec/feed_clock.hpp"
#include "media/codec/filter_chain.hpp"
#include "media/codec/picture_size_probe.hpp"
#include "media/codec/polarity_corrector.hpp"
#include "media/codec/source.hpp"
#include "media/codec/timestamp_smoother.hpp"
#include "media/codec/track_lag.hpp"

namespace ridgecast::media {

/// Receives gapless tracks in which picture n is simultaneous with sample n x 1,600.
struct TimelineHandlers {
  /// Runs once, before the first picture.
  std::function<void(const Ladder&)> on_ladder;
  std::function<void(const AVFrame&, std::int64_t frame_index)> on_picture;
  std::function<void(std::span<const StereoSample>)> on_samples;
  /// Runs when a track is padded, or its frames are dropped or delayed.
  NoticeHandler on_notice;
};

/// Converts source frames of any format and rate to the stream's. Each frame's output position
/// comes from its timestamp, never from a count of frames, so the tracks cannot drift apart.
class Timeline {
 public:
  /// `clock` corrects the timestamps of a real-time source, and is null for a recording.
  Timeline(FrameSize max_size, TrackLagLimits lag_limits, bool is_live, TimelineHandlers handlers,
           FeedClock* clock = nullptr);

  /// Makes the stream large enough for pictures of `size`. It precedes any frame.
  void expect_picture_size(PictureSize size) { largest_picture_ = size; }
  void add_frame(SourceFrame source_frame);
  /// Outputs all that is buffered and pads the shorter track. The next picture, whatever its
  /// timestamp, continues from there.
  void end_run();
  /// Inserts `frame_count` frames of a slate, with silence. If the run continues, the slate
  /// replaces a gap in its timestamps, or else delays it. At least one picture must have been
  /// output.
  void fill_outage(std::int64_t frame_count);
  /// Returns the number of frames for which both tracks have been output.
  std::int64_t get_complete_frame_count() const;
  /// Returns the number of frames for which either track has been output.
  std::int64_t get_leading_frame_count() const;
  bool is_in_run() const { return run_offset_.has_value(); }

 private:
  void begin_run(const AVFrame& first_picture);
  void create_ladder(const AVFrame& first_picture);
  void report_larger_picture(const AVFrame& picture);
  void flush_filters();
  /// Returns the output time that the timestamp of `frame` has with the current corrections.
  Duration get_output_time(const AVFrame& frame) const;
  /// Returns the final output time of `frame`.
  Duration schedule_frame(const AVFrame& frame, TrackLag& lag);
  void resume_after_slate(const AVFrame& frame, Duration track_end);
  /// Delays the rest of the run if `picture` is earlier than the previous one.
  void remove_backward_step(const AVFrame& picture);
  /// Delays the rest of the run if `audio` steps back by more than earlier gaps explain.
  void remove_backward_audio_step(const AVFrame& audio);
  /// Limits the notices of an input that has many flaws.
  void report_flaw(const std::string& notice);
  void add_picture(FramePtr picture);
  void add_audio(FramePtr audio);
  void output_picture(FramePtr picture);
  void output_audio(AVFrame& audio);
  void repeat_picture_until(std::int64_t frame_index);
  void output_silence_until(std::int64_t sample_index);
  void pad_lagging_track(bool is_audio_expected, bool is_fragmented);

  FrameSize max_size_;
  /// The largest picture that the ladder was made for, or that a notice has reported.
  PictureSize largest_picture_;
  TrackLagLimits lag_limits_;
  /// A larger backward step of the audio delays both tracks.
  Duration max_audio_overlap_;
  TimelineHandlers handlers_;
  FeedClock* clock_;
  /// Of the frame that is being added.
  Duration arrival_time_{};
  std::optional<Ladder> ladder_;
  FilterChain video_filters_;
  FilterChain audio_filters_;
  TrackLag video_lag_;
  TrackLag audio_lag_;
  TimestampSmoother picture_smoother_;
  PolarityCorrector polarity_corrector_;
  bool has_reported_polarity_ = false;

  unsigned run_index_ = 0;
  /// Maps source timestamps to output time. Absent until the run's first picture.
  std::optional<Duration> run_offset_;
  /// Audio that was decoded before the run's first picture.
  std::deque<FramePtr> early_audio_;
  bool has_dropped_early_audio_ = false;
  bool is_interlaced_ = false;
  bool is_slate_shown_ = false;
  /// The slate that was inserted since the run's last frame.
  std::int64_t slate_frame_count_ = 0;
  /// The delay that the last slate caused, and the frame index at which that slate ended.
  Duration slate_delay_{};
  std::int64_t slate_end_index_ = 0;
  /// The output time at which the newest source audio ends.
  Duration audio_end_time_{};
  /// The source timestamp at which it ends.
  std::optional<Duration> audio_end_timestamp_;
  /// The `run_offset_` of that audio.
  Duration audio_offset_{};
  /// The gaps in the run's audio timestamps that no backward step has undone.
  Duration audio_gap_total_{};
  /// The source timestamp of the run's newest picture.
  std::optional<Duration> picture_timestamp_;
  std::uint64_t flaw_count_ = 0;
  std::int64_t next_input_index_ = 0;
  /// The frame index at which the newest source picture stops being displayed.
  std::int64_t video_end_index_ = 0;

  FramePtr last_picture_;
  std::int64_t frame_count_ = 0;
  std::int64_t sample_count_ = 0;
};

}  // namespace ridgecast::media
