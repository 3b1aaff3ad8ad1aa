#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "runtime/page_file.hpp"

namespace ridgecast {

/// The offset in the first page of the first trunk's number, which the page count follows.
inline constexpr std::size_t kFreeListOffset = 32;
/// SQLite reads at most this many entries of a trunk page.
inline constexpr std::size_t kMaxReadLeafCount = PageFile::kPageSize / 4 - 2;

/// The free pages of an SQLite database file. They keep their obsolete content.
struct FreeList {
  /// Indexed by page number. Of a damaged list, it has the pages before the damage.
  std::vector<bool> is_free;
  bool is_intact = false;
  /// The size in bytes of the part of each trunk page that is in use, by page number.
  std::map<std::uint32_t, std::size_t> trunk_sizes;
};

inline bool is_zero(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](std::uint8_t byte) { return byte == 0; });
}

FreeList read_free_list(PageFile& file);

/// Overwrites with zeros the obsolete content of page `number`, which `list` has. Returns false if
/// it had none, or is an unreadable trunk.
bool clear_free_page(PageFile& file, const FreeList& list, std::uint32_t number);

/// Replaces the list by the pages that `is_free` marks. A power loss leaves either list.
void write_free_list(PageFile& file, const std::vector<bool>& is_free);

}  // namespace ridgecast
