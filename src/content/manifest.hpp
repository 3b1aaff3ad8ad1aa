#pragma once

#include "content/naming.hpp"
#include "content/segment.hpp"
#include "ndn/tlv.hpp"

namespace ridgecast {

/// Returns the number of the first chunk of `block` when `block_count` blocks share `chunk_count`
/// chunks evenly.
constexpr std::size_t get_first_chunk(std::size_t block, std::size_t block_count,
                                      std::size_t chunk_count) {
  return block * chunk_count / block_count;
}

/// The position of a packet in Manifest::blocks.
struct PacketPosition {
  unsigned block = 0;
  unsigned packet = 0;
};

/// Returns the position of an index packet or a chunk, if `manifest` has it.
std::optional<PacketPosition> locate_packet(const Manifest& manifest, const PacketName& name);

/// Returns `packets[index]`, and loads a later packet into the CPU's cache for a sequential reader.
inline const Buffer& get_packet_and_prefetch(std::span<const Buffer> packets, std::size_t index) {
  constexpr std::size_t kPrefetchDistance = 2;
  if (index + kPrefetchDistance < packets.size())
    packets[index + kPrefetchDistance].prefetch_bytes();
  return packets[index];
}

/// Appends a layer to `manifest`. `index_digests` holds one digest for each block. Returns false if
/// the layer is inconsistent or exceeds a limit.
bool append_layer(Manifest& manifest, std::uint32_t payload_size, std::uint32_t chunk_count,
                  ByteSpan index_digests);

ndn::Encoder encode_manifest_content(const Manifest& manifest);
/// Decodes the layers and blocks; `key` and `packet` are left empty.
std::optional<Manifest> decode_manifest_content(ByteSpan content);

}  // namespace ridgecast
