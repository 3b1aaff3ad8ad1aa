#pragma once

#include "content/segment.hpp"
#include "media/format/layer_payload.hpp"

/// A part has one layer payload for each layer, with a run of its segment's frames and packets.
namespace ridgecast::media {

/// Appends the frames and packets of `part` to `samples`.
void append_samples(SegmentSamples& samples, SegmentSamples part);

/// Divides the `payloads` of a segment of kFramesPerSegment frames into `part_count` parts.
Result<std::vector<std::vector<Bytes>>> split_into_parts(std::span<const Bytes> payloads,
                                                         unsigned part_count);

/// Returns the payloads of the segment that consists of `parts`, for the layers that all of them
/// have. Fails if a payload is malformed or the result exceeds a segment.
Result<std::vector<Bytes>> join_part_payloads(std::span<const std::vector<Bytes>> parts);

/// Returns the packets that the publisher of `feed` made for `layer` of the segment that `manifest`
/// describes. Returns nothing if one of `parts` lacks that layer, or if their bytes do not match.
std::optional<LayerPackets> rebuild_layer_from_parts(const Stream& feed, const Manifest& manifest,
                                                     unsigned layer,
                                                     std::span<const Segment> parts);

}  // namespace ridgecast::media
