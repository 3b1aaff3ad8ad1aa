#include "media/format/thinned_base.hpp"

#include "media/format/layer_payload.hpp"
#include "media/format/vp9_header.hpp"

namespace ridgecast::media {

std::optional<Bytes> thin_base_payload(ByteSpan base_payload) {
  Result<SegmentSamples> base = decode_layer_payload(base_payload);
  if (!base || base->video_frames.size() != kFramesPerSegment) return std::nullopt;
  SegmentSamples thinned{.audio_packets = std::move(base->audio_packets)};
  for (unsigned index = 0; index < kFramesPerSegment; ++index) {
    Bytes& frame = base->video_frames[index];
    if (!is_droppable_frame(index)) {
      thinned.video_frames.push_back(std::move(frame));
    } else if (read_vp9_refresh_mask(frame) != 1U << kDroppableFrameBuffer) {
      return std::nullopt;
    }
  }
  return encode_layer_payload(thinned);
}

std::optional<Bytes> extract_thinned_base(const Segment& segment) {
  const std::optional<ThinnedBase> listed = read_thinned_base(*segment.manifest);
  if (!listed) return std::nullopt;
  std::optional<Bytes> payload = thin_base_payload(assemble_layer(segment, 0));
  if (!payload || compute_sha256(*payload) != listed->digest) return std::nullopt;
  return payload;
}

}  // namespace ridgecast::media
