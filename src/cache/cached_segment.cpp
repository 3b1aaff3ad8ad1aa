#include "cache/cached_segment.hpp"

#include "content/manifest.hpp"
#include "link/erasure_code.hpp"

namespace ridgecast {
namespace {

/// The buffer header, the allocator's header and the pointer in the block.
constexpr std::size_t kPacketOverheadBytes = 64;
constexpr std::size_t kSegmentOverheadBytes = 512;

std::size_t get_memory_size(const Buffer& packet) {
  return packet.empty() ? 0 : packet.size() + kPacketOverheadBytes;
}

}  // namespace

CachedSegment::CachedSegment(ManifestPtr manifest, bool is_live)
    : manifest_(std::move(manifest)),
      is_live_(is_live),
      byte_count_(kSegmentOverheadBytes + get_memory_size(manifest_->packet) +
                  manifest_->blocks.size() * (sizeof(Block) + sizeof(Manifest::Block))) {
  blocks_.reserve(manifest_->blocks.size());
  for (const Manifest::Block& block : manifest_->blocks) {
    blocks_.push_back({.missing_mask = get_full_mask(block.packet_count)});
  }
}

ByteSpan CachedSegment::get_expected_digest(unsigned block, unsigned packet) const {
  if (packet == 0) return manifest_->blocks[block].index_digest;
  ByteReader digests(blocks_[block].chunk_digests);
  digests.read_bytes((packet - 1) * sizeof(Digest));
  return digests.read_bytes(sizeof(Digest));
}

Buffer CachedSegment::find_packet(const PacketName& name, bool is_sequential) const {
  if (name.kind == PacketKind::manifest) return manifest_->packet;
  const auto position = locate_packet(*manifest_, name);
  if (!position || name.layer >= complete_layer_count_) return {};
  const std::span<const Buffer> packets = get_packets(position->block);
  if (is_sequential) return get_packet_and_prefetch(packets, position->packet);
  packets[position->packet].prefetch_bytes();
  return packets[position->packet];
}

Segment CachedSegment::to_segment(unsigned max_layer_count) const {
  Segment segment{manifest_};
  segment.layers.resize(std::min(max_layer_count, get_complete_layer_count()));
  for (unsigned block = 0; block < get_block_count(segment.layers.size()); ++block) {
    LayerPackets& layer = segment.layers[manifest_->blocks[block].layer];
    layer.insert(layer.end(), blocks_[block].packets.begin(), blocks_[block].packets.end());
  }
  return segment;
}

unsigned CachedSegment::reserve_repair_symbols(unsigned block, unsigned count,
                                               std::uint64_t random_bits) {
  const unsigned packet_count = manifest_->blocks[block].packet_count;
  std::uint16_t& next = blocks_[block].next_repair_symbol;
  if (next == 0) next = packet_count + random_bits % (kSymbolCount - packet_count);
  if (next + count > kSymbolCount) next = packet_count;
  return std::exchange(next, next + count);
}

void CachedSegment::insert_packet(unsigned block, unsigned packet, const Buffer& bytes) {
  Block& target = blocks_[block];
  target.packets.resize(manifest_->blocks[block].packet_count);
  target.packets[packet] = bytes;
  target.held_mask |= PacketMask{1} << packet;
  target.missing_mask &= ~target.held_mask;
  if (packet == 0) target.chunk_digests = get_chunk_digests(bytes);
  byte_count_ += get_memory_size(bytes);
  if (block >= get_block_count(1)) enhancement_byte_count_ += get_memory_size(bytes);
  if (target.missing_mask == 0) update_complete_counts();
}

void CachedSegment::update_complete_counts() {
  while (complete_block_count_ < blocks_.size() && get_missing_mask(complete_block_count_) == 0) {
    ++complete_block_count_;
  }
  complete_layer_count_ = complete_block_count_ == blocks_.size()
                              ? get_layer_count()
                              : manifest_->blocks[complete_block_count_].layer;
}

unsigned CachedSegment::get_top_layer() const {
  for (std::size_t block = blocks_.size(); block-- > 0;) {
    if (blocks_[block].held_mask != 0) return manifest_->blocks[block].layer;
  }
  return 0;
}

void CachedSegment::erase_top_layer() {
  const unsigned first_block = get_block_count(get_top_layer());
  const std::size_t old_byte_count = byte_count_;
  for (Block& block : std::span(blocks_).subspan(first_block)) {
    for (const Buffer& packet : block.packets) byte_count_ -= get_memory_size(packet);
    block = {.missing_mask = block.missing_mask | block.held_mask};
  }
  enhancement_byte_count_ -= std::min(enhancement_byte_count_, old_byte_count - byte_count_);
  complete_block_count_ = std::min(complete_block_count_, first_block);
  update_complete_counts();
}

}  // namespace ridgecast
