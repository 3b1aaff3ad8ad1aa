#pragma once

#include <optional>
#include <vector>

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// The timing of a picture or a block of audio from a real-time source.
struct FrameTiming {
  bool is_audio = false;
  /// As the source states it, without clock resets.
  Duration timestamp{};
  /// The output time that follows from `timestamp`, before any correction of a clock.
  Duration time{};
  Duration duration{};
  /// On the wall clock.
  Duration arrival_time{};
  /// The output time up to which the frame's track has been padded.
  Duration padding_end{};
};

/// Keeps the tracks of one real-time run together when their clocks disagree. The skew is how far
/// a picture is ahead of the audio that precedes it in the input. Neither the network nor the host
/// changes that order, so a lasting change of the skew is an error of a clock. The track that is
/// behind is then delayed. No picture is dropped, and audio only if its clock is fast.
class TrackAligner {
 public:
  explicit TrackAligner(NoticeHandler on_notice) : on_notice_(std::move(on_notice)) {}

  /// Returns the output time of `frame`, which is never in the padding.
  Duration align_frame(const FrameTiming& frame);
  Duration get_correction(bool is_audio) const { return (is_audio ? audio_ : video_).correction; }
  /// Returns how far a track can be behind the other one before it counts as missing, or nothing
  /// until the interleaving has been measured.
  std::optional<Duration> get_track_timeout(bool is_audio) const;
  bool has_audio() const { return audio_.time.has_value(); }
  /// Spreads a delay over the next pictures. It replaces any delay that has not been applied yet.
  void delay_video(Duration delay);

 private:
  struct Track {
    /// FrameTiming::time of the newest frame.
    std::optional<Duration> time;
    Duration interval{};
    Duration correction{};
    /// The part of the correction that is still to be applied, and its share of each interval.
    Duration pending_correction{};
    double slew_rate = 0;
    /// The output time at which the newest frame ends.
    Duration output_end{};
    /// Counts consecutive frames that arrived after their time had been padded.
    unsigned late_frame_count = 0;
  };
  /// Consecutive samples of the uncorrected skew.
  struct Window {
    std::vector<Duration> skews;
    Duration start_time{};
    Duration end_time{};
    Duration max_interval{};
    /// The lowest difference between a picture's arrival time and its timestamp.
    Duration min_video_lag = Duration::max();
  };
  struct Baseline {
    Duration skew{};
    /// How much the interleaving and the decoder's delay can change the skew.
    Duration tolerance{};
    Duration video_lag{};
  };

  static void apply_pending_correction(Track& track);
  static Duration move_out_of_padding(Track& track, const FrameTiming& frame);
  void sample_skew(const FrameTiming& picture);
  void evaluate_window(Window window);
  /// Returns the value nearest to `skew` that needs no clock error. A track that started late, as
  /// behind an encoder's look-ahead, may catch up.
  Duration get_plausible_skew(Duration skew) const;
  void correct_skew(Duration error, bool is_audio_clock_fast);
  /// Returns how much more the audio is delayed than the video, with the pending corrections.
  Duration get_relative_correction() const;
  Duration get_interleaving_timeout() const;

  NoticeHandler on_notice_;
  Track video_;
  Track audio_;
  /// The uncorrected end of the audio that has arrived since the last picture.
  std::optional<Duration> new_audio_end_;
  /// The time of the first picture after the last audio.
  std::optional<Duration> chunk_start_time_;
  /// The longest series of pictures between two blocks of audio that were on time.
  Duration max_chunk_duration_{};
  Window window_;
  std::optional<Baseline> baseline_;
  Duration reported_correction_{};
};

}  // namespace ridgecast::media
