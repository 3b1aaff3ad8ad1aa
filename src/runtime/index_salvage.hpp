#pragma once

#include <functional>
#include <optional>

#include "runtime/page_file.hpp"

namespace ridgecast {

inline constexpr std::uint8_t kInteriorIndexPageType = 2;
inline constexpr std::uint8_t kLeafIndexPageType = 10;

/// A row of the `entries` table. It has either `value` or `large_id`.
struct IndexRow {
  ByteSpan key;
  ByteSpan value;
  std::optional<std::int64_t> large_id;
  /// Its page does not match its checksum, so `large_id` may be that of another row.
  bool is_suspect = false;
};

/// Returns the well-formed rows of a leaf of the `entries` table.
std::vector<IndexRow> parse_index_leaf(ByteSpan bytes);

/// Visits each well-formed row of the damaged b-tree at `root_page`. SQLite itself stops at the
/// first damaged page. If an interior page is damaged, this reads all of `file` to find its
/// children; their rows come last.
void salvage_index_rows(PageFile& file, std::uint32_t root_page,
                        const std::function<void(const IndexRow&)>& visit);

/// Overwrites the pages of the abandoned b-tree at `old_root_page`, so that no later salvage takes
/// their obsolete rows. The intact b-tree at `root_page` has replaced it.
void clear_abandoned_index(PageFile& file, std::uint32_t old_root_page, std::uint32_t root_page);

/// Returns true if any page of `file` is an intact page of the `entries` table.
bool has_index_page(PageFile& file);

}  // namespace ridgecast
