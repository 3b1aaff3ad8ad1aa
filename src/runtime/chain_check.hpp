#pragma once

#include <vector>

#include "runtime/page_file.hpp"

namespace ridgecast {

struct ChainReport {
  /// The rows that must never be deleted, because SQLite would free pages that are not theirs.
  std::vector<std::int64_t> damaged_ids;
  /// The leaves and overflow pages whose checksums do not match.
  std::set<std::uint32_t> mismatched_pages;
};

/// Follows every overflow chain of the rowid table at `root_page`, and so reads all of its pages. A
/// row is damaged if its chain has a missing or free page, or if it has a wrong checksum and shares
/// a page with another row or a b-tree. `other_pages` are the pages of the other tables.
ChainReport check_overflow_chains(PageFile& file, std::uint32_t root_page,
                                  const std::vector<std::uint32_t>& other_pages);

}  // namespace ridgecast
