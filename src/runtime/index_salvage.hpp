#pragma once

#include <functional>
#include <optional>

#include "runtime/page_file.hpp"

namespace ridgecast {

/// A row of the `entries` table. It has either `value` or `large_id`.
struct IndexRow {
  ByteSpan key;
  ByteSpan value;
  std::optional<std::int64_t> large_id;
};

/// Visits each well-formed row of the damaged b-tree at `root_page`. SQLite itself stops at the
/// first damaged page. If an interior page is damaged, this reads all of `file` to find its
/// children; their rows come last, and can include obsolete rows of an abandoned b-tree.
void salvage_index_rows(PageFile& file, std::uint32_t root_page,
                        const std::function<void(const IndexRow&)>& visit);

/// Returns true if any page of `file` is an intact page of the `entries` table.
bool has_index_page(PageFile& file);

}  // namespace ridgecast
