#pragma once

#include "media/format/media_parameters.hpp"

namespace ridgecast::media {

/// Coded samples in presentation order. Only a stream's last segment may have fewer than
/// kFramesPerSegment frames or kAudioPacketsPerSegment packets.
struct SegmentSamples {
  std::vector<Bytes> video_frames;   ///< VP9. The first belongs to the key picture.
  std::vector<Bytes> audio_packets;  ///< Opus. An enhancement layer has none.

  bool operator==(const SegmentSamples&) const = default;
};

/// Encodes one layer of one segment: a version byte, then the frames, then the packets. Each list
/// is a count followed by size-prefixed samples; counts and sizes are NDN variable-length numbers.
Bytes encode_layer_payload(const SegmentSamples& layer);
Result<SegmentSamples> decode_layer_payload(ByteSpan payload);

/// Merges the lowest `payloads.size()` layers of one segment. Each resulting video frame is a VP9
/// superframe that shows only its top layer, so any VP9 decoder outputs one picture for it.
Result<SegmentSamples> reassemble_segment(std::span<const Bytes> payloads);
/// The inverse of reassemble_segment().
std::optional<std::vector<Bytes>> split_segment(SegmentSamples segment);

}  // namespace ridgecast::media
