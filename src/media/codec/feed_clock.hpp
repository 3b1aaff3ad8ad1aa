#pragma once

#include "media/codec/source_delay_meter.hpp"

namespace ridgecast::media {

/// Ties the output of a real-time source to the wall clock: the audio follows the video, the video
/// follows the wall clock, and a slate fills an outage. It only ever adds time, so no picture is
/// lost. What it cannot add without damaging the sound, it measures as the source's delay. It reads
/// no clock itself; wall-clock times count from any fixed origin. See journal/feed-clock.md.
class FeedClock {
 public:
  explicit FeedClock(NoticeHandler on_notice)
      : on_notice_(std::move(on_notice)), aligner_(on_notice_) {}

  /// The following frames have unrelated timestamps.
  void begin_run();
  /// Returns the output time of `frame`.
  Duration schedule_frame(FrameTiming frame);
  /// Returns what schedule_frame() currently adds to the times of a track.
  Duration get_correction(bool is_audio) const {
    return common_correction_ + aligner_.get_correction(is_audio);
  }
  /// See TrackAligner.
  std::optional<Duration> get_track_timeout(bool is_audio) const {
    return aligner_.get_track_timeout(is_audio);
  }
  Duration get_source_delay() const { return delay_meter_.get_delay(); }

  /// Records that the feed has `frame_count` frames at `now`, after a frame from the source.
  void record_progress(std::int64_t frame_count, Duration now);
  /// Returns the number of slate frames to output now, and counts them as output. A stalled
  /// connection may still deliver its frames, so its slate starts later, and the lead that such a
  /// burst gives the feed is deducted from the next slate.
  std::int64_t take_slate_frames(bool is_connected, Duration now);

 private:
  void close_window(Duration arrival_time);

  NoticeHandler on_notice_;
  TrackAligner aligner_;
  SourceDelayMeter delay_meter_;
  /// Delays both tracks.
  Duration common_correction_{};
  bool is_slewing_ = false;
  bool has_reported_fast_clock_ = false;

  std::int64_t frame_count_ = 0;
  Duration progress_time_{};
  /// Of the newest frame.
  Duration arrival_time_{};
  /// The wall-clock time at which output time 0 is due.
  std::optional<Duration> origin_;
  Duration window_start_{};
  /// The lowest distance of the output behind the wall clock in this window.
  Duration min_deficit_ = Duration::max();
  /// The source's delay at the end of the previous window.
  Duration previous_delay_{};
};

}  // namespace ridgecast::media
