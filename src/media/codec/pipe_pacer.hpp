#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace ridgecast::media {

/// Limits a live pipe to real time, since a file may be behind it. It counts the source's time and
/// not the feed's, so the frames that a stall has delayed are read at once, even after a slate.
class PipePacer {
 public:
  /// Returns how long after the start a packet with the decoding time `timestamp` is due.
  Duration get_due_time(bool is_audio, Duration timestamp) {
    // A live source may run this much faster than real time, because it has its own clock.
    constexpr double kMaxSpeed = 1.002;
    const Duration time =
        timestamp - first_timestamp_.emplace(first_timestamp_.value_or(timestamp));
    (is_audio ? audio_time_ : video_time_) = time;
    if (!is_audio) audio_lead_ = std::max(audio_time_ - video_time_, Duration{});
    // The video sets the pace, so that a fast audio clock cannot hold it up.
    return duration_cast<Duration>((is_audio ? time - audio_lead_ : time) / kMaxSpeed);
  }

 private:
  std::optional<Duration> first_timestamp_;
  Duration video_time_{};
  Duration audio_time_{};
  /// How far the audio was ahead of the last picture.
  Duration audio_lead_{};
};

}  // namespace ridgecast::media
