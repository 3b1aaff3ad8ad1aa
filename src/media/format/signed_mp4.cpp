#include "media/format/signed_mp4.hpp"

#include "media/format/layer_payload.hpp"
#include "media/format/mp4_box.hpp"

namespace ridgecast::media {
namespace {

/// Returns the body of each box of `type` in `boxes`.
std::vector<ByteSpan> find_boxes(ByteSpan boxes, std::string_view type) {
  std::vector<ByteSpan> bodies;
  for (ByteReader reader(boxes); reader.has_more();) {
    ByteReader box(reader.read_bytes(reader.read_integer<mp4::U32>() - sizeof(mp4::U32)));
    if (to_string_view(box.read_bytes(type.size())) == type) bodies.push_back(box.get_remaining());
  }
  return bodies;
}

ByteSpan find_last_box(ByteSpan boxes, std::string_view type) {
  const std::vector<ByteSpan> bodies = find_boxes(boxes, type);
  return bodies.empty() ? ByteSpan() : bodies.back();
}

/// Moves the samples that `track_fragment` lists from `data` to `samples`, up to `max_count` in
/// all.
void read_track_samples(ByteSpan track_fragment, ByteReader& data, std::size_t max_count,
                        std::vector<Bytes>& samples) {
  constexpr std::size_t kRunHeaderSize = 16;
  ByteReader sizes(find_last_box(track_fragment, "trun"));
  sizes.read_bytes(kRunHeaderSize);
  while (sizes.has_more() && samples.size() < max_count) {
    const ByteSpan sample = data.read_bytes(sizes.read_integer<mp4::U32>());
    samples.emplace_back(sample.begin(), sample.end());
  }
}

}  // namespace

void append_signed_packets(Bytes& file, ByteSpan packets) {
  const Bytes box = mp4::build_box("free", packets);
  file.reserve(file.size() + box.size());
  ByteWriter(file).write_bytes(box);
}

std::optional<SignedContent> parse_signed_file(ByteSpan file) {
  const ByteSpan packets = find_last_box(file, "free");
  // A segment that a page got in slices has one fragment for each.
  const std::vector<ByteSpan> fragments = find_boxes(file, "moof");
  if (fragments.empty()) return SignedContent{packets};
  std::vector<ByteSpan> data_boxes = find_boxes(file, "mdat");
  data_boxes.resize(fragments.size());
  SegmentSamples samples;
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    std::vector<ByteSpan> tracks = find_boxes(fragments[index], "traf");
    tracks.resize(2);
    ByteReader data(data_boxes[index]);
    read_track_samples(tracks[0], data, kFramesPerSegment, samples.video_frames);
    read_track_samples(tracks[1], data, kAudioPacketsPerSegment, samples.audio_packets);
  }
  auto payloads = split_segment(std::move(samples));
  if (!payloads) return std::nullopt;
  return SignedContent{packets, std::move(*payloads)};
}

Bytes extract_signed_content(ByteSpan file) {
  const std::optional<SignedContent> parsed = parse_signed_file(file);
  if (!parsed) return {};
  Bytes content = mp4::join_fields(parsed->packets);
  for (const Bytes& payload : parsed->payloads) ByteWriter(content).write_bytes(payload);
  return content;
}

}  // namespace ridgecast::media
