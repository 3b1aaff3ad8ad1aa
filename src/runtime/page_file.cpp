#include "runtime/page_file.hpp"

#include <sqlite3.h>

#include <thread>

namespace ridgecast {
namespace {

/// The kernel has some pages in its cache, so one readable page does not show that the disk works.
constexpr std::uint32_t kProbePageCount = 32;

}  // namespace

PageFile::PageFile(sqlite3* connection) : path_(sqlite3_db_filename(connection, "main")) {
  check_status(sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, &file_));
  sqlite3_int64 size = 0;
  check_status(file_->pMethods->xFileSize(file_, &size));
  page_count_ = (size + kPageSize - 1) / kPageSize;
}

bool PageFile::try_read_page(std::uint32_t number, Bytes& page) {
  const int status =
      file_->pMethods->xRead(file_, page.data(), kPageSize, (number - 1) * kPageSize);
  if (status == SQLITE_CORRUPT) mismatched_pages_.insert(number);
  return status == SQLITE_OK || status == SQLITE_IOERR_SHORT_READ || status == SQLITE_CORRUPT;
}

Bytes PageFile::read_page(std::uint32_t number) {
  Bytes page(kPageSize);
  if (try_read_page(number, page)) return page;
  if (unreadable_pages_.contains(number)) return {};
  for (auto count = kReadRetryTimeout / kReadRetryInterval; count > 0; --count) {
    std::this_thread::sleep_for(kReadRetryInterval);
    if (try_read_page(number, page)) return page;
  }
  if (unreadable_pages_.size() == kMaxUnreadablePageCount || !is_mostly_readable()) {
    throw UnreadableDisk(fmt::format("{}: page {} and others cannot be read", path_, number));
  }
  // The disk may have recovered just before the other pages were read.
  if (try_read_page(number, page)) return page;
  unreadable_pages_.insert(number);
  return {};
}

bool PageFile::is_mostly_readable() {
  const std::uint32_t probe_count = std::min(kProbePageCount, page_count_);
  Bytes page(kPageSize);
  std::uint32_t readable_count = 0;
  for (std::uint64_t index = 0; index < probe_count; ++index) {
    if (try_read_page(1 + index * page_count_ / probe_count, page)) ++readable_count;
  }
  return 2 * readable_count > probe_count;
}

void PageFile::confirm_unreadable_pages() {
  Bytes page(kPageSize);
  for (const std::uint32_t number : unreadable_pages_) {
    if (try_read_page(number, page))
      throw UnreadableDisk(fmt::format("{}: page {} was unreadable for a while", path_, number));
  }
}

void PageFile::write_page(std::uint32_t number, Bytes bytes) {
  confirm_unreadable_pages();
  unreadable_pages_.erase(number);
  mismatched_pages_.erase(number);
  bytes.resize(kPageSize);
  check_status(file_->pMethods->xWrite(file_, bytes.data(), kPageSize, (number - 1) * kPageSize));
}

void PageFile::set_page_count(std::uint32_t page_count) {
  check_status(file_->pMethods->xTruncate(file_, page_count * kPageSize));
  page_count_ = page_count;
}

void PageFile::sync_pages() { check_status(file_->pMethods->xSync(file_, SQLITE_SYNC_FULL)); }

void PageFile::check_status(int status) const {
  if (status == SQLITE_OK) return;
  throw Failure(ErrorCode::storage_failure, fmt::format("{}: {}", path_, sqlite3_errstr(status)));
}

std::uint64_t read_sqlite_varint(ByteReader& reader) {
  std::uint64_t value = 0;
  for (int index = 0; index < 8; ++index) {
    const auto byte = reader.read_integer<std::uint8_t>();
    value = value << 7 | (byte & 0x7f);
    if (byte < 0x80) return value;
  }
  return value << 8 | reader.read_integer<std::uint8_t>();
}

void write_sqlite_varint(ByteWriter<>& writer, std::uint64_t value) {
  // The ninth byte has eight bits, and each other one seven.
  const int last_bit_count = value >> 56 != 0 ? 8 : 7;
  int shift = last_bit_count == 8 ? 57 : 49;
  while (last_bit_count == 7 && shift > 0 && value >> shift == 0) shift -= 7;
  for (; shift >= last_bit_count; shift -= 7) {
    writer.write_integer<std::uint8_t>(0x80 | (value >> shift & 0x7f));
  }
  writer.write_integer<std::uint8_t>(value & ((1 << last_bit_count) - 1));
}

}  // namespace ridgecast
