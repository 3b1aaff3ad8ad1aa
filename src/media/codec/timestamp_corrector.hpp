#pragma once

#include <optional>

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Removes clock resets from the timestamps of a video and an audio track, and keeps pauses. The
/// track that meets a reset second adopts the other's offset, so the two stay synchronised however
/// far apart they arrive.
class TimestampCorrector {
 public:
  /// `on_reset` receives the size of each step that is removed.
  explicit TimestampCorrector(std::function<void(Duration)> on_reset)
      : on_reset_(std::move(on_reset)) {}

  /// `packet` has timestamps in kMicroseconds. `arrival_time` is absent for a recording.
  void correct_packet(AVPacket& packet, bool is_audio, std::optional<Duration> arrival_time);

 private:
  struct Track {
    Duration offset{};
    /// The expected corrected timestamp of the next packet. Absent before the first.
    std::optional<Duration> next_timestamp;
    std::optional<Duration> arrival_time;
  };
  Duration choose_offset(const Track& track, const Track& other, Duration timestamp,
                         std::optional<Duration> arrival_time) const;
  Duration remove_step(Duration offset, Duration step) const;

  std::function<void(Duration)> on_reset_;
  Track video_;
  Track audio_;
};

}  // namespace ridgecast::media
