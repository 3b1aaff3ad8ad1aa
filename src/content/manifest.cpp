#include "content/manifest.hpp"

#include <fmt/format.h>

#include "content/naming.hpp"
#include "content/thinned_manifest.hpp"
#include "security/signed_data.hpp"

namespace ridgecast {
namespace {

constexpr std::uint64_t kLayer = 160;
constexpr std::uint64_t kPayloadSize = 162;
constexpr std::uint64_t kChunkCount = 164;
constexpr std::uint64_t kIndexDigests = 166;
// Even types are not critical, so a decoder that does not list them skips them.
constexpr std::uint64_t kThinnedSize = 168;
constexpr std::uint64_t kThinnedDigest = 170;

bool decode_layer(ByteSpan value, Manifest& manifest) {
  const auto fields = ndn::decode_fields<kPayloadSize, kChunkCount, kIndexDigests>(value);
  if (!fields) return false;
  const auto& [size_field, count_field, index_digests] = *fields;
  const auto payload_size = ndn::decode_number<std::uint32_t>(size_field);
  const auto chunk_count = ndn::decode_number<std::uint32_t>(count_field);
  return payload_size && chunk_count && index_digests &&
         append_layer(manifest, *payload_size, *chunk_count, *index_digests);
}

}  // namespace

std::size_t Manifest::get_packet_count(unsigned layer) const {
  std::size_t count = 0;
  for (const Block& block : get_layer_blocks(layer)) count += block.packet_count;
  return count;
}

std::optional<PacketPosition> locate_packet(const Manifest& manifest, const PacketName& name) {
  if (name.layer >= manifest.layers.size()) return std::nullopt;
  const bool is_index = name.kind == PacketKind::index;
  unsigned block = manifest.layers[name.layer].first_block;
  std::uint32_t offset = name.number;
  for (const Manifest::Block& candidate : manifest.get_layer_blocks(name.layer)) {
    const unsigned count = is_index ? 1 : candidate.packet_count - 1;
    if (offset < count) return PacketPosition{block, is_index ? 0 : offset + 1};
    offset -= count;
    ++block;
  }
  return std::nullopt;
}

bool append_layer(Manifest& manifest, std::uint32_t payload_size, std::uint32_t chunk_count,
                  ByteSpan index_digests) {
  const std::size_t block_count = index_digests.size() / sizeof(Digest);
  if (manifest.layers.size() == kMaxLayerCount || index_digests.size() % sizeof(Digest) != 0 ||
      block_count == 0 || manifest.blocks.size() + block_count > kMaxSegmentBlocks ||
      chunk_count < block_count || chunk_count > block_count * (kMaxBlockPackets - 1) ||
      payload_size > chunk_count * ndn::kMaxPacketSize) {
    return false;
  }
  const auto layer = static_cast<std::uint8_t>(manifest.layers.size());
  manifest.layers.push_back({.payload_size = payload_size,
                             .first_block = static_cast<std::uint8_t>(manifest.blocks.size()),
                             .block_count = static_cast<std::uint8_t>(block_count)});
  for (std::size_t index = 0; index < block_count; ++index) {
    Manifest::Block& block = manifest.blocks.emplace_back();
    std::copy_n(&index_digests[index * sizeof(Digest)], sizeof(Digest), block.index_digest.begin());
    block.packet_count = 1 + get_first_chunk(index + 1, block_count, chunk_count) -
                         get_first_chunk(index, block_count, chunk_count);
    block.layer = layer;
  }
  return true;
}

std::optional<ThinnedBase> read_thinned_base(const Manifest& manifest) {
  const ByteSpan base_layer =
      ByteReader(ndn::get_data_content(manifest.packet)).read_element().value;
  const auto fields = ndn::decode_fields<kThinnedSize, kThinnedDigest>(base_layer);
  if (!fields) return std::nullopt;
  const auto& [size_field, digest] = *fields;
  ThinnedBase thinned_base{ndn::decode_number<std::uint32_t>(size_field).value_or(0)};
  if (!digest || digest->size() != sizeof(Digest) || thinned_base.payload_size == 0 ||
      thinned_base.payload_size >= manifest.layers.front().payload_size) {
    return std::nullopt;
  }
  std::ranges::copy(*digest, thinned_base.digest.begin());
  return thinned_base;
}

ndn::Encoder encode_manifest_content(const Manifest& manifest) {
  return encode_manifest_content(manifest, std::nullopt);
}

ndn::Encoder encode_manifest_content(const Manifest& manifest,
                                     const std::optional<ThinnedBase>& thinned_base) {
  ndn::Encoder content;
  for (unsigned layer = 0; layer < manifest.layers.size(); ++layer) {
    const auto blocks = manifest.get_layer_blocks(layer);
    ndn::Encoder index_digests;
    for (const Manifest::Block& block : blocks) index_digests.add_encoded(block.index_digest);
    ndn::Encoder fields;
    fields.add_number(kPayloadSize, manifest.layers[layer].payload_size)
        .add_number(kChunkCount, manifest.get_packet_count(layer) - blocks.size())
        .add_nested(kIndexDigests, index_digests);
    if (layer == 0 && thinned_base) {
      fields.add_number(kThinnedSize, thinned_base->payload_size)
          .add_bytes(kThinnedDigest, thinned_base->digest);
    }
    content.add_nested(kLayer, fields);
  }
  return content;
}

std::optional<Manifest> decode_manifest_content(ByteSpan content) {
  Manifest manifest;
  ByteReader reader(content);
  do {
    const auto element = reader.read_element();
    if (element.type != kLayer || !decode_layer(element.value, manifest)) return std::nullopt;
  } while (reader.has_more());
  return manifest;
}

Result<ManifestPtr> verify_manifest(const Stream& stream, const Buffer& packet) {
  const auto reject = [&](ErrorCode code, std::string_view reason) {
    return make_error(code,
                      fmt::format("manifest of {} {}", stream.versioned_name.to_uri(), reason));
  };
  const auto data = ndn::decode_data(packet);
  auto manifest = data ? decode_manifest_content(data->content) : std::nullopt;
  if (!manifest) return reject(ErrorCode::invalid_input, "is malformed");
  const auto name = parse_packet_name(data->name);
  if (!name || name->kind != PacketKind::manifest ||
      !stream.versioned_name.is_prefix_of(data->name)) {
    return reject(ErrorCode::invalid_input, "has the name " + data->name.to_uri());
  }
  if (!is_signed_by(*data, *stream.publisher)) {
    return reject(ErrorCode::unauthorized, "is not signed by the stream's publisher");
  }
  manifest->key = name->key;
  manifest->packet = packet;
  return std::make_shared<const Manifest>(std::move(*manifest));
}

}  // namespace ridgecast
