#pragma once

#include <array>

#include "media/codec/track_aligner.hpp"

namespace ridgecast::media {

/// Estimates how long after their capture the frames of one run arrive. The frame that arrived
/// soonest after its timestamp defines zero, so a constant latency of the sender is not included.
class SourceDelayMeter {
 public:
  void record_frame(const FrameTiming& frame);
  /// Returns the delay of the track that is more timely. If only one track falls behind, its clock
  /// is slow, and its frames are not late.
  Duration get_delay() const;
  /// Returns true once the video's timestamps have kept gaining on the wall clock.
  bool is_video_clock_fast() const { return tracks_[0].fast_window_count >= kMinFastWindowCount; }

 private:
  static constexpr unsigned kMinFastWindowCount = 6;

  struct Track {
    /// A lag is an arrival time minus a timestamp.
    Duration on_time_lag = Duration::max();
    Duration lag{};
    std::optional<Duration> arrival_time;
    Duration window_start{};
    Duration window_min_lag = Duration::max();
    std::optional<Duration> previous_min_lag;
    /// Counts consecutive windows with a lower lag than any before.
    unsigned fast_window_count = 0;
  };

  std::array<Track, 2> tracks_;
  Duration arrival_time_{};
};

}  // namespace ridgecast::media
