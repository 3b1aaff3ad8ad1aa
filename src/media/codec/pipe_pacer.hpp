#pragma once

#include <optional>

#include "base/time.hpp"

namespace ridgecast::media {

/// Limits a live pipe to real time, since a file may be behind it. It counts the source's time and
/// not the feed's, so the frames that a stall has delayed are read at once, even after a slate.
class PipePacer {
 public:
  /// Returns when a packet with the decoding time `timestamp`, which is read at `now`, is due. Both
  /// wall-clock times count from the start of the feed.
  Duration get_due_time(bool is_audio, Duration timestamp, Duration now);

 private:
  enum class SourceKind { unknown, recording, camera };

  SourceKind source_kind_ = SourceKind::unknown;
  std::optional<Duration> first_timestamp_;
  Duration first_read_time_{};
  Duration audio_time_{};
  /// How far the audio was ahead of the last picture.
  Duration audio_lead_{};
};

}  // namespace ridgecast::media
