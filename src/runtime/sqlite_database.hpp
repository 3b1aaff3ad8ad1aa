#pragma once

#include <filesystem>
#include <set>

#include "base/storage.hpp"
#include "runtime/index_salvage.hpp"
#include "runtime/page_checksums.hpp"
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

  /// A database has at most one writer, which keeps its PageChecksums.
  enum class Role { reader, writer };

  /// Creates the database if `path` does not exist. Refuses any other format version.
  explicit SqliteDatabase(std::filesystem::path path, Role role = Role::reader);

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
  /// Returns true if it has deleted a large value's row.
  bool erase_value(std::string_view key);
  /// Erases `key`, but leaves a large value's pages in use until overwrite_destroyed_value().
  void destroy_value(std::string_view key);
  /// Overwrites and frees one of those values. Returns false if there was none. If damage prevents
  /// that, it calls `repair` and tries once more, and logs an error if the bytes remain.
  bool overwrite_destroyed_value(const std::function<void()>& repair);
  /// Makes clear_next_free_pages() visit every free page, also after a restart. It is a write.
  void request_page_clearing();
  /// Fills some more free pages with zeros. Returns false if no request was pending. If the free
  /// list is damaged or unreadable it throws, and returns false until the next request or repair.
  bool clear_next_free_pages();
  /// Runs `write` in a transaction and syncs it to disk. If it throws, nothing has changed.
  /// It runs `write` again after each damaged value that it finds.
  void run_transaction(const std::function<void()>& write);
  /// Returns true if the last transaction met a damaged page while it erased a value.
  bool has_damaged_keys() const { return !damaged_keys_.empty(); }
  /// Returns true if a page has not matched its checksum since the previous call.
  bool take_checksum_mismatch() { return checksums_->take_mismatched_page().has_value(); }
  /// Returns the size of the free pages, which writes use before the file grows.
  std::uint64_t get_reusable_bytes();
  /// Returns the number of transactions that the database has committed, modulo 2^32.
  std::uint32_t get_commit_count();
  std::uint32_t get_index_root_page();
  /// Checks the page count and the schema.
  void check_tables();
  /// Returns true if the entries whose keys have none of `key_prefixes`, and the pages that lead to
  /// them and to their values, show no damage. See DeferredCheck::key_prefixes.
  bool is_intact_outside(std::span<const std::string_view> key_prefixes);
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
  /// Followed by a rowid in decimal, it marks a large value whose pages must never be freed.
  static constexpr std::string_view kRetainedRowPrefix = "retained-row/1/";
  struct Deleter {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  int check_status(int status) const;
  void execute_script(const std::string& sql);
  std::int64_t read_integer(std::string_view sql);
  void insert_row(const IndexRow& row);
  /// Returns true if another entry has the `large_id` of `key`.
  bool has_shared_row(std::string_view key);

  // In sqlite_repair.cpp.
  static std::unique_ptr<sqlite3, Deleter> open_connection(const char* name);
  static Bytes build_first_page(const Header& header);
  std::optional<std::string> find_index_fault();
  bool is_range_intact(std::string_view first_key, std::string_view end_key);
  void rebuild_index();
  void clear_abandoned_pages();
  void repair_large_values(CheckDepth depth,
                           const std::function<void(const std::string&)>& on_repair);
  void retain_damaged_rows(const std::function<void(const std::string&)>& on_repair);
  /// In ascending order, once for each entry.
  std::vector<std::int64_t> list_large_ids();
  void find_shared_ids();
  std::vector<bool> find_unused_pages(std::uint32_t page_count);
  /// Runs `access`, which returns true if it has written to the file, and returns its result.
  bool access_pages(const std::function<bool(PageFile&)>& access);

  std::filesystem::path path_;
  /// Closing the connection writes pages, so this outlives it.
  std::unique_ptr<PageChecksums> checksums_;
  std::unique_ptr<sqlite3, Deleter> connection_;
  /// Prepared statements by their SQL, which is always a string literal.
  std::unordered_map<std::string_view, std::unique_ptr<sqlite3_stmt, Deleter>> statements_;
  /// SQLite cannot delete a row whose chain of pages is damaged, so the current transaction only
  /// unlinks the large values of these keys.
  std::set<std::string, std::less<>> damaged_keys_;
  /// The identifiers that several entries had at the last check. All but one of them are damaged.
  std::set<std::int64_t> shared_ids_;
  /// A repair has emptied the free list, and has not rebuilt it yet.
  bool is_free_list_lost_ = false;
  /// Where clear_next_free_pages() goes on.
  std::uint32_t next_cleared_page_ = 0;
  bool is_clearing_suspended_ = false;
  /// Above every identifier in either table, so that an entry whose row is lost never gets another.
  std::optional<std::int64_t> next_large_id_;
};

}  // namespace ridgecast
