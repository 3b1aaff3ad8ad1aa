#include "media/format/layer_payload.hpp"

#include <fmt/format.h>

#include "base/wire.hpp"
#include "content/stream.hpp"
#include "media/format/vp9_superframe.hpp"

namespace ridgecast::media {
namespace {

constexpr std::uint8_t kPayloadVersion = 1;

void write_samples(ByteWriter<>& writer, const std::vector<Bytes>& samples) {
  writer.write_var_number(samples.size());
  for (const Bytes& sample : samples) {
    writer.write_var_number(sample.size());
    writer.write_bytes(sample);
  }
}

std::vector<Bytes> read_samples(ByteReader& reader, unsigned max_count) {
  const std::uint64_t count = reader.read_var_number();
  if (count > max_count) reader.invalidate();
  std::vector<Bytes> samples;
  while (samples.size() < count && reader.is_valid()) {
    const ByteSpan sample = reader.read_bytes(reader.read_var_number());
    if (sample.empty()) reader.invalidate();
    samples.emplace_back(sample.begin(), sample.end());
  }
  return samples;
}

Result<std::vector<SegmentSamples>> decode_layers(std::span<const Bytes> payloads) {
  if (payloads.empty() || payloads.size() > kMaxLayerCount) {
    return make_error(ErrorCode::invalid_input, fmt::format("layer count {} is not in 1-{}",
                                                            payloads.size(), kMaxLayerCount));
  }
  std::vector<SegmentSamples> layers;
  for (const Bytes& payload : payloads) {
    auto layer = decode_layer_payload(payload);
    if (!layer) return tl::make_unexpected(layer.error());
    layers.push_back(std::move(*layer));
    if (layers.back().video_frames.size() != layers.front().video_frames.size()) {
      return make_error(ErrorCode::invalid_input, "the layers have different frame counts");
    }
  }
  return layers;
}

}  // namespace

Bytes encode_layer_payload(const SegmentSamples& layer) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.write_integer(kPayloadVersion);
  write_samples(writer, layer.video_frames);
  write_samples(writer, layer.audio_packets);
  return payload;
}

Result<SegmentSamples> decode_layer_payload(ByteSpan payload) {
  ByteReader reader(payload);
  if (const auto version = reader.read_integer<std::uint8_t>(); version != kPayloadVersion) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("layer payload version {} is not supported", version));
  }
  SegmentSamples layer{read_samples(reader, kFramesPerSegment),
                       read_samples(reader, kAudioPacketsPerSegment)};
  if (!reader.is_complete() || layer.video_frames.empty()) {
    return make_error(ErrorCode::invalid_input, "the layer payload is malformed");
  }
  return layer;
}

Result<SegmentSamples> reassemble_segment(std::span<const Bytes> payloads) {
  auto layers = decode_layers(payloads);
  if (!layers) return tl::make_unexpected(layers.error());
  SegmentSamples segment{.audio_packets = std::move(layers->front().audio_packets)};
  SuperframeBuilder builder;
  for (std::size_t index = 0; index < layers->front().video_frames.size(); ++index) {
    std::vector<ByteSpan> frames;
    for (const SegmentSamples& layer : *layers) frames.emplace_back(layer.video_frames[index]);
    auto superframe = builder.build_superframe(frames);
    if (!superframe) {
      return make_error(ErrorCode::invalid_input,
                        fmt::format("frame {} has a malformed or unsupported VP9 header", index));
    }
    segment.video_frames.push_back(std::move(*superframe));
  }
  return segment;
}

std::optional<std::vector<Bytes>> split_segment(SegmentSamples segment) {
  std::vector<SegmentSamples> layers(1);
  layers.front().audio_packets = std::move(segment.audio_packets);
  Vp9ReferenceWidths reference_widths{};
  for (const Bytes& superframe : segment.video_frames) {
    const std::vector<ByteSpan> frames = split_superframe(superframe);
    layers.resize(std::max(layers.size(), frames.size()));
    for (std::size_t layer = 0; layer < frames.size(); ++layer) {
      std::optional<Bytes> frame = restore_shown_frame(frames[layer], reference_widths);
      if (!frame) return std::nullopt;
      layers[layer].video_frames.push_back(std::move(*frame));
    }
  }
  std::vector<Bytes> payloads;
  std::ranges::transform(layers, std::back_inserter(payloads), encode_layer_payload);
  return payloads;
}

}  // namespace ridgecast::media
