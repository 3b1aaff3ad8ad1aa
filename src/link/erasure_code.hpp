#pragma once

#include "base/buffer.hpp"

// A systematic Reed-Solomon code over the packets of one block. Symbols 0 to k-1 are the k packets;
// symbol s >= k is the sum over GF(2^8) of packet j, zero-padded to the longest, times 1/(s xor j).
// Any k distinct symbols give the block.

namespace ridgecast {

inline constexpr unsigned kSymbolCount = 256;

struct RepairSymbol {
  std::uint8_t index = 0;
  Buffer bytes;
};

/// Returns `count` repair symbols from `first_index`, which must be at least `packets.size()`. It
/// reads the packets once for all of them.
std::vector<Buffer> encode_repair_symbols(std::span<const Buffer> packets, unsigned first_index,
                                          unsigned count);

/// Fills the empty entries of `packets` from as many distinct `repair` symbols. Returns false if
/// the symbols are too few or inconsistent in size, or a result is not a TLV element. The results
/// are unverified: one altered input corrupts all of them.
bool recover_packets(std::span<Buffer> packets, std::span<const RepairSymbol> repair);

}  // namespace ridgecast
