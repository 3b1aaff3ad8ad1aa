#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace ridgecast::media {

// Every stream has these rates, so a timestamp follows from a segment index and a sample index.
inline constexpr unsigned kFrameRate = 30;
inline constexpr unsigned kFramesPerSegment = 60;
inline constexpr unsigned kAudioSampleRate = 48000;
inline constexpr unsigned kAudioChannelCount = 2;
inline constexpr unsigned kSamplesPerAudioPacket = 960;
inline constexpr unsigned kAudioPacketsPerSegment = 100;

/// Returns the playing time of `frame_count` video frames.
constexpr Duration get_frames_duration(std::int64_t frame_count) {
  return Duration{1s} * frame_count / std::int64_t{kFrameRate};
}

struct FrameSize {
  std::uint16_t width = 0;
  std::uint16_t height = 0;

  bool operator==(const FrameSize&) const = default;
};

/// The content of StreamDescription::media_parameters.
struct MediaParameters {
  /// The picture size of each layer, base first; never empty. Pixels are square and upright. A
  /// segment's base layer can be smaller.
  std::vector<FrameSize> layer_sizes;
  /// Identifies the payloads of a whole clip, so that publishing them again can be recognised.
  std::optional<Digest> content_digest;
  /// The source had captions when the stream was announced. A feed's can also begin later.
  bool has_captions = false;

  bool operator==(const MediaParameters&) const = default;
};

Bytes encode_media_parameters(const MediaParameters& parameters);
/// Fails for a stream that is not video, such as a scenario's synthetic bytes.
Result<MediaParameters> decode_media_parameters(ByteSpan bytes);

}  // namespace ridgecast::media
