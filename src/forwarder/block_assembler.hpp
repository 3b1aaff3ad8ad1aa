#pragma once

#include <bitset>

#include "cache/content_store.hpp"
#include "link/erasure_code.hpp"

namespace ridgecast {

/// Verifies received symbols into the content store. It holds those that cannot be verified yet
/// (repair symbols, and packets that arrived before their manifest or index) within a byte cap,
/// and decodes a block once it has enough.
class BlockAssembler {
 public:
  static constexpr std::size_t kMaxBytes = std::size_t{3} << 20;
  enum class Outcome : std::uint8_t { duplicate, held, stored, corrupt };

  BlockAssembler(ContentStore& store, BufferInterner* interner)
      : store_(store), interner_(interner) {}

  /// `segment` is null if the manifest has not arrived.
  Outcome add_symbol(CachedSegment* segment, const SymbolHeader& header, const Buffer& bytes);
  /// Verifies the symbols that arrived before the manifest of `segment`.
  Outcome verify_held_symbols(CachedSegment& segment);
  /// Returns the fewest packets that would complete the lowest `layer_count` layers.
  std::vector<BlockRequest::MissingPackets> list_missing_packets(const CachedSegment& segment,
                                                                 unsigned layer_count) const;
  /// The same for a segment with no manifest, from block 0 up to the highest of the base layer that
  /// has symbols. It trusts the packet counts in their headers.
  std::vector<BlockRequest::MissingPackets> estimate_missing_packets(SegmentKey key) const;
  void discard_symbols(SegmentKey key);
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct HeldBlock {
    std::bitset<kSymbolCount> indices;
    std::vector<RepairSymbol> symbols;
    /// From the header of the latest symbol.
    std::uint8_t packet_count = kMaxBlockPackets;
    bool is_base = false;
  };
  struct HeldSegment {
    std::vector<HeldBlock> blocks;
    std::size_t byte_count = 0;
    std::uint64_t last_use_index = 0;
  };

  /// Returns the packets of `missing` that the symbols of `held` do not replace.
  static PacketMask subtract_held_symbols(PacketMask missing, const HeldBlock& held,
                                          unsigned packet_count);
  HeldSegment& reserve_space(const SymbolHeader& header);
  Outcome resolve_block(CachedSegment& segment, HeldSegment& held, unsigned block);
  Outcome verify_held_packets(CachedSegment& segment, HeldSegment& held, unsigned block);
  Outcome decode_block(CachedSegment& segment, const HeldBlock& held, unsigned block);
  /// Drops the held symbols of `block` whose index is below `end_index`.
  void release_symbols(HeldSegment& held, unsigned block, unsigned end_index);

  ContentStore& store_;
  BufferInterner* interner_;
  boost::unordered_flat_map<SegmentKey, HeldSegment> held_segments_;
  std::size_t byte_count_ = 0;
  std::uint64_t use_count_ = 0;
};

}  // namespace ridgecast
