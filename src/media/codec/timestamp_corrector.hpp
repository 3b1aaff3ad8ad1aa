#pragma once

#include <optional>

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Removes clock resets from the timestamps of a video and an audio track, and keeps pauses. The
/// track that meets a reset second adopts the other's offset, so the two stay synchronised however
/// far apart they arrive.
class TimestampCorrector {
 public:
  /// `on_reset` receives the size of each step that is removed. `should_keep_pauses` is for a
  /// container in which a forward step is never a splice.
  explicit TimestampCorrector(std::function<void(Duration)> on_reset,
                              bool should_keep_pauses = false)
      : on_reset_(std::move(on_reset)), should_keep_pauses_(should_keep_pauses) {}

  /// `packet` has timestamps in kMicroseconds. `arrival_time` is absent for a recording. A PTS that
  /// has stepped without its DTS is erased, so that the decoder uses the DTS.
  void correct_packet(AVPacket& packet, bool is_audio, std::optional<Duration> arrival_time);
  /// Returns what is being added to the timestamps of the video.
  Duration get_video_offset() const { return video_.offset; }

 private:
  struct Track {
    Duration offset{};
    /// The expected corrected timestamp of the next packet. Absent before the first.
    std::optional<Duration> next_timestamp;
    std::optional<Duration> arrival_time;
    /// The corrected time at which the last picture to be shown ends.
    std::optional<Duration> presentation_end;
    /// The corrected PTS of the last key frame but one, and of the last.
    std::array<Duration, 2> key_frame_times{Duration::min(), Duration::min()};
  };
  /// Returns true if the PTS of `packet` fits among the earlier pictures of `track`.
  static bool is_reordered(const Track& track, const AVPacket& packet);
  /// Returns how far beyond its `next_timestamp` the next packet of `track` can be.
  Duration get_max_step(const Track& track, const Track& other,
                        std::optional<Duration> arrival_time) const;
  Duration choose_offset(const Track& track, const Track& other, Duration timestamp,
                         Duration max_step) const;
  Duration remove_step(Duration offset, Duration step) const;

  std::function<void(Duration)> on_reset_;
  bool should_keep_pauses_;
  Track video_;
  Track audio_;
};

}  // namespace ridgecast::media
