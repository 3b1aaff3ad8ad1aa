#pragma once

#include <filesystem>
#include <set>

#include "base/storage.hpp"
#include "runtime/index_salvage.hpp"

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

  /// Creates the database if `path` does not exist. Refuses any other format version.
  explicit SqliteDatabase(std::filesystem::path path);

  std::optional<Storage::Value> read_value(std::string_view key);
  /// `visit` gets each key that starts with `prefix`, with its value if that is stored in the
  /// index, and otherwise with nothing: read_value() then returns it.
  void scan_index(
      std::string_view prefix,
      const std::function<void(std::string_view, std::optional<Storage::Value>)>& visit);
  void write_value(std::string_view key, const Storage::Value& value);
  void erase_value(std::string_view key);
  /// Runs `write` in a transaction and syncs it to disk. If it throws, nothing has changed.
  /// It runs `write` again after each damaged value that it finds.
  void run_transaction(const std::function<void()>& write);
  /// Returns the size of the free pages, which writes use before the file grows.
  std::uint64_t get_reusable_bytes();
  /// Returns the number of transactions that the database has committed, modulo 2^32.
  std::uint32_t get_commit_count();
  /// Checks the key index, and rebuilds a damaged one from its well-formed rows. Returns the first
  /// fault that it found, if any.
  std::optional<std::string> repair_index();
  /// Checks the schema, and selects an undamaged end of the table of large values for new rows.
  void check_tables();

 private:
  class Query;
  struct Deleter {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  int check_status(int status) const;
  void execute_script(const std::string& sql);
  std::int64_t read_integer(std::string_view sql);
  std::optional<std::string> find_index_fault();
  Bytes read_page(std::uint32_t page_number);
  void insert_row(const IndexRow& row);

  std::filesystem::path path_;
  std::unique_ptr<sqlite3, Deleter> connection_;
  /// Prepared statements by their SQL, which is always a string literal.
  std::unordered_map<std::string_view, std::unique_ptr<sqlite3_stmt, Deleter>> statements_;
  /// SQLite cannot delete a row whose chain of pages is damaged, so the current transaction only
  /// unlinks the large values of these keys.
  std::set<std::string, std::less<>> damaged_keys_;
  bool is_last_page_damaged_ = false;
};

}  // namespace ridgecast
