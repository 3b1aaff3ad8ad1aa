#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "runtime/page_file.hpp"

namespace ridgecast {

/// Keeps a checksum of the page numbers and index rowids in each page of an SQLite database, in the
/// file DATABASE-checksums. A damaged number leaves its page well-formed, and would make SQLite
/// free or overwrite the pages of other values. The writing connection gets
/// SQLITE_CORRUPT from a read of such a page.
///
/// A checksum can be stale or damaged itself, so a mismatch must never discard data. A page with no
/// checksum gets one when it is first read. An error of the checksum file ends all verification.
class PageChecksums {
 public:
  /// `connection` must have read no page, and must be closed before this object is destroyed.
  /// With `is_read_only`, only interior pages are verified, and a mismatch fails no read: it shows
  /// in take_mismatched_page().
  PageChecksums(sqlite3* connection, bool is_read_only);
  ~PageChecksums();

  /// While `is_enforced` is false, a read ignores a mismatch.
  void set_enforced(bool is_enforced) { is_enforced_ = is_enforced; }
  /// Accepts the content that page `number` has now.
  void erase_checksum(std::uint32_t number) { write_slot(number, 0); }
  /// Returns true if page `number` had only zeros when this connection last read or wrote it.
  bool is_known_zero(std::uint32_t number) const {
    return number < is_zero_.size() && is_zero_[number];
  }
  /// Returns the page of the last mismatch since the previous call.
  std::optional<std::uint32_t> take_mismatched_page() {
    return std::exchange(last_mismatched_page_, std::nullopt);
  }

 private:
  struct Methods;

  bool verify_page(std::uint32_t number, ByteSpan page);
  void record_page(std::uint32_t number, ByteSpan page);
  void record_zeros(std::uint32_t number, ByteSpan page);
  std::uint32_t read_slot(std::uint32_t index);
  void write_slot(std::uint32_t index, std::uint32_t value);
  void sync_slots();
  void check_result(bool is_successful);

  std::string path_;
  bool is_read_only_;
  /// Negative after an error.
  int descriptor_ = -1;
  std::unique_ptr<Methods> methods_;
  /// That of the first page in the database file.
  std::uint32_t commit_count_ = 0;
  std::optional<std::uint32_t> last_mismatched_page_;
  bool is_enforced_ = true;
  /// Indexed by page number. It is empty in a reader.
  std::vector<bool> is_zero_;
};

}  // namespace ridgecast
