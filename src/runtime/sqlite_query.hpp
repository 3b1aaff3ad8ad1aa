#pragma once

#include <sqlite3.h>

#include "runtime/sqlite_database.hpp"

namespace ridgecast {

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

}  // namespace ridgecast
