#pragma once

#include "content/stream.hpp"

namespace ridgecast {

/// A block is one index packet (packet 0) followed by the chunks whose digests it lists.
inline constexpr unsigned kMaxBlockPackets = 41;
inline constexpr unsigned kMaxSegmentBlocks = 200;
/// The link header of an index, chunk or repair frame takes at most this many bytes.
inline constexpr std::size_t kBlockFrameOverhead = 28;
/// Fills a UDP datagram over IPv6 at MTU 1500.
inline constexpr std::size_t kDefaultPacketSize = 1452 - kBlockFrameOverhead;

/// The verified, signed table of contents of one segment.
struct Manifest {
  struct Block {
    Digest index_digest{};          ///< SHA-256 of the whole index packet.
    std::uint8_t packet_count = 0;  ///< The index packet included.
    std::uint8_t layer = 0;
  };
  struct Layer {
    std::uint32_t payload_size = 0;
    std::uint8_t first_block = 0;
    std::uint8_t block_count = 0;  ///< At least 1.
  };

  SegmentKey key;
  Buffer packet;
  std::vector<Layer> layers;
  std::vector<Block> blocks;  ///< Of all layers, base first.

  std::span<const Block> get_layer_blocks(unsigned layer) const {
    return std::span(blocks).subspan(layers[layer].first_block, layers[layer].block_count);
  }
  /// Returns the number of index packets and chunks in `layer`.
  std::size_t get_packet_count(unsigned layer) const;
};
using ManifestPtr = std::shared_ptr<const Manifest>;

/// The Data packets of one layer, block after block, each index packet before its chunks.
using LayerPackets = std::vector<Buffer>;

/// A manifest and its lowest `layers.size()` layers, complete and verified.
struct Segment {
  ManifestPtr manifest;
  std::vector<LayerPackets> layers;
};

/// Splits `payloads` (one for each layer) into packets of at most `packet_size` bytes and signs
/// their manifest, which alone may be larger.
Result<Segment> package_segment(const Stream& stream, SegmentNumber number,
                                std::span<const Bytes> payloads, const Identity& publisher,
                                std::size_t packet_size = kDefaultPacketSize);

/// Checks that `packet` is a well-formed manifest of `stream`, signed by its publisher.
Result<ManifestPtr> verify_manifest(const Stream& stream, const Buffer& packet);

/// Returns the concatenated SHA-256 digests (of whole chunk packets) that an index packet lists,
/// or an empty span if it is malformed.
ByteSpan get_chunk_digests(const Buffer& index_packet);

/// Checks every packet of a layer against `manifest`.
bool verify_layer(const Manifest& manifest, unsigned layer, const LayerPackets& packets);

/// The inverse of assemble_layer(). Returns nothing unless `payload` is what `manifest` describes.
std::optional<LayerPackets> rebuild_layer(const Stream& stream, const Manifest& manifest,
                                          unsigned layer, ByteSpan payload);

/// Returns the payload that was published as `layer`.
Bytes assemble_layer(const Segment& segment, unsigned layer);

}  // namespace ridgecast
