#include "sharing/copy_format.hpp"

#include "base/wire.hpp"

namespace ridgecast::sharing {
namespace {

constexpr unsigned kMaxRecordCount = 2;

Buffer read_packet(ByteReader& reader) {
  const ByteSpan start = reader.get_remaining();
  reader.read_element();
  return reader.is_valid() ? Buffer(start.first(start.size() - reader.get_remaining().size()))
                           : Buffer();
}

}  // namespace

Bytes encode_segment_copy(const Segment& segment) {
  Bytes copy;
  ByteWriter writer(copy);
  writer.write_bytes(segment.manifest->packet);
  for (unsigned layer = 0; layer < segment.layers.size(); ++layer) {
    writer.write_bytes(assemble_layer(segment, layer));
  }
  return copy;
}

std::optional<Segment> verify_segment_copy(const Stream& stream, SegmentNumber number,
                                           ByteSpan copy) {
  ByteReader reader(copy);
  const auto manifest = verify_manifest(stream, read_packet(reader));
  if (!manifest || (*manifest)->key.segment != number) return std::nullopt;
  Segment segment{.manifest = *manifest};
  for (const Manifest::Layer& layer : segment.manifest->layers) {
    auto packets = rebuild_layer(stream, **manifest, segment.layers.size(),
                                 reader.read_bytes(layer.payload_size));
    if (!packets) break;
    segment.layers.push_back(std::move(*packets));
    if (reader.is_complete()) return segment;
  }
  return std::nullopt;
}

Bytes encode_record_copy(const Directory& directory, const Stream& stream) {
  Bytes copy;
  const auto append_record = [&copy](const Stream& record) {
    ByteWriter(copy).write_bytes(record.publisher->packet);
    ByteWriter(copy).write_bytes(record.packet);
  };
  if (stream.cut) {
    if (const auto source = directory.find_stream(stream.cut->source)) append_record(**source);
  }
  append_record(stream);
  return copy;
}

void publish_record_copy(Directory& directory, ByteSpan copy) {
  ByteReader reader(copy);
  for (unsigned count = 0; count < kMaxRecordCount && reader.has_more(); ++count) {
    const Buffer certificate = read_packet(reader);
    if (!directory.publish_offered_record(read_packet(reader), certificate)) return;
  }
}

}  // namespace ridgecast::sharing
