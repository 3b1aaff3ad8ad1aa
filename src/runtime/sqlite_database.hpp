#pragma once

#include <filesystem>
#include <set>

#include "base/storage.hpp"
#include "runtime/index_salvage.hpp"
#include "runtime/table_repair.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace ridgecast {

/// The database file is damaged or is not a database.
class CorruptDatabase : public std::runtime_error {
  using runtime_error::runtime_error;
};

/// One thread's blocking connection to a node's key-value database. Its functions throw
/// CorruptDatabase, or Failure (storage_failure) for any other error.
class SqliteDatabase {
 public:
  static constexpr int kFormatVersion = 1;

  /// What the first page says that no other page does.
  struct Header {
    std::uint32_t commit_count = 0;
    /// It changes when the index is rebuilt.
    std::uint32_t index_root_page = 2;
  };

  /// Creates the database if `path` does not exist. Refuses any other format version.
  explicit SqliteDatabase(std::filesystem::path path);

  /// Throws CorruptDatabase if the header has damage that SQLite would accept.
  static void check_first_page(const std::filesystem::path& path);
  /// Replaces the first page of a database that cannot be opened. Returns false, and changes
  /// nothing, if the file has no entry to recover. repair_database() must follow.
  static bool replace_first_page(const std::filesystem::path& path, const Header& header);

  std::optional<Storage::Value> read_value(std::string_view key);
  /// `visit` gets each key from `first_key` on that starts with `prefix`, with its value if that is
  /// stored in the index, and otherwise with nothing: read_value() then returns it.
  void scan_index(
      std::string_view prefix, std::string_view first_key,
      const std::function<void(std::string_view, std::optional<Storage::Value>)>& visit);
  void write_value(std::string_view key, const Storage::Value& value);
  void erase_value(std::string_view key);
  /// Erases `key`, but leaves a large value's pages in use until overwrite_destroyed_value().
  void destroy_value(std::string_view key);
  /// Overwrites and frees one of those values. Returns false if there
  /// was none.
  bool overwrite_destroyed_value();
  /// Runs `write` in a transaction and syncs it to disk. If it throws, nothing has changed.
  /// It runs `write` again after each damaged value that it finds.
  void run_transaction(const std::function<void()>& write);
  /// Returns the size of the free pages, which writes use before the file grows.
  std::uint64_t get_reusable_bytes();
  /// Returns the number of transactions that the database has committed, modulo 2^32.
  std::uint32_t get_commit_count();
  std::uint32_t get_index_root_page();
  /// Checks the schema.
  void check_tables();
  /// Checks the key index, the table of large values and the free list, and rebuilds each damaged
  /// one from its intact pages. It passes a description of each repair to `on_repair`.
  void repair_database(CheckDepth depth, const std::function<void(const std::string&)>& on_repair);
  /// Empties the write-ahead log, but keeps disk space for it, so that the database can be opened
  /// and erased from on a full disk. Unless `may_grow` is true, it keeps no more than the log had.
  void reserve_empty_log(bool may_grow = true);

 private:
  class Query;
  static constexpr const char* kCreateIndexSql =
      "CREATE TABLE entries(key BLOB PRIMARY KEY, value BLOB, large_id INTEGER) WITHOUT ROWID";
  static constexpr std::uint32_t kTableRootPage = 3;
  static constexpr const char* kCreateTableSql =
      "CREATE TABLE large_values(id INTEGER PRIMARY KEY, value BLOB)";
  struct Deleter {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  int check_status(int status) const;
  void execute_script(const std::string& sql);
  std::int64_t read_integer(std::string_view sql);
  void insert_row(const IndexRow& row);

  // In sqlite_repair.cpp.
  static std::unique_ptr<sqlite3, Deleter> open_connection(const char* name);
  static Bytes build_first_page(const Header& header);
  std::optional<std::string> find_index_fault();
  void rebuild_index();
  std::set<std::int64_t> list_large_ids();
  std::vector<bool> find_unused_pages(std::uint32_t page_count);
  /// Runs `access`, which returns true if it has written to the file, and returns its result.
  bool access_pages(const std::function<bool(PageFile&)>& access);

  std::filesystem::path path_;
  std::unique_ptr<sqlite3, Deleter> connection_;
  /// Prepared statements by their SQL, which is always a string literal.
  std::unordered_map<std::string_view, std::unique_ptr<sqlite3_stmt, Deleter>> statements_;
  /// SQLite cannot delete a row whose chain of pages is damaged, so the current transaction only
  /// unlinks the large values of these keys.
  std::set<std::string, std::less<>> damaged_keys_;
  /// Above every identifier in either table, so that an entry whose row is lost never gets another.
  std::optional<std::int64_t> next_large_id_;
};

}  // namespace ridgecast
