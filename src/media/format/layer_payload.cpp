#include "media/format/layer_payload.hpp"

#include <fmt/format.h>

#include "base/wire.hpp"
#include "content/stream.hpp"
#include "media/format/vp9_superframe.hpp"

namespace ridgecast::media {
namespace {

constexpr std::uint8_t kPayloadVersion = 1;
/// An upper bound on what a size prefix, or a frame's share of a superframe's index, adds to it.
constexpr std::size_t kMaxSampleOverhead = 9;

Bytes encode_samples(const auto& layer) {
  std::size_t capacity = 2 * kMaxSampleOverhead;
  for (const auto* samples : {&layer.video_frames, &layer.audio_packets}) {
    for (const auto& sample : *samples) capacity += sample.size() + kMaxSampleOverhead;
  }
  Bytes payload;
  payload.reserve(capacity);
  ByteWriter writer(payload);
  writer.write_integer(kPayloadVersion);
  for (const auto* samples : {&layer.video_frames, &layer.audio_packets}) {
    writer.write_var_number(samples->size());
    for (const auto& sample : *samples) {
      writer.write_var_number(sample.size());
      writer.write_bytes(sample);
    }
  }
  return payload;
}

std::vector<ByteSpan> read_samples(ByteReader& reader, unsigned max_count) {
  const std::uint64_t count = reader.read_var_number();
  if (count > max_count) reader.invalidate();
  std::vector<ByteSpan> samples;
  samples.reserve(max_count);
  while (samples.size() < count && reader.is_valid()) {
    samples.push_back(reader.read_bytes(reader.read_var_number()));
    if (samples.back().empty()) reader.invalidate();
  }
  return samples;
}

SegmentSamples copy_samples(const SampleViews& views) {
  SegmentSamples samples;
  for (const ByteSpan frame : views.video_frames)
    samples.video_frames.emplace_back(frame.begin(), frame.end());
  for (const ByteSpan packet : views.audio_packets)
    samples.audio_packets.emplace_back(packet.begin(), packet.end());
  return samples;
}

Result<std::vector<SampleViews>> parse_layers(std::span<const Bytes> payloads) {
  if (payloads.empty() || payloads.size() > kMaxLayerCount) {
    return make_error(ErrorCode::invalid_input, fmt::format("layer count {} is not in 1-{}",
                                                            payloads.size(), kMaxLayerCount));
  }
  std::vector<SampleViews> layers;
  for (const Bytes& payload : payloads) {
    auto layer = parse_layer_payload(payload);
    if (!layer) return tl::make_unexpected(layer.error());
    layers.push_back(std::move(*layer));
    if (layers.back().video_frames.size() != layers.front().video_frames.size()) {
      return make_error(ErrorCode::invalid_input, "the layers have different frame counts");
    }
  }
  return layers;
}

}  // namespace

Bytes encode_layer_payload(const SegmentSamples& layer) { return encode_samples(layer); }

Bytes encode_layer_views(const SampleViews& layer) { return encode_samples(layer); }

Result<SampleViews> parse_layer_payload(ByteSpan payload) {
  ByteReader reader(payload);
  if (const auto version = reader.read_integer<std::uint8_t>(); version != kPayloadVersion) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("layer payload version {} is not supported", version));
  }
  SampleViews layer{read_samples(reader, kFramesPerSegment),
                    read_samples(reader, kAudioPacketsPerSegment)};
  if (!reader.is_complete() || layer.video_frames.empty()) {
    return make_error(ErrorCode::invalid_input, "the layer payload is malformed");
  }
  return layer;
}

Result<SegmentSamples> decode_layer_payload(ByteSpan payload) {
  return parse_layer_payload(payload).map(copy_samples);
}

Result<SampleViews> reassemble_views(std::span<const Bytes> payloads, Bytes& superframes) {
  auto layers = parse_layers(payloads);
  if (!layers) return tl::make_unexpected(layers.error());
  std::size_t capacity = 0;
  for (const Bytes& payload : payloads)
    capacity += payload.size() + kFramesPerSegment * kMaxSampleOverhead;
  superframes.clear();
  // No later reallocation may invalidate a view.
  superframes.reserve(capacity);
  SampleViews segment{.audio_packets = std::move(layers->front().audio_packets)};
  SuperframeBuilder builder;
  std::vector<ByteSpan> frames;
  for (std::size_t index = 0; index < layers->front().video_frames.size(); ++index) {
    frames.clear();
    for (const SampleViews& layer : *layers) frames.push_back(layer.video_frames[index]);
    const std::size_t offset = superframes.size();
    if (!builder.append_superframe(frames, superframes)) {
      return make_error(ErrorCode::invalid_input,
                        fmt::format("frame {} has a malformed or unsupported VP9 header", index));
    }
    segment.video_frames.push_back(ByteSpan(superframes).subspan(offset));
  }
  return segment;
}

Result<SegmentSamples> reassemble_segment(std::span<const Bytes> payloads) {
  Bytes superframes;
  return reassemble_views(payloads, superframes).map(copy_samples);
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
