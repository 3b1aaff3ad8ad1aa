#include "runtime/table_repair.hpp"

#include <deque>
#include <map>

#include "runtime/free_list.hpp"
#include "runtime/table_page.hpp"

// The structures are those of the SQLite database file format.
namespace ridgecast {
namespace {

constexpr std::size_t kInteriorHeaderSize = 12;

struct Subtree {
  std::uint32_t page_number = 0;
  std::int64_t last_id = 0;
};

/// With no `children`, the result is an empty leaf.
Bytes encode_table_page(std::span<const Subtree> children) {
  Bytes cells;
  ByteWriter cell_writer(cells);
  std::vector<std::size_t> cell_offsets;
  for (std::size_t index = 0; index + 1 < children.size(); ++index) {
    cell_offsets.push_back(cells.size());
    cell_writer.write_integer(children[index].page_number);
    write_sqlite_varint(cell_writer, children[index].last_id);
  }
  const std::size_t content_offset = PageFile::kPageSize - cells.size();
  Bytes page;
  ByteWriter writer(page);
  writer.write_integer(children.empty() ? kLeafTablePageType : kInteriorTablePageType);
  writer.write_integer<std::uint16_t>(0);
  writer.write_integer<std::uint16_t>(cell_offsets.size());
  writer.write_integer<std::uint16_t>(content_offset);
  writer.write_integer<std::uint8_t>(0);
  if (!children.empty()) writer.write_integer(children.back().page_number);
  for (const std::size_t offset : cell_offsets) {
    writer.write_integer<std::uint16_t>(content_offset + offset);
  }
  page.resize(content_offset);
  writer.write_bytes(cells);
  return page;
}

/// Returns how many of `children` the next interior page takes: all that fit, but it leaves no
/// single one, since a page needs two.
std::size_t count_fitting_children(std::span<const Subtree> children) {
  Bytes cells(kInteriorHeaderSize);
  ByteWriter writer(cells);
  for (std::size_t count = 1; count < children.size(); ++count) {
    cells.resize(cells.size() + sizeof(std::uint16_t) + sizeof(std::uint32_t));
    write_sqlite_varint(writer, children[count - 1].last_id);
    if (cells.size() > PageFile::kPageSize) return std::min(count, children.size() - 2);
  }
  return children.size();
}

class TableRepair {
 public:
  TableRepair(PageFile& file, std::uint32_t root_page)
      : file_(file), root_page_(root_page), is_visited_(file.get_page_count() + 1) {}

  bool is_intact() const { return is_connected_ && !has_damaged_leaf_; }
  bool is_connected() const { return is_connected_; }

  void visit_tree(CheckDepth depth) {
    for (std::vector<std::uint32_t> level{root_page_}; !level.empty();) {
      std::vector<std::uint32_t> children;
      bool is_level_intact = true;
      for (const std::uint32_t number : level) {
        const bool is_skipped =
            depth == CheckDepth::interior_pages && !leaves_.empty() && number != level.back();
        if (!file_.has_page(number) || is_visited_[number]) {
          is_connected_ = false;
        } else if (!is_skipped) {
          is_level_intact &= visit_page(number, children);
        }
      }
      if (!is_level_intact) has_damaged_leaf_ = true;
      if (!is_level_intact && leaves_.empty()) is_connected_ = false;
      level = std::move(children);
    }
  }

  void visit_orphan_pages(const std::set<std::int64_t>& used_ids) {
    const FreeList free_list = read_free_list(file_);
    // A current leaf has at least the used rows of any obsolete copy of it, and no unused ones.
    std::multimap<std::pair<std::ptrdiff_t, std::size_t>, TablePage> ranked_leaves;
    for (std::uint32_t number = 2; file_.has_page(number); ++number) {
      if (is_visited_[number] || free_list.is_free[number]) continue;
      const auto page = parse_table_page(number, file_.read_page(number));
      if (!page) continue;
      const auto used_count =
          std::ranges::count_if(page->ids, [&](std::int64_t id) { return used_ids.contains(id); });
      if (!page->children.empty()) {
        spare_pages_.push_back(number);
      } else if (used_count > 0) {
        ranked_leaves.emplace(std::pair(-used_count, page->ids.size()), *page);
      }
    }
    for (const auto& [rank, leaf] : ranked_leaves) add_leaf(leaf);
  }

  void write_tree() {
    std::vector<Subtree> level;
    for (const auto& [first_id, leaf] : leaves_) level.push_back(leaf);
    std::map<std::uint32_t, Bytes> pages;
    while (count_fitting_children(level) < level.size()) level = build_parents(level, pages);
    const Bytes root =
        level.size() == 1 ? file_.read_page(level.front().page_number) : encode_table_page(level);
    // After a power loss, the missing root makes the next start repeat the repair.
    if (!pages.empty()) file_.write_page(root_page_, {});
    file_.sync_pages();
    for (const auto& [number, page] : pages) file_.write_page(number, page);
    file_.sync_pages();
    file_.write_page(root_page_, root);
    file_.sync_pages();
  }

 private:
  /// Returns true if the page is intact.
  bool visit_page(std::uint32_t number, std::vector<std::uint32_t>& children) {
    is_visited_[number] = true;
    const auto page = parse_table_page(number, file_.read_page(number));
    if (!page) {
      // It is used last, because a damaged parent can name a page of a value.
      if (number != root_page_) spare_pages_.push_front(number);
      return false;
    }
    if (page->children.empty()) return page->ids.empty() ? number == root_page_ : add_leaf(*page);
    if (number != root_page_) spare_pages_.push_back(number);
    if (file_.has_wrong_checksum(number)) {
      is_connected_ = false;
      return false;
    }
    children.insert(children.end(), page->children.begin(), page->children.end());
    return true;
  }

  /// Returns false, and adds nothing, if the rowids of `leaf` overlap those of another.
  bool add_leaf(const TablePage& leaf) {
    const auto next = leaves_.upper_bound(leaf.ids.back());
    if (next != leaves_.begin() && std::prev(next)->second.last_id >= leaf.ids.front())
      return false;
    leaves_.emplace(leaf.ids.front(), Subtree{leaf.number, leaf.ids.back()});
    return true;
  }

  std::vector<Subtree> build_parents(std::span<const Subtree> children,
                                     std::map<std::uint32_t, Bytes>& pages) {
    std::vector<Subtree> parents;
    while (!children.empty()) {
      if (spare_pages_.empty()) {
        throw Failure(ErrorCode::storage_failure, "too many interior pages are damaged");
      }
      const auto page_children = children.first(count_fitting_children(children));
      pages[spare_pages_.back()] = encode_table_page(page_children);
      parents.push_back({spare_pages_.back(), page_children.back().last_id});
      spare_pages_.pop_back();
      children = children.subspan(page_children.size());
    }
    return parents;
  }

  PageFile& file_;
  std::uint32_t root_page_;
  std::vector<bool> is_visited_;
  /// By their first rowid.
  std::map<std::int64_t, Subtree> leaves_;
  /// The old interior pages but the root, and the damaged pages of the tree.
  std::deque<std::uint32_t> spare_pages_;
  bool is_connected_ = true;
  bool has_damaged_leaf_ = false;
};

}  // namespace

bool repair_table(PageFile& file, std::uint32_t root_page, CheckDepth depth,
                  const std::function<std::set<std::int64_t>()>& list_used_ids) {
  TableRepair repair(file, root_page);
  repair.visit_tree(depth);
  if (repair.is_intact()) return false;
  if (depth != CheckDepth::all_leaves) {
    return repair_table(file, root_page, CheckDepth::all_leaves, list_used_ids);
  }
  if (!repair.is_connected()) repair.visit_orphan_pages(list_used_ids());
  repair.write_tree();
  return true;
}

bool clear_unallocated_bytes(PageFile& file, std::uint32_t number) {
  constexpr std::size_t kContentOffsetPosition = 5;
  Bytes bytes(PageFile::kPageSize);
  if (!file.try_read_page(number, bytes) || file.has_wrong_checksum(number)) return false;
  const std::optional<TablePage> page = parse_table_page(number, bytes);
  if (!page || page->children.empty()) return false;
  const std::span unallocated_bytes =
      std::span(bytes)
          .first(boost::endian::load_big_u16(&bytes[kContentOffsetPosition]))
          .subspan(kInteriorHeaderSize + sizeof(std::uint16_t) * page->ids.size());
  if (is_zero(unallocated_bytes)) return false;
  std::ranges::fill(unallocated_bytes, 0);
  file.write_page(number, std::move(bytes));
  return true;
}

}  // namespace ridgecast
