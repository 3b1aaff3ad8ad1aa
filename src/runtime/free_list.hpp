#pragma once

#include <vector>

#include "runtime/page_file.hpp"

namespace ridgecast {

/// The offset in the first page of the first trunk's number, which the page count follows.
inline constexpr std::size_t kFreeListOffset = 32;

/// The free pages of an SQLite database file. They keep their obsolete content.
struct FreeList {
  /// Indexed by page number. Of a damaged list, it has the pages before the damage.
  std::vector<bool> is_free;
  bool is_intact = false;
};

FreeList read_free_list(PageFile& file);

/// Replaces the list by the pages that `is_free` marks. A power loss leaves either list.
void write_free_list(PageFile& file, const std::vector<bool>& is_free);

}  // namespace ridgecast
