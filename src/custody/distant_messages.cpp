#include "custody/distant_messages.hpp"

namespace ridgecast::custody {
namespace {

/// "RDO1" and "RDR1".
constexpr std::uint32_t kDistantOfferTag = 0x52444f31;
constexpr std::uint32_t kDistantReplyTag = 0x52445231;

void write_segment_sets(ByteWriter<>& writer, const SegmentSets& sets) {
  for (const auto& [stream, segments] : sets) {
    for (const SegmentInterval& range : segments) {
      writer.write_integer(stream);
      writer.write_integer(range.lower());
      writer.write_integer(range.upper());
    }
  }
}

SegmentSets read_segment_sets(ByteReader& reader) {
  SegmentSets sets;
  while (reader.has_more()) {
    const auto stream = reader.read_integer<StreamId>();
    const auto first = reader.read_integer<SegmentNumber>();
    const auto end = reader.read_integer<SegmentNumber>();
    if (first >= end) reader.invalidate();
    if (reader.is_valid()) sets[stream] += SegmentInterval(first, end);
  }
  return sets;
}

}  // namespace

std::vector<SegmentSets> split_segment_sets(const SegmentSets& sets, std::size_t max_count) {
  std::vector<SegmentSets> parts(1);
  std::size_t range_count = 0;
  for (const auto& [stream, segments] : sets) {
    for (const SegmentInterval& range : segments) {
      if (range_count == max_count * kMaxDistantRangeCount) return parts;
      if (range_count++ == parts.size() * kMaxDistantRangeCount) parts.emplace_back();
      parts.back()[stream] += range;
    }
  }
  return parts;
}

Bytes encode_distant_offer(const DistantOffer& offer) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(kDistantOfferTag);
  writer.write_integer<std::uint8_t>(offer.should_fetch);
  writer.write_integer<std::uint8_t>(offer.custodians.size());
  for (const NodeId pole : offer.custodians) writer.write_integer(pole);
  write_segment_sets(writer, offer.segments);
  return body;
}

std::optional<DistantOffer> decode_distant_offer(ByteSpan body) {
  ByteReader reader(body);
  if (reader.read_integer<std::uint32_t>() != kDistantOfferTag) return std::nullopt;
  DistantOffer offer{reader.read_integer<std::uint8_t>() != 0};
  offer.custodians.resize(reader.read_integer<std::uint8_t>());
  for (NodeId& pole : offer.custodians) pole = reader.read_integer<NodeId>();
  offer.segments = read_segment_sets(reader);
  if (!reader.is_valid() || offer.custodians.size() > kMaxNamedCustodianCount) return std::nullopt;
  return offer;
}

Bytes encode_distant_reply(const DistantReply& reply) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(kDistantReplyTag);
  writer.write_integer(reply.epoch);
  writer.write_integer<std::uint8_t>(reply.has_room);
  writer.write_integer(reply.hop_count);
  writer.write_integer(reply.min_hop_count);
  write_segment_sets(writer, reply.segments);
  return body;
}

std::optional<DistantReply> decode_distant_reply(ByteSpan body) {
  ByteReader reader(body);
  if (reader.read_integer<std::uint32_t>() != kDistantReplyTag) return std::nullopt;
  DistantReply reply{reader.read_integer<std::uint32_t>(), reader.read_integer<std::uint8_t>() != 0,
                     reader.read_integer<std::uint8_t>(), reader.read_integer<std::uint8_t>(),
                     read_segment_sets(reader)};
  if (!reader.is_valid()) return std::nullopt;
  return reply;
}

}  // namespace ridgecast::custody
