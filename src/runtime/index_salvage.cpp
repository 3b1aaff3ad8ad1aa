#include "runtime/index_salvage.hpp"

#include "base/wire.hpp"

// The structures are those of the SQLite database file format.
namespace ridgecast {
namespace {

constexpr std::uint8_t kInteriorIndexPageType = 2;
constexpr std::uint8_t kLeafIndexPageType = 10;
constexpr std::size_t kCellCountOffset = 3;
constexpr std::size_t kLeafHeaderSize = 8;
constexpr std::size_t kFirstFreelistTrunkOffset = 32;

struct IndexPage {
  std::vector<IndexRow> rows;
  std::vector<std::uint32_t> children;
  bool is_intact = false;
};

ByteReader make_reader_at(ByteSpan page, std::size_t offset) {
  ByteReader reader(page);
  reader.read_bytes(offset);
  return reader;
}

/// Reads an SQLite varint of up to three bytes, which suffice for a row within one page.
std::uint32_t read_varint(ByteReader& reader) {
  std::uint32_t value = 0;
  for (int index = 0; index < 3; ++index) {
    const auto byte = reader.read_integer<std::uint8_t>();
    value = value << 7 | (byte & 0x7f);
    if (byte < 0x80) return value;
  }
  reader.invalidate();
  return 0;
}

ByteSpan read_blob_column(ByteReader& record, std::uint32_t serial_type) {
  if (serial_type < 12 || serial_type % 2 != 0) record.invalidate();
  return record.read_bytes((serial_type - 12) / 2);
}

std::int64_t read_integer_column(ByteReader& record, std::uint32_t serial_type) {
  if (serial_type == 8 || serial_type == 9) return serial_type - 8;
  if (serial_type == 0 || serial_type > 5) record.invalidate();
  const ByteSpan bytes = record.read_bytes(serial_type == 5 ? 6 : serial_type);
  std::int64_t value = !bytes.empty() && bytes.front() >= 0x80 ? -1 : 0;
  for (const std::uint8_t byte : bytes) value = value * 256 + byte;
  return value;
}

std::optional<IndexRow> parse_row(ByteReader cell) {
  ByteReader record(cell.read_bytes(read_varint(cell)));
  ByteReader header(record.read_bytes(read_varint(record) - 1));
  IndexRow row{read_blob_column(record, read_varint(header))};
  const std::uint32_t value_type = read_varint(header);
  const std::uint32_t id_type = read_varint(header);
  if (value_type == 0) {
    row.large_id = read_integer_column(record, id_type);
  } else {
    row.value = read_blob_column(record, value_type);
  }
  return header.is_complete() && record.is_complete() ? std::optional(row) : std::nullopt;
}

IndexPage parse_index_page(ByteSpan bytes, bool is_interior) {
  IndexPage page;
  const auto cell_count = make_reader_at(bytes, kCellCountOffset).read_integer<std::uint16_t>();
  ByteReader pointers = make_reader_at(bytes, kLeafHeaderSize);
  if (is_interior) page.children.push_back(pointers.read_integer<std::uint32_t>());
  for (unsigned index = 0; index < cell_count && pointers.has_more(); ++index) {
    ByteReader cell = make_reader_at(bytes, pointers.read_integer<std::uint16_t>());
    if (is_interior) page.children.push_back(cell.read_integer<std::uint32_t>());
    if (const auto row = parse_row(cell)) page.rows.push_back(*row);
  }
  page.is_intact = cell_count > 0 && page.rows.size() == cell_count;
  return page;
}

bool has_index_page_type(ByteSpan bytes) {
  return !bytes.empty() && (bytes[0] == kLeafIndexPageType || bytes[0] == kInteriorIndexPageType);
}

class IndexSalvager {
 public:
  IndexSalvager(const PageFile& file, const std::function<void(const IndexRow&)>& visit)
      : file_(file), visit_(visit), is_visited_(file.page_count + 1) {}

  /// Returns false if an interior page is damaged, so that some pages may not have been reached.
  bool visit_tree(std::uint32_t root_page) {
    bool is_connected = true;
    for (std::vector<std::uint32_t> level{root_page}; !level.empty();) {
      std::vector<std::uint32_t> children;
      bool is_level_intact = true;
      for (const std::uint32_t number : level) {
        if (!mark_visited(number)) {
          is_connected = false;
          continue;
        }
        is_level_intact &= visit_page(file_.read_page(number), children);
      }
      const bool is_leaf_level = children.empty() && level.front() != root_page;
      is_connected &= is_level_intact || is_leaf_level;
      level = std::move(children);
    }
    return is_connected;
  }

  void visit_orphan_pages() {
    skip_free_pages();
    for (std::uint32_t number = 2; number <= file_.page_count; ++number) {
      if (!mark_visited(number)) continue;
      const Bytes bytes = file_.read_page(number);
      std::vector<std::uint32_t> children;
      if (has_index_page_type(bytes)) visit_page(bytes, children);
    }
  }

 private:
  /// Returns false if page `number` does not exist or was visited before.
  bool mark_visited(std::uint32_t number) {
    if (number < 2 || number > file_.page_count || is_visited_[number]) return false;
    is_visited_[number] = true;
    return true;
  }

  /// Returns true if the page is intact. The cells decide its type: the type byte may be damaged.
  bool visit_page(ByteSpan bytes, std::vector<std::uint32_t>& children) const {
    const IndexPage leaf = parse_index_page(bytes, /*is_interior=*/false);
    const IndexPage interior = parse_index_page(bytes, /*is_interior=*/true);
    const bool is_interior = !leaf.is_intact && interior.rows.size() > leaf.rows.size();
    const IndexPage& page = is_interior ? interior : leaf;
    std::ranges::for_each(page.rows, visit_);
    children.insert(children.end(), page.children.begin(), page.children.end());
    return page.is_intact;
  }

  /// A free page keeps its obsolete rows.
  void skip_free_pages() {
    auto trunk_number =
        make_reader_at(file_.read_page(1), kFirstFreelistTrunkOffset).read_integer<std::uint32_t>();
    while (mark_visited(trunk_number)) {
      const Bytes trunk = file_.read_page(trunk_number);
      ByteReader reader(trunk);
      trunk_number = reader.read_integer<std::uint32_t>();
      for (auto count = reader.read_integer<std::uint32_t>(); count > 0 && reader.has_more();
           --count) {
        mark_visited(reader.read_integer<std::uint32_t>());
      }
    }
  }

  const PageFile& file_;
  const std::function<void(const IndexRow&)>& visit_;
  std::vector<bool> is_visited_;
};

}  // namespace

void salvage_index_rows(const PageFile& file, std::uint32_t root_page,
                        const std::function<void(const IndexRow&)>& visit) {
  IndexSalvager salvager(file, visit);
  if (!salvager.visit_tree(root_page)) salvager.visit_orphan_pages();
}

}  // namespace ridgecast
