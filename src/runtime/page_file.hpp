#pragma once

#include <chrono>
#include <set>

#include "base/wire.hpp"
#include "runtime/failure.hpp"

struct sqlite3;
struct sqlite3_file;

namespace ridgecast {

/// How long a read must keep failing before its page or value counts as lost.
inline constexpr std::chrono::seconds kReadRetryTimeout{5};
inline constexpr std::chrono::milliseconds kReadRetryInterval{100};
inline constexpr std::size_t kMaxUnreadablePageCount = 8;

/// The disk fails as a whole, perhaps only for a while, so no page may be given up.
class UnreadableDisk : public Failure {
 public:
  explicit UnreadableDisk(const std::string& message)
      : Failure(ErrorCode::storage_failure, message) {}
};

/// Direct access to the pages of an SQLite database file, for repairs that SQL cannot make. The
/// write-ahead log must be empty. Pages are numbered from 1. A failed write throws Failure.
class PageFile {
 public:
  static constexpr std::size_t kPageSize = 8192;

  /// Uses the file of `connection`: closing a second descriptor would release SQLite's POSIX locks.
  explicit PageFile(sqlite3* connection);

  std::uint32_t get_page_count() const { return page_count_; }
  bool has_page(std::uint32_t number) const { return number >= 2 && number <= page_count_; }
  /// Repeats a failed read for kReadRetryTimeout. Then it returns an empty page if the error is
  /// confined to a few pages, and otherwise throws UnreadableDisk.
  Bytes read_page(std::uint32_t number);
  /// Reads once into `page`, which must have kPageSize bytes. Returns false on an I/O error.
  bool try_read_page(std::uint32_t number, Bytes& page);
  /// Returns the pages that have been read, and whose PageChecksums entries do not match.
  const std::set<std::uint32_t>& get_mismatched_pages() const { return mismatched_pages_; }
  bool has_wrong_checksum(std::uint32_t number) const { return mismatched_pages_.contains(number); }
  /// Throws UnreadableDisk if a page that read_page() gave up on can be read again. It precedes any
  /// change that loses those pages.
  void confirm_unreadable_pages();
  /// Pads `bytes` with zeros. It calls confirm_unreadable_pages().
  void write_page(std::uint32_t number, Bytes bytes);
  void set_page_count(std::uint32_t page_count);
  void sync_pages();

 private:
  bool is_mostly_readable();
  void check_status(int status) const;

  sqlite3_file* file_ = nullptr;
  std::string path_;
  std::uint32_t page_count_ = 0;
  std::set<std::uint32_t> unreadable_pages_;
  std::set<std::uint32_t> mismatched_pages_;
};

inline ByteReader make_reader_at(ByteSpan page, std::size_t offset) {
  ByteReader reader(page);
  reader.read_bytes(offset);
  return reader;
}

/// Reads a variable-length integer of the SQLite file format.
std::uint64_t read_sqlite_varint(ByteReader& reader);
void write_sqlite_varint(ByteWriter<>& writer, std::uint64_t value);

}  // namespace ridgecast
