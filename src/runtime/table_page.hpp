#pragma once

#include <optional>
#include <vector>

#include "runtime/page_file.hpp"

namespace ridgecast {

inline constexpr std::uint8_t kInteriorTablePageType = 5;
inline constexpr std::uint8_t kLeafTablePageType = 13;

/// A page of an SQLite rowid table.
struct TablePage {
  struct OverflowChain {
    std::uint32_t first_page = 0;
    std::uint64_t payload_size = 0;
    std::uint64_t page_count = 0;
    std::int64_t id = 0;
  };

  std::uint32_t number = 0;
  std::vector<std::int64_t> ids;
  /// Empty for a leaf.
  std::vector<std::uint32_t> children;
  /// One for each row that does not fit its leaf.
  std::vector<OverflowChain> overflow_chains;
};

/// Returns nothing unless `bytes` is a well-formed page of a rowid table.
std::optional<TablePage> parse_table_page(std::uint32_t number, ByteSpan bytes);

}  // namespace ridgecast
