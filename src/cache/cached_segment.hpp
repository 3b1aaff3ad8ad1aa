#pragma once

#include "content/naming.hpp"
#include "content/segment.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// A manifest and the verified packets that a node holds of its segment. Only ContentStore adds
/// and removes packets.
class CachedSegment {
 public:
  CachedSegment(ManifestPtr manifest, bool is_live);

  const ManifestPtr& get_manifest() const { return manifest_; }
  bool is_live() const { return is_live_; }
  unsigned get_layer_count() const { return manifest_->layers.size(); }
  /// Returns how many layers, from the base up, are complete.
  unsigned get_complete_layer_count() const { return complete_layer_count_; }
  /// Returns the highest layer of which any packet is held.
  unsigned get_top_layer() const;
  /// Returns how many blocks the lowest `layer_count` layers have.
  unsigned get_block_count(unsigned layer_count) const {
    return layer_count < get_layer_count() ? manifest_->layers[layer_count].first_block
                                           : blocks_.size();
  }

  PacketMask get_held_mask(unsigned block) const { return blocks_[block].held_mask; }
  PacketMask get_missing_mask(unsigned block) const { return blocks_[block].missing_mask; }
  /// Returns the block's packets, the missing ones empty; or nothing, if all are missing.
  std::span<const Buffer> get_packets(unsigned block) const { return blocks_[block].packets; }
  /// Returns the digest that a packet must have; empty for a chunk whose index packet is missing.
  ByteSpan get_expected_digest(unsigned block, unsigned packet) const;
  /// Returns an empty buffer unless `name` is the manifest or a packet of a complete layer.
  /// `is_sequential` predicts that the following packets are read next.
  Buffer find_packet(const PacketName& name, bool is_sequential) const;
  /// Returns the complete layers, at most `max_layer_count`.
  Segment to_segment(unsigned max_layer_count) const;

  /// Returns the first of `count` consecutive repair symbols of `block` that this node has not sent
  /// lately. `random_bits` places the first ones, so that other nodes probably send different ones.
  unsigned reserve_repair_symbols(unsigned block, unsigned count, std::uint64_t random_bits);

  /// How many layers a phone uploaded to this node.
  std::uint8_t uploaded_layer_count = 0;
  /// When the segment was published, on this node's clock; known only for recent live segments.
  std::optional<TimePoint> published_at;
  /// A decaying count of the phones that asked for all of it, as of `last_requested_at`.
  float recent_request_count = 0;
  TimePoint last_requested_at;

 private:
  friend class ContentStore;
  struct Block {
    PacketMask held_mask = 0;
    PacketMask missing_mask = 0;
    std::vector<Buffer> packets;
    ByteSpan chunk_digests;
    /// Zero until a repair symbol has been reserved.
    std::uint16_t next_repair_symbol = 0;
  };

  void insert_packet(unsigned block, unsigned packet, const Buffer& bytes);
  /// Removes the packets of the highest layer that has any.
  void erase_top_layer();
  void update_complete_counts();

  ManifestPtr manifest_;
  std::vector<Block> blocks_;
  bool is_live_;
  std::uint8_t complete_layer_count_ = 0;
  unsigned complete_block_count_ = 0;  ///< From block 0 up.
  unsigned pin_count_ = 0;
  std::size_t byte_count_;
  /// The part of `byte_count_` that is packets above the base layer.
  std::size_t enhancement_byte_count_ = 0;
};

}  // namespace ridgecast
