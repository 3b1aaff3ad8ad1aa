#include "content/segment.hpp"

#include <fmt/format.h>

#include "content/manifest.hpp"
#include "content/naming.hpp"
#include "content/thinned_manifest.hpp"
#include "security/signed_data.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

/// The most that one chunk and one index packet of a segment can carry.
struct PacketCapacity {
  std::size_t chunk_bytes;
  std::size_t block_chunks;
};

/// Returns how many Content bytes fit a packet of `packet_size` bytes with the other `fields`.
std::size_t compute_content_capacity(const ndn::DataFields& fields, std::size_t packet_size) {
  // The lengths of the Data and Content elements each grow from one byte to three.
  const std::size_t overhead = ndn::encode_unsigned_data(fields).size() + 4;
  return packet_size - std::min(packet_size, overhead);
}

PacketCapacity compute_capacity(const ndn::Name& manifest_name, std::size_t packet_size) {
  constexpr std::size_t kMaxBlockChunks = kMaxBlockPackets - 1;
  constexpr std::size_t kMaxChunk = kMaxSegmentBlocks * kMaxBlockChunks;
  const ndn::DataFields chunk{.name = make_chunk_name(manifest_name, 0, kMaxChunk),
                              .final_segment = kMaxChunk};
  const ndn::DataFields index{.name = make_index_name(manifest_name, 0, kMaxSegmentBlocks)};
  return {compute_content_capacity(chunk, packet_size),
          std::min(kMaxBlockChunks, compute_content_capacity(index, packet_size) / sizeof(Digest))};
}

/// Splits `payload` into the fewest chunks, all but the last with equally many payload bytes.
std::vector<Buffer> encode_chunks(const ndn::Name& manifest_name, unsigned layer, ByteSpan payload,
                                  std::size_t chunk_count) {
  const std::size_t chunk_size = divide_rounding_up(payload.size(), chunk_count);
  std::vector<Buffer> chunks;
  for (std::size_t number = 0; number < chunk_count; ++number) {
    ndn::DataFields chunk{.name = make_chunk_name(manifest_name, layer, number),
                          .content = payload.first(std::min(chunk_size, payload.size()))};
    if (number == 0 || number + 1 == chunk_count) chunk.final_segment = chunk_count - 1;
    chunks.push_back(ndn::encode_unsigned_data(chunk));
    payload = payload.subspan(chunk.content.size());
  }
  return chunks;
}

ndn::Encoder concatenate_digests(std::span<const Buffer> packets) {
  ndn::Encoder digests;
  for (const Buffer& packet : packets) digests.add_encoded(packet.get_digest());
  return digests;
}

LayerPackets encode_layer(const ndn::Name& manifest_name, unsigned layer, ByteSpan payload,
                          std::size_t chunk_count, std::size_t block_count) {
  const std::vector<Buffer> chunks = encode_chunks(manifest_name, layer, payload, chunk_count);
  LayerPackets packets;
  packets.reserve(block_count + chunk_count);
  for (std::size_t block = 0; block < block_count; ++block) {
    const std::span members(chunks.begin() + get_first_chunk(block, block_count, chunk_count),
                            chunks.begin() + get_first_chunk(block + 1, block_count, chunk_count));
    packets.push_back(
        ndn::encode_unsigned_data({.name = make_index_name(manifest_name, layer, block),
                                   .content = concatenate_digests(members).get_bytes()}));
    packets.insert(packets.end(), members.begin(), members.end());
  }
  return packets;
}

/// Packages `payload` as the next layer of `manifest`. Fails if the segment has too many blocks.
std::optional<LayerPackets> package_layer(Manifest& manifest, const ndn::Name& manifest_name,
                                          ByteSpan payload, PacketCapacity capacity) {
  const std::size_t chunk_count =
      std::max<std::size_t>(1, divide_rounding_up(payload.size(), capacity.chunk_bytes));
  const std::size_t block_count = divide_rounding_up(chunk_count, capacity.block_chunks);
  if (block_count > kMaxSegmentBlocks) return std::nullopt;

  LayerPackets packets =
      encode_layer(manifest_name, manifest.layers.size(), payload, chunk_count, block_count);
  ndn::Encoder index_digests;
  for (std::size_t block = 0; block < block_count; ++block) {
    index_digests.add_encoded(
        packets[block + get_first_chunk(block, block_count, chunk_count)].get_digest());
  }
  if (!append_layer(manifest, payload.size(), chunk_count, index_digests.get_bytes())) {
    return std::nullopt;
  }
  return packets;
}

bool verify_block(const Manifest::Block& block, std::span<const Buffer> packets) {
  return packets.front().get_digest() == block.index_digest &&
         to_string_view(get_chunk_digests(packets.front())) ==
             to_string_view(concatenate_digests(packets.subspan(1)).get_bytes());
}

}  // namespace

Result<Segment> package_segment(const Stream& stream, SegmentNumber number,
                                std::span<const Bytes> payloads, const Identity& publisher,
                                std::size_t packet_size) {
  return package_thinnable_segment(stream, number, payloads, {}, publisher, packet_size);
}

Result<Segment> package_thinnable_segment(const Stream& stream, SegmentNumber number,
                                          std::span<const Bytes> payloads, ByteSpan thinned_payload,
                                          const Identity& publisher, std::size_t packet_size) {
  const ndn::Name name = make_manifest_name(stream.versioned_name, number);
  const auto reject = [&](const std::string& reason) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("segment {}: {}", name.to_uri(), reason));
  };
  if (payloads.empty() || payloads.size() > kMaxLayerCount) {
    return reject(fmt::format("{} layers; expected 1 to {}", payloads.size(), kMaxLayerCount));
  }
  const PacketCapacity capacity = compute_capacity(name, packet_size);
  if (capacity.block_chunks == 0 || packet_size > ndn::kMaxPacketSize) {
    return reject(fmt::format("packet_size {} is out of range", packet_size));
  }

  const auto manifest = std::make_shared<Manifest>(Manifest{.key = {stream.id, number}});
  Segment segment{.manifest = manifest};
  for (const Bytes& payload : payloads) {
    auto packets = package_layer(*manifest, name, payload, capacity);
    if (!packets) {
      return reject(fmt::format("the layers exceed the limit of {} blocks of {} bytes",
                                kMaxSegmentBlocks, capacity.block_chunks * capacity.chunk_bytes));
    }
    segment.layers.push_back(std::move(*packets));
  }
  std::optional<ThinnedBase> thinned_base;
  if (!thinned_payload.empty()) {
    thinned_base = {static_cast<std::uint32_t>(thinned_payload.size()),
                    compute_sha256(thinned_payload)};
  }
  manifest->packet = sign_data(
      {.name = name, .content = encode_manifest_content(*manifest, thinned_base).get_bytes()},
      publisher);
  return segment;
}

ByteSpan get_chunk_digests(const Buffer& index_packet) {
  const ByteSpan digests = ndn::get_data_content(index_packet);
  return digests.size() % sizeof(Digest) == 0 ? digests : ByteSpan();
}

bool verify_layer(const Manifest& manifest, unsigned layer, const LayerPackets& packets) {
  if (layer >= manifest.layers.size() || packets.size() != manifest.get_packet_count(layer)) {
    return false;
  }
  std::span<const Buffer> remaining = packets;
  for (const Manifest::Block& block : manifest.get_layer_blocks(layer)) {
    if (!verify_block(block, remaining.first(block.packet_count))) return false;
    remaining = remaining.subspan(block.packet_count);
  }
  return true;
}

std::optional<LayerPackets> rebuild_layer(const Stream& stream, const Manifest& manifest,
                                          unsigned layer, ByteSpan payload) {
  const std::size_t block_count = manifest.layers[layer].block_count;
  LayerPackets packets =
      encode_layer(make_manifest_name(stream.versioned_name, manifest.key.segment), layer, payload,
                   manifest.get_packet_count(layer) - block_count, block_count);
  if (!verify_layer(manifest, layer, packets)) return std::nullopt;
  return packets;
}

Bytes assemble_layer(const Segment& segment, unsigned layer) {
  Bytes payload;
  payload.reserve(segment.manifest->layers[layer].payload_size);
  std::span<const Buffer> remaining = segment.layers[layer];
  for (const Manifest::Block& block : segment.manifest->get_layer_blocks(layer)) {
    for (const Buffer& chunk : remaining.subspan(1, block.packet_count - 1)) {
      ByteWriter(payload).write_bytes(ndn::get_data_content(chunk));
    }
    remaining = remaining.subspan(block.packet_count);
  }
  return payload;
}

}  // namespace ridgecast
