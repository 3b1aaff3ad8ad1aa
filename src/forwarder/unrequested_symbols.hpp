#pragma once

#include <bitset>
#include <boost/container/deque.hpp>

#include "link/erasure_code.hpp"
#include "link/messages.hpp"

namespace ridgecast {

/// The captured base-layer symbols of the latest live segments that a pole had not requested,
/// unverified. A new viewer's first segments then need only their manifests and a repair.
class UnrequestedSymbols {
 public:
  static constexpr std::size_t kMaxSegmentCount = 48;
  static constexpr unsigned kMaxBlockCount = 4;

  struct Symbol {
    SymbolHeader header;
    Buffer bytes;
  };

  bool has_segment(SegmentKey key) const;
  /// Keeps `bytes` unless its block has enough symbols. A new segment displaces the oldest.
  void add_symbol(const SymbolHeader& header, const Buffer& bytes);
  /// Removes the symbols of `key`, and returns them.
  std::vector<Symbol> take_symbols(SegmentKey key);

 private:
  struct HeldSegment {
    SegmentKey key;
    std::array<std::bitset<kSymbolCount>, kMaxBlockCount> indices;
    std::vector<Symbol> symbols;
  };

  /// The newest is first.
  boost::container::deque<HeldSegment> segments_;
};

}  // namespace ridgecast
