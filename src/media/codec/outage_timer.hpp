#pragma once

#include "media/format/media_parameters.hpp"

namespace ridgecast::media {

/// Decides how much slate a live feed needs to keep up with the wall clock. A stalled connection
/// may still deliver its frames, so its slate starts later, and the lead that such a burst gives
/// the feed is deducted from the next slate. Times count from any fixed origin.
class OutageTimer {
 public:
  /// Records a frame from the source, after which the feed has `frame_count` frames.
  void record_progress(std::int64_t frame_count, Duration now);
  /// Returns the number of slate frames to output now, and counts them as output.
  std::int64_t take_slate_frames(bool is_connected, Duration now);

 private:
  std::int64_t frame_count_ = 0;
  Duration progress_time_{};
  /// The wall-clock time at which the feed's end is due.
  Duration end_time_{};
};

}  // namespace ridgecast::media
