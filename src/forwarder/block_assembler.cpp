#include "forwarder/block_assembler.hpp"

#include <bit>

namespace ridgecast {
namespace {

using Verdict = ContentStore::Verdict;

std::size_t get_memory_size(const Buffer& symbol) { return symbol.size() + 128; }

}  // namespace

BlockAssembler::Outcome BlockAssembler::add_symbol(CachedSegment* segment,
                                                   const SymbolHeader& header,
                                                   const Buffer& bytes) {
  if (bytes.empty() || bytes.size() > kMaxPacketSize) return Outcome::corrupt;
  if (segment != nullptr) {
    const auto& blocks = segment->get_manifest()->blocks;
    if (header.block >= blocks.size()) return Outcome::corrupt;
    if (segment->get_missing_mask(header.block) == 0) return Outcome::duplicate;
    const Verdict verdict = header.symbol < blocks[header.block].packet_count
                                ? store_.insert_packet(*segment, header.block, header.symbol, bytes)
                                : Verdict::needs_index;
    if (verdict == Verdict::duplicate) return Outcome::duplicate;
    if (verdict == Verdict::corrupt) return Outcome::corrupt;
    if (verdict == Verdict::stored) {
      const auto held = held_segments_.find(header.key);
      if (held == held_segments_.end()) return Outcome::stored;
      return std::max(Outcome::stored, resolve_block(*segment, held->second, header.block));
    }
  }

  HeldSegment& held = reserve_space(header);
  HeldBlock& block = held.blocks[header.block];
  if (block.indices.test(header.symbol)) return Outcome::duplicate;
  block.indices.set(header.symbol);
  block.packet_count = std::min<unsigned>(header.packet_count, kMaxBlockPackets);
  block.is_base = header.layer == 0;
  block.symbols.push_back({header.symbol, bytes});
  held.byte_count += get_memory_size(bytes);
  byte_count_ += get_memory_size(bytes);
  return segment != nullptr ? resolve_block(*segment, held, header.block) : Outcome::held;
}

BlockAssembler::Outcome BlockAssembler::verify_held_symbols(CachedSegment& segment) {
  Outcome outcome = Outcome::stored;
  const auto held = held_segments_.find(segment.get_manifest()->key);
  if (held == held_segments_.end()) return outcome;
  for (unsigned block = 0; block < segment.get_block_count(kMaxLayerCount); ++block) {
    outcome = std::max(outcome, resolve_block(segment, held->second, block));
  }
  return outcome;
}

std::vector<BlockRequest::MissingPackets> BlockAssembler::list_missing_packets(
    const CachedSegment& segment, unsigned layer_count) const {
  std::span<const HeldBlock> held_blocks;
  if (const auto held = held_segments_.find(segment.get_manifest()->key);
      held != held_segments_.end()) {
    held_blocks = held->second.blocks;
  }
  std::vector<BlockRequest::MissingPackets> missing;
  for (unsigned block = 0; block < segment.get_block_count(layer_count); ++block) {
    PacketMask mask = segment.get_missing_mask(block);
    if (block < held_blocks.size())
      mask = subtract_held_symbols(mask, held_blocks[block],
                                   segment.get_manifest()->blocks[block].packet_count);
    if (mask != 0) missing.push_back({static_cast<std::uint8_t>(block), mask});
  }
  return missing;
}

std::vector<BlockRequest::MissingPackets> BlockAssembler::estimate_missing_packets(
    SegmentKey key) const {
  std::vector<BlockRequest::MissingPackets> missing;
  const auto held = held_segments_.find(key);
  if (held == held_segments_.end()) return missing;
  std::span<const HeldBlock> blocks = held->second.blocks;
  blocks = blocks.first(std::min<std::size_t>(blocks.size(), kMaxSegmentBlocks));
  while (!blocks.empty() && !blocks.back().is_base) blocks = blocks.first(blocks.size() - 1);
  for (const HeldBlock& block : blocks) {
    missing.push_back(
        {static_cast<std::uint8_t>(missing.size()),
         subtract_held_symbols(get_full_mask(block.packet_count), block, block.packet_count)});
  }
  return missing;
}

PacketMask BlockAssembler::subtract_held_symbols(PacketMask missing, const HeldBlock& held,
                                                 unsigned packet_count) {
  unsigned repair_count = 0;
  for (const RepairSymbol& symbol : held.symbols) {
    if (symbol.index < packet_count) {
      missing &= ~(PacketMask{1} << symbol.index);
    } else {
      ++repair_count;
    }
  }
  // Each repair symbol replaces any one packet.
  for (; repair_count > 0; --repair_count) missing &= ~std::bit_floor(missing);
  return missing;
}

void BlockAssembler::discard_symbols(SegmentKey key) {
  const auto held = held_segments_.find(key);
  if (held == held_segments_.end()) return;
  byte_count_ -= held->second.byte_count;
  held_segments_.erase(held);
}

BlockAssembler::HeldSegment& BlockAssembler::reserve_space(const SymbolHeader& header) {
  constexpr std::size_t kMaxGrowth = 2 * kMaxPacketSize + kSymbolCount * sizeof(HeldBlock);
  while (byte_count_ + kMaxGrowth > kMaxBytes) {
    discard_symbols(std::ranges::min_element(held_segments_, {}, [](const auto& item) {
                      return item.second.last_use_index;
                    })->first);
  }
  HeldSegment& held = held_segments_[header.key];
  held.last_use_index = ++use_count_;
  if (header.block >= held.blocks.size()) {
    const std::size_t growth = (header.block + 1 - held.blocks.size()) * sizeof(HeldBlock);
    held.blocks.resize(header.block + 1);
    held.byte_count += growth;
    byte_count_ += growth;
  }
  return held;
}

BlockAssembler::Outcome BlockAssembler::resolve_block(CachedSegment& segment, HeldSegment& held,
                                                      unsigned block) {
  if (block >= held.blocks.size() || held.blocks[block].symbols.empty()) return Outcome::held;
  Outcome outcome = verify_held_packets(segment, held, block);
  const unsigned missing_count = std::popcount(segment.get_missing_mask(block));
  if (held.blocks[block].symbols.size() < missing_count) return outcome;
  if (missing_count > 0)
    outcome = std::max(outcome, decode_block(segment, held.blocks[block], block));
  release_symbols(held, block, kSymbolCount);
  return outcome;
}

BlockAssembler::Outcome BlockAssembler::verify_held_packets(CachedSegment& segment,
                                                            HeldSegment& held, unsigned block) {
  HeldBlock& held_block = held.blocks[block];
  const unsigned packet_count = segment.get_manifest()->blocks[block].packet_count;
  const bool has_index = held_block.indices.test(0) || (segment.get_held_mask(block) & 1) != 0;
  if (!has_index ||
      (held_block.indices & std::bitset<kSymbolCount>(get_full_mask(packet_count))).none())
    return Outcome::held;

  Outcome outcome = Outcome::stored;
  std::ranges::sort(held_block.symbols, {}, &RepairSymbol::index);
  for (const auto& [index, bytes] : held_block.symbols) {
    if (index < packet_count &&
        store_.insert_packet(segment, block, index, bytes) == Verdict::corrupt) {
      outcome = Outcome::corrupt;
    }
  }
  release_symbols(held, block, packet_count);
  return outcome;
}

BlockAssembler::Outcome BlockAssembler::decode_block(CachedSegment& segment, const HeldBlock& held,
                                                     unsigned block) {
  std::vector<Buffer> packets(segment.get_manifest()->blocks[block].packet_count);
  std::ranges::copy(segment.get_packets(block), packets.begin());
  std::vector<RepairSymbol> repair;
  for (const RepairSymbol& symbol : held.symbols) {
    if (symbol.index < packets.size()) {
      packets[symbol.index] = symbol.bytes;
    } else {
      repair.push_back(symbol);
    }
  }
  if (!recover_packets(packets, repair)) return Outcome::corrupt;

  while (const PacketMask missing = segment.get_missing_mask(block)) {
    const unsigned index = std::countr_zero(missing);
    const Buffer packet =
        interner_ != nullptr ? interner_->intern_buffer(packets[index]) : packets[index];
    if (store_.insert_packet(segment, block, index, packet) != Verdict::stored)
      return Outcome::corrupt;
  }
  return Outcome::stored;
}

void BlockAssembler::release_symbols(HeldSegment& held, unsigned block, unsigned end_index) {
  HeldBlock& held_block = held.blocks[block];
  std::erase_if(held_block.symbols, [&](const RepairSymbol& symbol) {
    if (symbol.index >= end_index) return false;
    held_block.indices.reset(symbol.index);
    held.byte_count -= get_memory_size(symbol.bytes);
    byte_count_ -= get_memory_size(symbol.bytes);
    return true;
  });
  if (held_block.symbols.empty()) held_block.symbols.shrink_to_fit();
}

}  // namespace ridgecast
