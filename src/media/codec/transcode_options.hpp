#pragma once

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
  /// Called from other threads when a live source connects or is lost, or the encoder lags.
  std::function<void(const std::string&)> on_notice = [](const std::string&) {};
};

struct EncodedSegment {
  std::vector<Bytes> payloads;  ///< One for each layer, base first.
  unsigned frame_count = 0;
  /// The feed was showing the slate when this segment was complete.
  bool is_source_lost = false;
};

}  // namespace ridgecast::media
