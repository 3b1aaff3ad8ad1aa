#pragma once

#include <functional>
#include <optional>

#include "base/buffer.hpp"

namespace ridgecast {

/// A row of the `entries` table. It has either `value` or `large_id`.
struct IndexRow {
  ByteSpan key;
  ByteSpan value;
  std::optional<std::int64_t> large_id;
};

/// An SQLite database file whose write-ahead log has been checkpointed.
struct PageFile {
  std::uint32_t page_count = 0;
  /// Pages are numbered from 1. The result is empty after a read error.
  std::function<Bytes(std::uint32_t page_number)> read_page;
};

/// Visits each well-formed row of the damaged b-tree at `root_page`. SQLite itself stops at the
/// first damaged page. If an interior page is damaged, this reads all of `file` to find its
/// children; their rows come last, and can include obsolete rows of an abandoned b-tree.
void salvage_index_rows(const PageFile& file, std::uint32_t root_page,
                        const std::function<void(const IndexRow&)>& visit);

}  // namespace ridgecast
