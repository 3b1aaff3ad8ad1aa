#include "forwarder/unrequested_symbols.hpp"

#include "content/segment.hpp"

namespace ridgecast {

bool UnrequestedSymbols::has_segment(SegmentKey key) const {
  return std::ranges::find(segments_, key, &HeldSegment::key) != segments_.end();
}

void UnrequestedSymbols::add_symbol(const SymbolHeader& header, const Buffer& bytes) {
  if (header.layer > 0 || header.block >= kMaxBlockCount ||
      header.packet_count > kMaxBlockPackets || bytes.size() > kDefaultPacketSize)
    return;
  auto segment = std::ranges::find(segments_, header.key, &HeldSegment::key);
  if (segment == segments_.end()) {
    if (segments_.size() == kMaxSegmentCount) segments_.pop_back();
    segments_.push_front({header.key});
    segment = segments_.begin();
  }
  std::bitset<kSymbolCount>& indices = segment->indices[header.block];
  if (indices.test(header.symbol) || indices.count() >= header.packet_count) return;
  indices.set(header.symbol);
  segment->symbols.push_back({header, bytes});
}

std::vector<UnrequestedSymbols::Symbol> UnrequestedSymbols::take_symbols(SegmentKey key) {
  const auto segment = std::ranges::find(segments_, key, &HeldSegment::key);
  if (segment == segments_.end()) return {};
  std::vector<Symbol> symbols = std::move(segment->symbols);
  segments_.erase(segment);
  return symbols;
}

}  // namespace ridgecast
