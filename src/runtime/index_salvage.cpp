#include "runtime/index_salvage.hpp"

#include <utility>

#include "runtime/free_list.hpp"

// The structures are those of the SQLite database file format.
namespace ridgecast {
namespace {

constexpr std::size_t kCellCountOffset = 3;
constexpr std::size_t kLeafHeaderSize = 8;

struct IndexPage {
  std::vector<IndexRow> rows;
  std::vector<std::uint32_t> children;
  bool is_intact = false;
};

ByteSpan read_blob_column(ByteReader& record, std::uint64_t serial_type) {
  if (serial_type < 12 || serial_type % 2 != 0) record.invalidate();
  return record.read_bytes((serial_type - 12) / 2);
}

std::int64_t read_integer_column(ByteReader& record, std::uint64_t serial_type) {
  if (serial_type == 8 || serial_type == 9) return serial_type - 8;
  if (serial_type == 0 || serial_type > 5) record.invalidate();
  const ByteSpan bytes = record.read_bytes(serial_type == 5 ? 6 : serial_type);
  std::int64_t value = !bytes.empty() && bytes.front() >= 0x80 ? -1 : 0;
  for (const std::uint8_t byte : bytes) value = value * 256 + byte;
  return value;
}

std::optional<IndexRow> parse_row(ByteReader cell) {
  ByteReader record(cell.read_bytes(read_sqlite_varint(cell)));
  ByteReader header(record.read_bytes(read_sqlite_varint(record) - 1));
  IndexRow row{read_blob_column(record, read_sqlite_varint(header))};
  const std::uint64_t value_type = read_sqlite_varint(header);
  const std::uint64_t id_type = read_sqlite_varint(header);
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
  IndexSalvager(PageFile& file, const std::function<void(const IndexRow&)>& visit)
      : file_(file), visit_(visit), is_visited_(file.get_page_count() + 1) {}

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
        const Bytes bytes = file_.read_page(number);
        const bool is_intact = visit_page(number, bytes, children);
        is_level_intact &= is_intact;
        if (file_.has_wrong_checksum(number)) is_connected = false;
        // A page of another kind may be intact, and the pointer to it damaged.
        if (!is_intact && !has_index_page_type(bytes) &&
            std::ranges::any_of(bytes, std::identity()))
          is_connected = false;
      }
      const bool is_leaf_level = children.empty() && level.front() != root_page;
      is_connected &= is_level_intact || is_leaf_level;
      level = std::move(children);
    }
    return is_connected;
  }

  void visit_orphan_pages() {
    const FreeList free_list = read_free_list(file_);
    for (std::uint32_t number = 2; file_.has_page(number); ++number) {
      if (free_list.is_free[number] || !mark_visited(number)) continue;
      const Bytes bytes = file_.read_page(number);
      std::vector<std::uint32_t> children;
      if (has_index_page_type(bytes)) visit_page(number, bytes, children);
    }
  }

  /// Returns the visited pages that visit_orphan_pages() would take rows from, and forgets them.
  std::vector<std::uint32_t> take_index_pages() { return std::exchange(index_pages_, {}); }

 private:
  /// Returns false if page `number` does not exist or was visited before.
  bool mark_visited(std::uint32_t number) {
    if (!file_.has_page(number) || is_visited_[number]) return false;
    is_visited_[number] = true;
    return true;
  }

  /// Returns true if the page is intact. The cells decide its type: the type byte may be damaged.
  bool visit_page(std::uint32_t number, ByteSpan bytes, std::vector<std::uint32_t>& children) {
    const IndexPage leaf = parse_index_page(bytes, /*is_interior=*/false);
    const IndexPage interior = parse_index_page(bytes, /*is_interior=*/true);
    const bool is_interior = !leaf.is_intact && interior.rows.size() > leaf.rows.size();
    const IndexPage& page = is_interior ? interior : leaf;
    for (IndexRow row : page.rows) {
      row.is_suspect = file_.has_wrong_checksum(number);
      visit_(row);
    }
    if (!page.rows.empty() && has_index_page_type(bytes)) index_pages_.push_back(number);
    if (is_interior && file_.has_wrong_checksum(number)) return false;
    children.insert(children.end(), page.children.begin(), page.children.end());
    return page.is_intact;
  }

  PageFile& file_;
  const std::function<void(const IndexRow&)>& visit_;
  std::vector<bool> is_visited_;
  std::vector<std::uint32_t> index_pages_;
};

}  // namespace

std::vector<IndexRow> parse_index_leaf(ByteSpan bytes) {
  return parse_index_page(bytes, /*is_interior=*/false).rows;
}

void salvage_index_rows(PageFile& file, std::uint32_t root_page,
                        const std::function<void(const IndexRow&)>& visit) {
  IndexSalvager salvager(file, visit);
  if (!salvager.visit_tree(root_page)) salvager.visit_orphan_pages();
}

void clear_abandoned_index(PageFile& file, std::uint32_t old_root_page, std::uint32_t root_page) {
  const std::function<void(const IndexRow&)> ignore_row = [](const IndexRow&) {};
  IndexSalvager salvager(file, ignore_row);
  // A page is visited once, so this excludes the current pages from the result.
  if (!salvager.visit_tree(root_page)) throw UnreadableDisk("the rebuilt index cannot be read");
  salvager.take_index_pages();
  if (!salvager.visit_tree(old_root_page)) salvager.visit_orphan_pages();
  const FreeList free_list = read_free_list(file);
  for (const std::uint32_t number : salvager.take_index_pages()) {
    if (!free_list.is_free[number]) file.write_page(number, {});
  }
  file.sync_pages();
}

bool has_index_page(PageFile& file) {
  for (std::uint32_t number = 2; file.has_page(number); ++number) {
    const Bytes bytes = file.read_page(number);
    if (has_index_page_type(bytes) &&
        parse_index_page(bytes, bytes[0] == kInteriorIndexPageType).is_intact)
      return true;
  }
  return false;
}

}  // namespace ridgecast
