// The part of SqliteDatabase that repairs a damaged file in place.
#include "runtime/free_list.hpp"
#include "runtime/sqlite_query.hpp"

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
  if (!std::ranges::all_of(kConstantRanges, is_unchanged) ||
      boost::endian::load_big_u32(&page[kPageCountOffset]) < file.get_page_count()) {
    throw CorruptDatabase(fmt::format("{}: the header is damaged", path.string()));
  }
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
  // The other repairs allocate pages, and must find those that a damaged b-tree no longer reaches.
  const bool is_free_list_lost = access_pages([](PageFile& file) {
    if (read_free_list(file).is_intact) return false;
    write_free_list(file, {});
    return true;
  });
  // SQLite reports a failed read as corruption, so the fault must show twice.
  if (const auto fault = find_index_fault(); fault && find_index_fault()) {
    rebuild_index();
    on_repair(
        fmt::format("the index is damaged ({}); rebuilt it from its readable entries", *fault));
  }
  if (access_pages([&](PageFile& file) {
        return repair_table(file, kTableRootPage, depth, [this] { return list_large_ids(); });
      })) {
    on_repair("the table of large values is damaged; rebuilt it from its intact pages");
  }
  if (!is_free_list_lost) return;
  on_repair("the list of free pages is damaged; rebuilding it");
  access_pages([this](PageFile& file) {
    write_free_list(file, find_unused_pages(file.get_page_count()));
    return true;
  });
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
    std::set<std::int64_t> used_ids;
    salvage_index_rows(file, root_page, [&](const IndexRow& row) {
      if (!row.large_id || used_ids.insert(*row.large_id).second) insert_row(row);
    });
  });
}

std::set<std::int64_t> SqliteDatabase::list_large_ids() {
  std::set<std::int64_t> ids;
  Query query(*this, "SELECT large_id FROM entries WHERE large_id NOT NULL");
  while (query.step()) ids.insert(query.get_integer(0));
  return ids;
}

std::vector<bool> SqliteDatabase::find_unused_pages(std::uint32_t page_count) {
  std::vector<bool> is_unused(page_count + 1, true);
  Query query(*this, "SELECT pageno, pagetype = 'corrupted' FROM dbstat");
  while (query.step()) {
    // The pages below a damaged one are unknown, and none of them may be allocated again.
    if (query.get_integer(1) != 0) return {};
    if (query.get_integer(0) <= page_count) is_unused[query.get_integer(0)] = false;
  }
  return is_unused;
}

}  // namespace ridgecast
