#include "media/format/segment_parts.hpp"

#include <fmt/format.h>

namespace ridgecast::media {

void append_samples(SegmentSamples& samples, SegmentSamples part) {
  std::ranges::move(part.video_frames, std::back_inserter(samples.video_frames));
  std::ranges::move(part.audio_packets, std::back_inserter(samples.audio_packets));
}

Result<std::vector<std::vector<Bytes>>> split_into_parts(std::span<const Bytes> payloads,
                                                         unsigned part_count) {
  std::vector<std::vector<Bytes>> parts(part_count);
  for (const Bytes& payload : payloads) {
    const Result<SegmentSamples> samples = decode_layer_payload(payload);
    if (!samples || samples->video_frames.size() != kFramesPerSegment)
      return make_error(ErrorCode::invalid_input, "the payload is not that of a whole segment");
    for (unsigned index = 0; index < part_count; ++index) {
      const auto copy_run = [&](const std::vector<Bytes>& list) {
        return std::vector(list.begin() + std::ssize(list) * index / part_count,
                           list.begin() + std::ssize(list) * (index + 1) / part_count);
      };
      parts[index].push_back(encode_layer_payload(
          {copy_run(samples->video_frames), copy_run(samples->audio_packets)}));
    }
  }
  return parts;
}

Result<std::vector<Bytes>> join_part_payloads(std::span<const std::vector<Bytes>> parts) {
  std::size_t layer_count = parts.empty() ? 0 : kMaxLayerCount;
  for (const std::vector<Bytes>& part : parts) layer_count = std::min(layer_count, part.size());
  if (layer_count == 0) return make_error(ErrorCode::invalid_input, "a part has no base layer");
  std::vector<Bytes> payloads;
  for (std::size_t layer = 0; layer < layer_count; ++layer) {
    SampleViews samples;
    for (const std::vector<Bytes>& part : parts) {
      const Result<SampleViews> views = parse_layer_payload(part[layer]);
      if (!views) return tl::unexpected(views.error());
      std::ranges::copy(views->video_frames, std::back_inserter(samples.video_frames));
      std::ranges::copy(views->audio_packets, std::back_inserter(samples.audio_packets));
    }
    if (samples.video_frames.size() > kFramesPerSegment ||
        samples.audio_packets.size() > kAudioPacketsPerSegment) {
      return make_error(
          ErrorCode::invalid_input,
          fmt::format("the parts have {} frames and {} packets; the limits are {} and {}",
                      samples.video_frames.size(), samples.audio_packets.size(), kFramesPerSegment,
                      kAudioPacketsPerSegment));
    }
    payloads.push_back(encode_layer_views(samples));
  }
  return payloads;
}

std::optional<LayerPackets> rebuild_layer_from_parts(const Stream& feed, const Manifest& manifest,
                                                     unsigned layer,
                                                     std::span<const Segment> parts) {
  std::vector<std::vector<Bytes>> part_payloads;
  for (const Segment& part : parts) {
    if (layer >= part.layers.size()) return std::nullopt;
    part_payloads.emplace_back().push_back(assemble_layer(part, layer));
  }
  const Result<std::vector<Bytes>> payloads = join_part_payloads(part_payloads);
  if (!payloads || layer >= manifest.layers.size()) return std::nullopt;
  return rebuild_layer(feed, manifest, layer, payloads->front());
}

}  // namespace ridgecast::media
