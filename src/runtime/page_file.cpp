#include "runtime/page_file.hpp"

#include <sqlite3.h>

#include <thread>

namespace ridgecast {
namespace {

constexpr std::size_t kMaxUnreadablePageCount = 8;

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
  return status == SQLITE_OK || status == SQLITE_IOERR_SHORT_READ;
}

Bytes PageFile::read_page(std::uint32_t number) {
  Bytes page(kPageSize);
  if (try_read_page(number, page)) return page;
  if (unreadable_pages_.contains(number)) return {};
  for (auto count = kReadRetryTimeout / kReadRetryInterval; count > 0; --count) {
    std::this_thread::sleep_for(kReadRetryInterval);
    if (try_read_page(number, page)) return page;
  }
  const std::uint32_t other_number = number > page_count_ / 2 ? 1 : page_count_;
  if (unreadable_pages_.size() == kMaxUnreadablePageCount || !try_read_page(other_number, page)) {
    throw UnreadableDisk(fmt::format("{}: page {} and others cannot be read", path_, number));
  }
  // The disk may have recovered just before the other page was read.
  if (try_read_page(number, page)) return page;
  unreadable_pages_.insert(number);
  return {};
}

void PageFile::write_page(std::uint32_t number, Bytes bytes) {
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
