#include "runtime/sqlite_database.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/scope_exit.hpp>

#include "base/wire.hpp"
#include "runtime/failure.hpp"
#include "runtime/free_list.hpp"
#include "runtime/sqlite_query.hpp"

namespace ridgecast {
namespace {

/// A large value waits under this prefix and its former key to be overwritten.
constexpr std::string_view kDestroyedPrefix = "destroyed/1/";
/// Present while free pages may have bytes of a destroyed value.
constexpr std::string_view kUnclearedPagesKey = "uncleared-pages/1";
/// Commits wait for one step, which reads and writes at most 4 MiB of free pages.
constexpr std::size_t kMaxClearedPageCount = 512;
constexpr std::uintmax_t kReservedLogBytes = 1 << 20;
/// Larger values go in a table of their own, so that a scan reads consecutive small rows.
constexpr std::size_t kMaxIndexedValueSize = 1800;

Bytes encode_value(const Storage::Value& value) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.write_var_number(value.size());
  for (const Buffer& buffer : value) {
    writer.write_var_number(buffer.size());
    writer.write_bytes(buffer);
  }
  return encoded;
}

std::optional<Storage::Value> decode_value(ByteSpan encoded) {
  ByteReader reader(encoded);
  Storage::Value value;
  for (auto count = reader.read_var_number(); count > 0 && reader.is_valid(); --count) {
    value.emplace_back(reader.read_bytes(reader.read_var_number()));
  }
  if (!reader.is_complete()) return std::nullopt;
  return value;
}

}  // namespace

void SqliteDatabase::Deleter::operator()(sqlite3* connection) const { sqlite3_close(connection); }

void SqliteDatabase::Deleter::operator()(sqlite3_stmt* statement) const {
  sqlite3_finalize(statement);
}

SqliteDatabase::SqliteDatabase(std::filesystem::path path, Role role) : path_(std::move(path)) {
  sqlite3* connection = nullptr;
  const int status = sqlite3_open(path_.c_str(), &connection);
  connection_.reset(connection);
  check_status(status);
  checksums_ = std::make_unique<PageChecksums>(connection, role == Role::reader);
  // SQLite would otherwise delete the log and its index, and on a full disk fail to create them.
  int is_persistent = 1;
  check_status(sqlite3_file_control(connection, "main", SQLITE_FCNTL_PERSIST_WAL, &is_persistent));
  const auto version = read_integer("PRAGMA user_version");
  if (version != 0 && version != kFormatVersion) {
    throw UnsupportedStoreFormat(
        fmt::format("{} has format version {}, but this program reads version {}", path_.string(),
                    version, kFormatVersion));
  }
  execute_script(fmt::format(R"(
      PRAGMA page_size = {};
      PRAGMA journal_mode = WAL;
      PRAGMA synchronous = FULL;
      PRAGMA secure_delete = FAST;
      PRAGMA cell_size_check = ON;
      PRAGMA busy_timeout = 2000;
      PRAGMA cache_size = 64;)",
                             PageFile::kPageSize));
  if (version == kFormatVersion) return;
  run_transaction([this] {
    execute_script(fmt::format("{}; {}; PRAGMA user_version = {}", kCreateIndexSql, kCreateTableSql,
                               kFormatVersion));
  });
}

std::optional<Storage::Value> SqliteDatabase::read_value(std::string_view key) {
  Query query(*this,
              "SELECT ifnull(value, (SELECT value FROM large_values WHERE id = large_id)) "
              "FROM entries WHERE key = ?",
              {to_bytes(key)});
  return query.step() ? decode_value(query.get_blob(0)) : std::nullopt;
}

void SqliteDatabase::scan_index(
    std::string_view prefix, std::string_view first_key,
    const std::function<void(std::string_view, std::optional<Storage::Value>)>& visit) {
  // A nested scan must not reset this one's statement, so the statement leaves the cache.
  constexpr std::string_view kSql = "SELECT key, value FROM entries WHERE key >= ? ORDER BY key";
  decltype(statements_)::node_type statement;
  Query query(*this, kSql, {to_bytes(first_key)});
  statement = statements_.extract(kSql);
  while (query.step()) {
    const std::string_view key = to_string_view(query.get_blob(0));
    if (!key.starts_with(prefix)) break;
    visit(key, decode_value(query.get_blob(1)));
  }
}

void SqliteDatabase::write_value(std::string_view key, const Storage::Value& value) {
  erase_value(key);
  const Bytes encoded = encode_value(value);
  if (encoded.size() <= kMaxIndexedValueSize) return insert_row({to_bytes(key), encoded});
  if (!next_large_id_) {
    next_large_id_ = 1 + std::max(read_integer("SELECT max(large_id) FROM entries"),
                                  read_integer("SELECT max(id) FROM large_values"));
  }
  const std::int64_t id = (*next_large_id_)++;
  Query query(*this, "INSERT INTO large_values VALUES (?2, ?1)", {encoded});
  query.bind_integer(2, id);
  query.step();
  insert_row({.key = to_bytes(key), .large_id = id});
}

void SqliteDatabase::insert_row(const IndexRow& row) {
  if (!row.large_id) {
    Query(*this, "INSERT OR IGNORE INTO entries VALUES (?, ?, NULL)", {row.key, row.value}).step();
    return;
  }
  Query query(*this, "INSERT OR IGNORE INTO entries VALUES (?, NULL, ?)", {row.key});
  query.bind_integer(2, *row.large_id);
  query.step();
}

bool SqliteDatabase::has_shared_row(std::string_view key) {
  if (shared_ids_.empty()) return false;
  Query entry(*this, "SELECT large_id FROM entries WHERE key = ?", {to_bytes(key)});
  if (!entry.step() || !shared_ids_.contains(entry.get_integer(0))) return false;
  Query other(*this, "SELECT 1 FROM entries WHERE key != ? AND large_id = ?", {to_bytes(key)});
  other.bind_integer(2, entry.get_integer(0));
  return other.step();
}

bool SqliteDatabase::erase_value(std::string_view key) {
  bool is_row_deleted = false;
  try {
    if (!damaged_keys_.contains(key) && !has_shared_row(key)) {
      Query(*this,
            "DELETE FROM large_values WHERE id = (SELECT large_id FROM entries WHERE key = ?) "
            "AND NOT EXISTS (SELECT 1 FROM entries WHERE key = CAST(? || id AS BLOB))",
            {to_bytes(key), to_bytes(kRetainedRowPrefix)})
          .step();
      is_row_deleted = sqlite3_changes(connection_.get()) > 0;
    }
  } catch (const CorruptDatabase&) {
    damaged_keys_.emplace(key);
    throw;
  }
  Query(*this, "DELETE FROM entries WHERE key = ?", {to_bytes(key)}).step();
  return is_row_deleted;
}

void SqliteDatabase::destroy_value(std::string_view key) {
  const std::string destroyed_key = std::string(kDestroyedPrefix).append(key);
  Query(*this, "UPDATE OR IGNORE entries SET key = ? WHERE key = ? AND large_id NOT NULL",
        {to_bytes(destroyed_key), to_bytes(key)})
      .step();
  erase_value(key);
}

bool SqliteDatabase::overwrite_destroyed_value(const std::function<void()>& repair) {
  std::string key;
  {
    Query query(*this, "SELECT key FROM entries WHERE key >= ? ORDER BY key",
                {to_bytes(kDestroyedPrefix)});
    if (query.step()) key = to_string_view(query.get_blob(0));
  }
  if (!key.starts_with(kDestroyedPrefix)) return false;
  // The zeros pass through the log, which on a full disk has only kReservedLogBytes.
  read_integer("PRAGMA wal_checkpoint(RESTART)");
  // FAST clears only the pages that a transaction writes anyway, which suffices for an eviction.
  execute_script("PRAGMA secure_delete = ON");
  BOOST_SCOPE_EXIT_ALL(this) {
    sqlite3_exec(connection_.get(), "PRAGMA secure_delete = FAST", nullptr, nullptr, nullptr);
  };
  bool is_overwritten = false;
  // The first attempt keeps the entry if it meets damage, which may be in a checksum alone.
  run_transaction([&] { is_overwritten = !has_damaged_keys() && erase_value(key); });
  if (has_damaged_keys()) {
    repair();
    run_transaction([&] { is_overwritten = erase_value(key); });
  }
  if (!is_overwritten) {
    spdlog::error(
        "{}: an erased value cannot be overwritten, because its entry or its pages are damaged; "
        "its bytes may remain in the file",
        path_.string());
  }
  return true;
}

void SqliteDatabase::request_page_clearing() {
  write_value(kUnclearedPagesKey, {});
  next_cleared_page_ = 0;
  is_clearing_suspended_ = false;
}

bool SqliteDatabase::clear_next_free_pages() {
  if (is_clearing_suspended_ || !read_value(kUnclearedPagesKey)) return false;
  std::size_t visited_count = 0;
  std::uint32_t number = next_cleared_page_;
  access_pages([&](PageFile& file) {
    // An unreadable trunk takes kReadRetryTimeout, which must not delay every later commit.
    is_clearing_suspended_ = true;
    const FreeList list = read_free_list(file);
    if (!list.is_intact)
      throw CorruptDatabase(fmt::format("{}: the list of free pages is damaged", path_.string()));
    is_clearing_suspended_ = false;
    // A release with `secure_delete = OFF` left the rows in the root when it ceased to be a leaf.
    bool is_written = number == 0 && clear_unallocated_bytes(file, kTableRootPage);
    // Only the trunks' checksums matter.
    checksums_->set_enforced(false);
    BOOST_SCOPE_EXIT_ALL(this) { checksums_->set_enforced(true); };
    for (; number < list.is_free.size() && visited_count < kMaxClearedPageCount; ++number) {
      if (!list.is_free[number] || checksums_->is_known_zero(number)) continue;
      ++visited_count;
      is_written |= clear_free_page(file, list, number);
    }
    if (is_written) file.sync_pages();
    return is_written;
  });
  next_cleared_page_ = number;
  if (visited_count < kMaxClearedPageCount)
    run_transaction([this] { erase_value(kUnclearedPagesKey); });
  return true;
}

void SqliteDatabase::run_transaction(const std::function<void()>& write) {
  damaged_keys_.clear();
  while (true) {
    const std::size_t damaged_count = damaged_keys_.size();
    try {
      execute_script("BEGIN IMMEDIATE");
      write();
      // The count is in the file's header, which nearly every transaction writes anyway.
      execute_script(fmt::format("PRAGMA application_id = {}",
                                 static_cast<std::int32_t>(get_commit_count() + 1)));
      return execute_script("COMMIT");
    } catch (...) {
      // After some errors SQLite has rolled back already, and this statement fails harmlessly.
      sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
      if (damaged_keys_.size() == damaged_count) throw;
    }
  }
}

std::uint64_t SqliteDatabase::get_reusable_bytes() {
  return read_integer("PRAGMA freelist_count") * PageFile::kPageSize;
}

std::uint32_t SqliteDatabase::get_commit_count() { return read_integer("PRAGMA application_id"); }

std::uint32_t SqliteDatabase::get_index_root_page() {
  return read_integer("SELECT rootpage FROM sqlite_schema WHERE name = 'entries'");
}

void SqliteDatabase::check_tables() {
  // After a power loss during a checkpoint, only the log's copy of the header has the right count.
  if (read_integer("PRAGMA page_count") < PageFile(connection_.get()).get_page_count())
    throw CorruptDatabase(fmt::format("{}: the header is damaged", path_.string()));
  execute_script(
      "SELECT key, e.value, large_id, id, l.value FROM entries e, large_values l LIMIT 0");
  if (read_integer("SELECT rootpage FROM sqlite_schema WHERE name = 'large_values'") !=
          kTableRootPage ||
      get_index_root_page() == kTableRootPage) {
    throw CorruptDatabase(fmt::format("{}: the schema has a wrong root page", path_.string()));
  }
}

void SqliteDatabase::reserve_empty_log(bool may_grow) {
  const std::string log_path = path_.string() + "-wal";
  std::error_code error;
  const auto byte_count = std::min<std::uintmax_t>(
      kReservedLogBytes,
      may_grow ? kReservedLogBytes : std::filesystem::file_size(log_path, error));
  if (read_integer("PRAGMA wal_checkpoint(TRUNCATE)") != 0) check_status(SQLITE_BUSY);
  // SQLite takes a log that starts with zeros for an empty one, and has no lock on this file.
  const int descriptor = open(log_path.c_str(), O_WRONLY | O_CLOEXEC);
  posix_fallocate(descriptor, 0, static_cast<off_t>(byte_count));
  close(descriptor);
}

int SqliteDatabase::check_status(int status) const {
  if (status == SQLITE_OK || status == SQLITE_ROW || status == SQLITE_DONE) return status;
  const auto message = fmt::format("{}: {}", path_.string(), sqlite3_errmsg(connection_.get()));
  // All SQL is constant, so SQLITE_ERROR means that the stored schema is damaged.
  if (status == SQLITE_CORRUPT || status == SQLITE_NOTADB || status == SQLITE_ERROR) {
    throw CorruptDatabase(message);
  }
  throw Failure(ErrorCode::storage_failure, message);
}

void SqliteDatabase::execute_script(const std::string& sql) {
  check_status(sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

std::int64_t SqliteDatabase::read_integer(std::string_view sql) {
  Query query(*this, sql);
  query.step();
  return query.get_integer(0);
}

}  // namespace ridgecast
