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

/// SegmentSamples that are stored elsewhere.
struct SampleViews {
  std::vector<ByteSpan> video_frames;
  std::vector<ByteSpan> audio_packets;
};

/// Encodes one layer of one segment: a version byte, then the frames, then the packets. Each list
/// is a count followed by size-prefixed samples; counts and sizes are NDN variable-length numbers.
Bytes encode_layer_payload(const SegmentSamples& layer);
Bytes encode_layer_views(const SampleViews& layer);
Result<SegmentSamples> decode_layer_payload(ByteSpan payload);
/// Like decode_layer_payload(), but returns views of `payload`.
Result<SampleViews> parse_layer_payload(ByteSpan payload);

/// Merges the lowest `payloads.size()` layers of one segment. Each resulting video frame is a VP9
/// superframe that shows only its top layer, so any VP9 decoder outputs one picture for it.
Result<SegmentSamples> reassemble_segment(std::span<const Bytes> payloads);
/// Like reassemble_segment(), but returns views of `payloads` and of `superframes`, which it fills.
Result<SampleViews> reassemble_views(std::span<const Bytes> payloads, Bytes& superframes);
/// The inverse of reassemble_segment().
std::optional<std::vector<Bytes>> split_segment(SegmentSamples segment);

}  // namespace ridgecast::media
