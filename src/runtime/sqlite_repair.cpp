// The part of SqliteDatabase that repairs a damaged file in place.
#include <boost/scope_exit.hpp>

#include "runtime/chain_check.hpp"
#include "runtime/free_list.hpp"
#include "runtime/sqlite_query.hpp"
#include "runtime/table_page.hpp"

namespace ridgecast {
namespace {

/// Offsets in the first page.
constexpr std::size_t kJournalModeOffset = 18;
constexpr std::size_t kPageCountOffset = 28;
constexpr std::size_t kUserVersionOffset = 60;
/// The ranges that are the same in every store: the page geometry, the schema format, the vacuum
/// mode and the text encoding.
constexpr std::pair<std::size_t, std::size_t> kConstantRanges[] = {{0, 24}, {44, 68}};
constexpr std::uint8_t kWriteAheadLogMode = 2;
/// A terabyte. A larger count in a header is damaged.
constexpr std::uint32_t kMaxPageCount = 1 << 27;
/// Holds the root page of the index that a repair has replaced, until its pages are cleared.
constexpr std::string_view kAbandonedIndexKey = "abandoned-index/1";

}  // namespace

std::unique_ptr<sqlite3, SqliteDatabase::Deleter> SqliteDatabase::open_connection(
    const char* name) {
  sqlite3* connection = nullptr;
  const int status = sqlite3_open(name, &connection);
  std::unique_ptr<sqlite3, Deleter> owner(connection);
  if (status != SQLITE_OK) {
    throw Failure(ErrorCode::storage_failure, fmt::format("{}: {}", name, sqlite3_errstr(status)));
  }
  return owner;
}

Bytes SqliteDatabase::build_first_page(const Header& header) {
  const auto model = open_connection(":memory:");
  const std::string script = fmt::format(
      "PRAGMA page_size = {}; {}; {}; PRAGMA user_version = {}; PRAGMA application_id = {};"
      "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET rootpage = {} WHERE name = 'entries'",
      PageFile::kPageSize, kCreateIndexSql, kCreateTableSql, kFormatVersion,
      static_cast<std::int32_t>(header.commit_count), header.index_root_page);
  sqlite3_exec(model.get(), script.c_str(), nullptr, nullptr, nullptr);
  const std::unique_ptr<std::uint8_t, decltype(&sqlite3_free)> image(
      sqlite3_serialize(model.get(), "main", nullptr, 0), sqlite3_free);
  if (!image) throw std::bad_alloc();
  Bytes page(image.get(), image.get() + PageFile::kPageSize);
  std::fill_n(&page[kJournalModeOffset], 2, kWriteAheadLogMode);
  return page;
}

void SqliteDatabase::check_first_page(const std::filesystem::path& path) {
  const auto connection = open_connection(path.c_str());
  PageFile file(connection.get());
  const Bytes page = file.read_page(1);
  // A new store's header is still in its log, and another version's is not this program's to judge.
  if (make_reader_at(page, kUserVersionOffset).read_integer<std::int32_t>() != kFormatVersion)
    return;
  const Bytes model = build_first_page({});
  const auto is_unchanged = [&](const auto& range) {
    return std::equal(&page[range.first], &page[range.second], &model[range.first]);
  };
  if (!std::ranges::all_of(kConstantRanges, is_unchanged))
    throw CorruptDatabase(fmt::format("{}: the header is damaged", path.string()));
}

bool SqliteDatabase::replace_first_page(const std::filesystem::path& path, const Header& header) {
  const auto connection = open_connection(path.c_str());
  PageFile file(connection.get());
  const Bytes old_page = file.read_page(1);
  const auto old_count = make_reader_at(old_page, kPageCountOffset).read_integer<std::uint32_t>();
  const bool has_count =
      to_string_view(old_page).starts_with("SQLite format 3") && old_count <= kMaxPageCount;
  if (has_count && old_count == 1) {
    // All the entries of a new database are in its log.
    throw UnreadableDisk(fmt::format("cannot read the write-ahead log of {}", path.string()));
  }
  if (!has_index_page(file)) return false;
  // Rows still name the pages that a truncated file has lost, so those must not be allocated again.
  file.set_page_count(std::max({file.get_page_count(), has_count ? old_count : 0, kTableRootPage}));

  Bytes page = build_first_page(
      file.has_page(header.index_root_page) ? header : Header{header.commit_count});
  boost::endian::store_big_u32(&page[kPageCountOffset], file.get_page_count());
  // A free list with a page but no trunk is damaged, so repair_database() rebuilds it.
  boost::endian::store_big_u32(&page[kFreeListOffset + 4], 1);
  file.write_page(1, std::move(page));
  file.sync_pages();
  return true;
}

void SqliteDatabase::repair_database(CheckDepth depth,
                                     const std::function<void(const std::string&)>& on_repair) {
  const std::optional<std::uint32_t> blocking_page = checksums_->take_mismatched_page();
  is_clearing_suspended_ = false;
  // The other repairs allocate pages, and must find those that a damaged b-tree no longer reaches.
  access_pages([this](PageFile& file) {
    if (!is_free_list_lost_ && read_free_list(file).is_intact) return false;
    is_free_list_lost_ = true;
    write_free_list(file, {});
    return true;
  });
  // A cached page would hide the damage that a reader has met in the file.
  check_status(sqlite3_db_release_memory(connection_.get()));
  // SQLite reports a failed read as corruption, so the fault must show twice.
  if (const auto fault = find_index_fault(); fault && find_index_fault()) {
    rebuild_index();
    on_repair(
        fmt::format("the index is damaged ({}); rebuilt it from its readable entries", *fault));
  }
  find_shared_ids();
  clear_abandoned_pages();
  repair_large_values(depth, on_repair);
  // If none of those repairs has replaced it, it is an erased value's page that a write reuses.
  if (blocking_page && depth != CheckDepth::interior_pages)
    checksums_->erase_checksum(*blocking_page);
  if (!is_free_list_lost_) return;
  on_repair("the list of free pages is damaged; rebuilding it");
  access_pages([this](PageFile& file) {
    write_free_list(file, find_unused_pages(file.get_page_count()));
    return true;
  });
  is_free_list_lost_ = false;
}

void SqliteDatabase::repair_large_values(CheckDepth depth,
                                         const std::function<void(const std::string&)>& on_repair) {
  bool has_suspect_leaf = false;
  const bool is_repaired = access_pages([&](PageFile& file) {
    const bool is_written = repair_table(file, kTableRootPage, depth, [this] {
      const std::vector<std::int64_t> ids = list_large_ids();
      return std::set(ids.begin(), ids.end());
    });
    for (const std::uint32_t number : std::set(file.get_mismatched_pages())) {
      const auto page = parse_table_page(number, file.read_page(number));
      if (page && page->children.empty()) has_suspect_leaf = true;
    }
    return is_written;
  });
  if (is_repaired)
    on_repair("the table of large values is damaged; rebuilt it from its intact pages");
  if (has_suspect_leaf || depth == CheckDepth::overflow_chains) retain_damaged_rows(on_repair);
}

void SqliteDatabase::retain_damaged_rows(const std::function<void(const std::string&)>& on_repair) {
  std::vector<std::uint32_t> index_pages;
  for (Query query(*this, "SELECT pageno FROM dbstat WHERE name = 'entries'"); query.step();)
    index_pages.push_back(query.get_integer(0));
  ChainReport report;
  access_pages([&](PageFile& file) {
    report = check_overflow_chains(file, kTableRootPage, index_pages);
    file.confirm_unreadable_pages();
    return false;
  });
  if (report.damaged_ids.empty() && report.mismatched_pages.empty()) return;
  if (!report.damaged_ids.empty()) {
    run_transaction([&] {
      for (const std::int64_t id : report.damaged_ids)
        write_value(fmt::format("{}{}", kRetainedRowPrefix, id), {});
    });
  }
  for (const std::uint32_t number : report.mismatched_pages) checksums_->erase_checksum(number);
  on_repair(
      fmt::format("{} pages did not match their checksums; {} values have damaged page numbers, "
                  "and keep their pages when erased",
                  report.mismatched_pages.size(), report.damaged_ids.size()));
}

bool SqliteDatabase::access_pages(const std::function<bool(PageFile&)>& access) {
  reserve_empty_log(/*may_grow=*/false);
  PageFile file(connection_.get());
  if (!access(file)) return false;
  // This connection drops its cached pages when told to, and the others after a commit.
  check_status(sqlite3_db_release_memory(connection_.get()));
  run_transaction([] {});
  return true;
}

std::optional<std::string> SqliteDatabase::find_index_fault() {
  try {
    Query query(*this, "PRAGMA integrity_check(entries)");
    query.step();
    const std::string_view report = to_string_view(query.get_blob(0));
    if (report == "ok") return std::nullopt;
    return std::string(report.substr(report.rfind('\n') + 1));
  } catch (const CorruptDatabase&) {
    return sqlite3_errstr(SQLITE_CORRUPT);
  }
}

bool SqliteDatabase::is_intact_outside(std::span<const std::string_view> key_prefixes) {
  try {
    std::string first_key;
    for (const std::string_view prefix : key_prefixes) {
      if (!is_range_intact(first_key, prefix)) return false;
      first_key = prefix;
      ++first_key.back();
    }
    return is_range_intact(first_key, "\xff");
  } catch (const std::runtime_error&) {
    return false;
  }
}

// The writer's PageChecksums verify the interior pages. A damaged key can mislead the binary search
// in its leaf, so the order is checked from a page before the range to a page after it.
bool SqliteDatabase::is_range_intact(std::string_view first_key, std::string_view end_key) {
  std::string anchor_key(first_key);
  std::size_t margin_bytes = 0;
  for (Query query(*this, "SELECT key, value FROM entries WHERE key < ? ORDER BY key DESC",
                   {to_bytes(first_key)});
       margin_bytes < PageFile::kPageSize && query.step();) {
    const std::string_view key = to_string_view(query.get_blob(0));
    if (key >= anchor_key) return false;
    anchor_key = key;
    margin_bytes += key.size() + query.get_blob(1).size();
  }
  std::optional<std::string> previous_key;
  margin_bytes = 0;
  for (Query query(*this, "SELECT key, value, large_id FROM entries WHERE key >= ? ORDER BY key",
                   {to_bytes(anchor_key)});
       margin_bytes < PageFile::kPageSize && query.step();) {
    const std::string_view key = to_string_view(query.get_blob(0));
    if (previous_key && key <= *previous_key) return false;
    previous_key = key;
    if (key >= end_key) {
      margin_bytes += key.size() + query.get_blob(1).size();
    } else if (key >= first_key && query.get_blob(1).empty()) {
      Query row(*this, "SELECT 1 FROM large_values WHERE id = ?");
      row.bind_integer(1, query.get_integer(2));
      if (!row.step()) return false;
    }
  }
  return true;
}

void SqliteDatabase::rebuild_index() {
  const std::uint32_t root_page = get_index_root_page();
  // The transaction's pages go to the log, so the file still has the old index.
  PageFile file(connection_.get());
  next_large_id_.reset();
  run_transaction([&] {
    // DROP TABLE fails on a damaged b-tree, so its pages are abandoned.
    execute_script(R"(
        PRAGMA writable_schema = ON;
        DELETE FROM sqlite_schema WHERE name = 'entries';
        PRAGMA writable_schema = RESET;)");
    execute_script(kCreateIndexSql);
    Bytes root_value;
    ByteWriter(root_value).write_integer(root_page);
    write_value(kAbandonedIndexKey, {Buffer(std::move(root_value))});
    // A repeated identifier marks an obsolete row, unless the earlier or the later row is suspect.
    std::set<std::int64_t> trusted_ids;
    salvage_index_rows(file, root_page, [&](const IndexRow& row) {
      if (!row.large_id || row.is_suspect || trusted_ids.insert(*row.large_id).second)
        insert_row(row);
    });
    file.confirm_unreadable_pages();
  });
}

void SqliteDatabase::clear_abandoned_pages() {
  const auto value = read_value(kAbandonedIndexKey);
  if (!value || value->empty()) return;
  const auto old_root_page = ByteReader(value->front()).read_integer<std::uint32_t>();
  access_pages([&, root_page = get_index_root_page()](PageFile& file) {
    clear_abandoned_index(file, old_root_page, root_page);
    return true;
  });
  run_transaction([this] { erase_value(kAbandonedIndexKey); });
}

std::vector<std::int64_t> SqliteDatabase::list_large_ids() {
  std::vector<std::int64_t> ids;
  Query query(*this, "SELECT large_id FROM entries WHERE large_id NOT NULL");
  while (query.step()) ids.push_back(query.get_integer(0));
  std::ranges::sort(ids);
  return ids;
}

void SqliteDatabase::find_shared_ids() {
  const std::vector<std::int64_t> ids = list_large_ids();
  shared_ids_.clear();
  for (std::size_t index = 1; index < ids.size(); ++index) {
    if (ids[index] == ids[index - 1]) shared_ids_.insert(ids[index]);
  }
}

std::vector<bool> SqliteDatabase::find_unused_pages(std::uint32_t page_count) {
  std::vector<bool> is_unused(page_count + 1, true);
  // A damaged value keeps all the pages that it names.
  checksums_->set_enforced(false);
  BOOST_SCOPE_EXIT_ALL(this) { checksums_->set_enforced(true); };
  Query query(*this, "SELECT pageno, pagetype = 'corrupted' FROM dbstat");
  while (query.step()) {
    // The pages below a damaged one are unknown, and none of them may be allocated again.
    if (query.get_integer(1) != 0) return {};
    if (query.get_integer(0) <= page_count) is_unused[query.get_integer(0)] = false;
  }
  return is_unused;
}

}  // namespace ridgecast
