#include "runtime/sqlite_database.hpp"

#include <sqlite3.h>

#include "base/wire.hpp"
#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

constexpr std::uint64_t kPageSize = 8192;
/// Larger values go in a table of their own, so that a scan reads consecutive small rows.
constexpr std::size_t kMaxIndexedValueSize = 1800;
constexpr const char* kCreateIndexSql =
    "CREATE TABLE entries(key BLOB PRIMARY KEY, value BLOB, large_id INTEGER) WITHOUT ROWID";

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

/// One execution of a cached statement. `parameters` are its leading parameters, all blobs.
class SqliteDatabase::Query {
 public:
  Query(SqliteDatabase& database, std::string_view sql,
        std::initializer_list<ByteSpan> parameters = {})
      : database_(database) {
    auto& cached = database.statements_[sql];
    if (!cached) {
      database.check_status(sqlite3_prepare_v2(database.connection_.get(), sql.data(), sql.size(),
                                               &statement_, nullptr));
      cached.reset(statement_);
    }
    statement_ = cached.get();
    for (int index = 0; const ByteSpan parameter : parameters) {
      // SQLite binds a null pointer as NULL, not as an empty blob.
      const void* data = parameter.empty() ? static_cast<const void*>("") : parameter.data();
      database.check_status(
          sqlite3_bind_blob64(statement_, ++index, data, parameter.size(), nullptr));
    }
  }
  Query(const Query&) = delete;
  ~Query() { sqlite3_reset(statement_); }

  void bind_integer(int index, std::int64_t value) {
    database_.check_status(sqlite3_bind_int64(statement_, index, value));
  }
  /// Runs the statement up to its next row, and returns false if there is none.
  bool step() { return database_.check_status(sqlite3_step(statement_)) == SQLITE_ROW; }
  std::int64_t get_integer(int column) { return sqlite3_column_int64(statement_, column); }
  ByteSpan get_blob(int column) {
    return {static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_, column)),
            static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
  }

 private:
  SqliteDatabase& database_;
  sqlite3_stmt* statement_ = nullptr;
};

void SqliteDatabase::Deleter::operator()(sqlite3* connection) const { sqlite3_close(connection); }

void SqliteDatabase::Deleter::operator()(sqlite3_stmt* statement) const {
  sqlite3_finalize(statement);
}

SqliteDatabase::SqliteDatabase(std::filesystem::path path) : path_(std::move(path)) {
  sqlite3* connection = nullptr;
  const int status = sqlite3_open(path_.c_str(), &connection);
  connection_.reset(connection);
  check_status(status);
  const auto version = read_integer("PRAGMA user_version");
  if (version != 0 && version != kFormatVersion) {
    throw Failure(ErrorCode::storage_failure,
                  fmt::format("{} has format version {}, but this program reads version {}",
                              path_.string(), version, kFormatVersion));
  }
  execute_script(fmt::format(R"(
      PRAGMA page_size = {};
      PRAGMA journal_mode = WAL;
      PRAGMA synchronous = FULL;
      PRAGMA secure_delete = OFF;
      PRAGMA cell_size_check = ON;
      PRAGMA busy_timeout = 2000;
      PRAGMA cache_size = 64;)",
                             kPageSize));
  if (version == kFormatVersion) return;
  run_transaction([this] {
    execute_script(fmt::format(R"(
        {};
        CREATE TABLE large_values(id INTEGER PRIMARY KEY, value BLOB);
        PRAGMA user_version = {};)",
                               kCreateIndexSql, kFormatVersion));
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
    std::string_view prefix,
    const std::function<void(std::string_view, std::optional<Storage::Value>)>& visit) {
  // A nested scan must not reset this one's statement, so the statement leaves the cache.
  constexpr std::string_view kSql = "SELECT key, value FROM entries WHERE key >= ? ORDER BY key";
  decltype(statements_)::node_type statement;
  Query query(*this, kSql, {to_bytes(prefix)});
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
  Query(*this,
        is_last_page_damaged_
            ? "INSERT INTO large_values VALUES ((SELECT min(id) - 1 FROM large_values), ?)"
            : "INSERT INTO large_values VALUES (NULL, ?)",
        {encoded})
      .step();
  insert_row({.key = to_bytes(key), .large_id = sqlite3_last_insert_rowid(connection_.get())});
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

void SqliteDatabase::erase_value(std::string_view key) {
  try {
    if (!damaged_keys_.contains(key)) {
      Query(*this,
            "DELETE FROM large_values WHERE id = (SELECT large_id FROM entries WHERE key = ?)",
            {to_bytes(key)})
          .step();
    }
  } catch (const CorruptDatabase&) {
    damaged_keys_.emplace(key);
    throw;
  }
  Query(*this, "DELETE FROM entries WHERE key = ?", {to_bytes(key)}).step();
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
  return read_integer("PRAGMA freelist_count") * kPageSize;
}

std::uint32_t SqliteDatabase::get_commit_count() { return read_integer("PRAGMA application_id"); }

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

std::optional<std::string> SqliteDatabase::repair_index() {
  std::optional<std::string> fault = find_index_fault();
  if (!fault) return fault;
  if (read_integer("PRAGMA wal_checkpoint(FULL)") != 0) check_status(SQLITE_BUSY);
  const PageFile file{static_cast<std::uint32_t>(read_integer("PRAGMA page_count")),
                      std::bind_front(&SqliteDatabase::read_page, this)};
  const auto root_page = read_integer("SELECT rootpage FROM sqlite_schema WHERE name = 'entries'");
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
  return fault;
}

Bytes SqliteDatabase::read_page(std::uint32_t page_number) {
  // Closing a second descriptor of the file would release SQLite's POSIX locks.
  sqlite3_file* file = nullptr;
  check_status(sqlite3_file_control(connection_.get(), "main", SQLITE_FCNTL_FILE_POINTER, &file));
  Bytes page(kPageSize);
  const int status =
      file->pMethods->xRead(file, page.data(), kPageSize, (page_number - 1) * kPageSize);
  return status == SQLITE_OK ? page : Bytes();
}

void SqliteDatabase::check_tables() {
  execute_script(
      "SELECT key, e.value, large_id, id, l.value FROM entries e, large_values l LIMIT 0");
  try {
    read_integer("SELECT max(id) FROM large_values");
  } catch (const CorruptDatabase&) {
    read_integer("SELECT min(id) FROM large_values");
    is_last_page_damaged_ = true;
  }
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
