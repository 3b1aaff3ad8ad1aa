#include "sharing/messages.hpp"

#include <boost/mp11/algorithm.hpp>

#include "base/wire.hpp"

namespace ridgecast::sharing {
namespace {

// The fields of each structure, in their order on the wire.
auto tie_fields(SegmentKey& key) { return std::tie(key.stream, key.segment); }
auto tie_fields(CopyRange& range) {
  return std::tie(range.first, range.segment_count, range.layer_count);
}
auto tie_fields(CopyOffer& offer) { return std::tie(offer.ranges); }
auto tie_fields(OfferReply& reply) { return std::tie(reply.next_offer_delay_s); }
auto tie_fields(ReadRequest& read) {
  return std::tie(read.upload_id, read.key, read.layer_count, read.chunk_size, read.chunk_indices);
}
auto tie_fields(CopyChunk& chunk) {
  return std::tie(chunk.upload_id, chunk.copy_size, chunk.index, chunk.bytes);
}
auto tie_fields(NeighborQuery& query) { return std::tie(query.key, query.held_layer_count); }
auto tie_fields(NeighborSummary& summary) {
  return std::tie(summary.stream, summary.pole_ranges, summary.phone_ranges);
}

template <typename Field>
void write_field(ByteWriter<>& writer, Field field) {
  if constexpr (std::is_scalar_v<Field>) {
    writer.write_integer(field);
  } else if constexpr (std::is_same_v<Field, ByteSpan>) {
    writer.write_bytes(field);
  } else if constexpr (std::ranges::range<Field>) {
    writer.write_integer<std::uint8_t>(field.size());
    for (const auto& element : field) write_field(writer, element);
  } else {
    std::apply([&](auto&... members) { (write_field(writer, members), ...); }, tie_fields(field));
  }
}

template <typename Field>
void read_field(ByteReader& reader, Field& field) {
  if constexpr (std::is_scalar_v<Field>) {
    field = reader.read_integer<Field>();
  } else if constexpr (std::is_same_v<Field, ByteSpan>) {
    field = reader.read_bytes(reader.get_remaining().size());
  } else if constexpr (std::ranges::range<Field>) {
    static_assert(kMaxRangeCount == kMaxReadChunkCount);
    field.resize(reader.read_integer<std::uint8_t>());
    if (field.size() > kMaxRangeCount) reader.invalidate();
    for (auto& element : field) read_field(reader, element);
  } else {
    std::apply([&](auto&... members) { (read_field(reader, members), ...); }, tie_fields(field));
  }
}

}  // namespace

void append_copy(CopyRanges& ranges, SegmentKey key, unsigned layer_count) {
  if (layer_count == 0) return;
  if (!ranges.empty() && ranges.back().first.segment != kRecordSegment) {
    auto& [first, segment_count, last_layer_count] = ranges.back();
    if (key == SegmentKey{first.stream, first.segment + segment_count} &&
        layer_count == last_layer_count && segment_count < UINT16_MAX) {
      ++segment_count;
      return;
    }
  }
  ranges.push_back({key, 1, static_cast<std::uint8_t>(layer_count)});
}

unsigned count_listed_layers(const CopyRanges& ranges, SegmentKey key) {
  const auto range = std::ranges::find_if(ranges, [&](const CopyRange& candidate) {
    return candidate.first.stream == key.stream && candidate.first.segment <= key.segment &&
           key.segment - candidate.first.segment < candidate.segment_count;
  });
  return range == ranges.end() ? 0 : std::min<unsigned>(range->layer_count, kMaxLayerCount);
}

Bytes encode_message(const Message& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer<std::uint8_t>(message.index());
  std::visit([&](const auto& body) { write_field(writer, body); }, message);
  return bytes;
}

std::optional<Message> decode_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto type = reader.read_integer<std::uint8_t>();
  if (type >= std::variant_size_v<Message>) return std::nullopt;
  Message message;
  boost::mp11::mp_with_index<std::variant_size_v<Message>>(
      type, [&](auto index) { read_field(reader, message.emplace<decltype(index)::value>()); });
  return reader.is_complete() ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace ridgecast::sharing
