#pragma once

#include <functional>

#include "runtime/page_file.hpp"

namespace ridgecast {

/// Leaves are a twentieth of the file, so the check at each start reads only the last one, to which
/// new rows go. `overflow_chains` reads the whole file.
enum class CheckDepth { interior_pages, all_leaves, overflow_chains };

/// Checks the b-tree of the SQLite rowid table at `root_page`. If it is damaged, this writes new
/// interior pages over the old ones, for the leaves that are intact, and returns true. No row is
/// copied, so it works on a full disk. To find the children of a damaged interior page it reads all
/// of `file`, and tells current leaves from obsolete ones by the rowids of `list_used_ids`.
bool repair_table(PageFile& file, std::uint32_t root_page, CheckDepth depth,
                  const std::function<std::set<std::int64_t>()>& list_used_ids);

/// Zeroes the bytes between the cell pointers and the cells of `number`, if that is an intact
/// interior page of a rowid table. Returns true if it has written the page.
bool clear_unallocated_bytes(PageFile& file, std::uint32_t number);

}  // namespace ridgecast
