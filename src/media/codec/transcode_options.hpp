#pragma once

#include "content/feed_delay.hpp"
#include "media/codec/input.hpp"
#include "media/codec/ladder.hpp"

namespace ridgecast::media {

struct TranscodeOptions {
  Input input;
  /// A live stream advances in real time, skips damaged data and continues through outages. A
  /// clip is encoded on all cores, always to the same bytes, and any damage is an error.
  bool is_live = false;
  /// Repeat a file until `max_duration` or a stop request.
  bool is_looped = false;
  std::optional<Duration> max_duration;
  Preset preset = kStandardPreset;
  /// Optional, and polled from another thread. Once it returns true, the stream ends normally.
  std::function<bool()> is_stop_requested;
  /// Called from other threads when a live source connects or is lost, or a track has a flaw.
  std::function<void(const std::string&)> on_notice = [](const std::string&) {};
  /// A live segment is passed to `on_part` in this many parts while it is being encoded.
  unsigned part_count = 1;
  /// Called from read_segment() with one payload for each layer, unless `part_count` is 1.
  std::function<void(std::vector<Bytes>)> on_part;

  /// Returns true if the input's frames arrive as they are captured.
  bool is_real_time() const { return is_live && input.kind != InputKind::file; }
};

/// Where a live segment has spent its time. Times are on the clock of get_monotonic_time().
struct SegmentTiming {
  /// From the capture of the frame that completed the segment until its arrival.
  Duration source_delay{};
  /// How far the other track was beyond the segment's end by then.
  Duration track_delay{};
  Duration arrival_time{};
  Duration encoded_time{};
  /// The feed was showing the slate when this segment was complete.
  bool is_source_lost = false;
  SignalLoss signal_loss{};
};

struct EncodedSegment {
  std::vector<Bytes> payloads;  ///< One for each layer, base first.
  unsigned frame_count = 0;
  SegmentTiming timing;
};

}  // namespace ridgecast::media
