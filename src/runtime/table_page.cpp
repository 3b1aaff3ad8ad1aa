#include "runtime/table_page.hpp"

// The structures are those of the SQLite database file format.
namespace ridgecast {
namespace {

/// Returns how many bytes of a payload are in its leaf.
std::uint64_t get_local_size(std::uint64_t payload_size) {
  constexpr std::uint64_t kMaxSize = PageFile::kPageSize - 35;
  constexpr std::uint64_t kMinSize = (PageFile::kPageSize - 12) * 32 / 255 - 23;
  if (payload_size <= kMaxSize) return payload_size;
  const std::uint64_t size = kMinSize + (payload_size - kMinSize) % (PageFile::kPageSize - 4);
  return size <= kMaxSize ? size : kMinSize;
}

bool has_valid_free_blocks(ByteSpan bytes, std::size_t offset, std::size_t content_offset) {
  for (std::size_t min_offset = content_offset; offset != 0;) {
    ByteReader block = make_reader_at(bytes, offset);
    const auto next_offset = block.read_integer<std::uint16_t>();
    const std::size_t end_offset = offset + block.read_integer<std::uint16_t>();
    if (!block.is_valid() || offset < min_offset || end_offset > bytes.size()) return false;
    min_offset = end_offset + 4;
    offset = next_offset;
  }
  return true;
}

}  // namespace

std::optional<TablePage> parse_table_page(std::uint32_t number, ByteSpan bytes) {
  ByteReader header(bytes);
  const auto type = header.read_integer<std::uint8_t>();
  const bool is_leaf = type == kLeafTablePageType;
  if (!is_leaf && type != kInteriorTablePageType) return std::nullopt;
  const auto free_block_offset = header.read_integer<std::uint16_t>();
  const auto cell_count = header.read_integer<std::uint16_t>();
  const auto content_offset = header.read_integer<std::uint16_t>();
  header.read_integer<std::uint8_t>();
  const std::uint32_t last_child = is_leaf ? 0 : header.read_integer<std::uint32_t>();
  TablePage page{number};
  for (unsigned index = 0; index < cell_count; ++index) {
    const auto offset = header.read_integer<std::uint16_t>();
    ByteReader cell = make_reader_at(bytes, offset);
    if (!is_leaf) page.children.push_back(cell.read_integer<std::uint32_t>());
    const std::uint64_t payload_size = is_leaf ? read_sqlite_varint(cell) : 0;
    const auto id = static_cast<std::int64_t>(read_sqlite_varint(cell));
    cell.read_bytes(get_local_size(payload_size));
    if (const std::uint64_t overflow_size = payload_size - get_local_size(payload_size)) {
      page.overflow_chains.push_back({cell.read_integer<std::uint32_t>(), payload_size,
                                      (overflow_size - 1) / (PageFile::kPageSize - 4) + 1, id});
    }
    if (offset < content_offset || !cell.is_valid() || (index > 0 && id <= page.ids.back())) {
      return std::nullopt;
    }
    page.ids.push_back(id);
  }
  if (!is_leaf) page.children.push_back(last_child);
  const bool is_valid = header.is_valid() && (is_leaf || cell_count > 0) &&
                        content_offset >= bytes.size() - header.get_remaining().size() &&
                        content_offset <= bytes.size() &&
                        has_valid_free_blocks(bytes, free_block_offset, content_offset);
  return is_valid ? std::optional(std::move(page)) : std::nullopt;
}

}  // namespace ridgecast
