#pragma once

#include "content/thinned_manifest.hpp"
#include "media/format/media_parameters.hpp"

/// A thinned base layer is every second picture of a base layer and all of its sound, encoded as a
/// layer payload. See journal/thinned-base.md.
namespace ridgecast::media {

/// A thinned base layer keeps the pictures whose index is a multiple of this.
inline constexpr unsigned kThinnedFrameStep = 2;
/// The VP9 reference buffer that the other base frames refresh. Only layer 1 reads it.
inline constexpr unsigned kDroppableFrameBuffer = kMaxLayerCount;

constexpr bool is_droppable_frame(unsigned frame_index) {
  return frame_index % kThinnedFrameStep != 0;
}

/// Returns nullopt unless `base_payload` has kFramesPerSegment frames, and the droppable ones
/// refresh kDroppableFrameBuffer alone.
std::optional<Bytes> thin_base_payload(ByteSpan base_payload);

/// Returns the thinned base layer of `segment`, or nullopt unless its manifest lists that digest.
std::optional<Bytes> extract_thinned_base(const Segment& segment);

}  // namespace ridgecast::media
