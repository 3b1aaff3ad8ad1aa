#include "runtime/page_checksums.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <unistd.h>

#include <bit>
#include <boost/crc.hpp>
#include <filesystem>

#include "runtime/free_list.hpp"
#include "runtime/index_salvage.hpp"
#include "runtime/table_page.hpp"

// The file is an array of big-endian 32-bit slots. Slot N has the checksum of page N, or 0. The
// first two have the database's commit counts before and after the current checkpoint. Any other
// count shows that the database has been replaced, or written by a release that keeps no checksums.
namespace ridgecast {
namespace {

constexpr std::uint32_t kPreviousCountSlot = 0;
constexpr std::uint32_t kCurrentCountSlot = 1;
constexpr std::size_t kSlotSize = sizeof(std::uint32_t);
/// The offset of `PRAGMA application_id` in the first page.
constexpr std::size_t kCommitCountOffset = 68;
/// The checksum of the last overflow page of a value, which matches any content. SQLite frees that
/// page unread, but reads it if the same transaction allocates it again.
constexpr std::uint32_t kWildcardChecksum = 1;

/// Omits the bytes of values, so that a value with other damage can still be deleted. Never 0.
std::uint32_t compute_page_checksum(ByteSpan page) {
  Bytes leaf_links;
  ByteSpan links = page;
  if (page[0] == kLeafTablePageType) {
    ByteWriter writer(leaf_links);
    const TablePage leaf = parse_table_page(0, page).value_or(TablePage());
    for (const auto& chain : leaf.overflow_chains) {
      writer.write_integer(chain.first_page);
      writer.write_integer(chain.payload_size);
    }
    links = leaf_links;
  } else if (page[0] == kLeafIndexPageType) {
    ByteWriter writer(leaf_links);
    for (const IndexRow& row : parse_index_leaf(page)) {
      if (row.large_id) writer.write_integer<std::uint64_t>(*row.large_id);
    }
    links = leaf_links;
  } else if (page[0] != kInteriorTablePageType && page[0] != kInteriorIndexPageType) {
    // An overflow page and a trunk of the free list both start with the number of the next one.
    const std::size_t leaf_count = boost::endian::load_big_u32(&page[4]);
    if (leaf_count > kMaxReadLeafCount && boost::endian::load_big_u32(page.data()) == 0)
      return kWildcardChecksum;
    links = page.first(leaf_count <= kMaxReadLeafCount ? 8 + 4 * leaf_count : 4);
  }
  boost::crc_32_type crc;
  crc.process_bytes(links.data(), links.size());
  return std::max<std::uint32_t>(crc.checksum(), kWildcardChecksum + 1);
}

}  // namespace

/// Replaces the method table of the open database file.
struct PageChecksums::Methods : sqlite3_io_methods {
  Methods(const sqlite3_io_methods& original_methods, PageChecksums& checksums)
      : sqlite3_io_methods(original_methods), original(original_methods), owner(checksums) {
    xRead = read_bytes;
    if (owner.is_read_only_) return;
    xWrite = write_bytes;
    xSync = sync_file;
  }

  static const Methods& get_methods(sqlite3_file* file) {
    return static_cast<const Methods&>(*file->pMethods);
  }

  static int read_bytes(sqlite3_file* file, void* data, int size, sqlite3_int64 offset) {
    const Methods& methods = get_methods(file);
    const int status = methods.original.xRead(file, data, size, offset);
    if (status != SQLITE_OK || size != PageFile::kPageSize) return status;
    return methods.owner.verify_page(offset / size + 1,
                                     {static_cast<const std::uint8_t*>(data), PageFile::kPageSize})
               ? SQLITE_OK
               : SQLITE_CORRUPT;
  }

  static int write_bytes(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset) {
    const Methods& methods = get_methods(file);
    if (size == PageFile::kPageSize) {
      methods.owner.record_page(offset / size + 1,
                                {static_cast<const std::uint8_t*>(data), PageFile::kPageSize});
    }
    const int status = methods.original.xWrite(file, data, size, offset);
    // After a failed write the page may still have its old content.
    if (const std::size_t number = offset / PageFile::kPageSize + 1;
        status != SQLITE_OK && number < methods.owner.is_zero_.size())
      methods.owner.is_zero_[number] = false;
    return status;
  }

  /// SQLite keeps a checkpoint's pages in its log until this returns, and after a power loss writes
  /// them again.
  static int sync_file(sqlite3_file* file, int flags) {
    const Methods& methods = get_methods(file);
    methods.owner.sync_slots();
    const int status = methods.original.xSync(file, flags);
    // An image of the database from before this checkpoint no longer matches the checksums.
    if (status == SQLITE_OK)
      methods.owner.write_slot(kPreviousCountSlot, methods.owner.commit_count_);
    return status;
  }

  const sqlite3_io_methods& original;
  PageChecksums& owner;
};

PageChecksums::PageChecksums(sqlite3* connection, bool is_read_only)
    : path_(fmt::format("{}-checksums", sqlite3_db_filename(connection, "main"))),
      is_read_only_(is_read_only),
      descriptor_(
          open(path_.c_str(), (is_read_only ? O_RDONLY : O_RDWR | O_CREAT) | O_CLOEXEC, 0644)) {
  check_result(descriptor_ >= 0);
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, &file);
  methods_ = std::make_unique<Methods>(*file->pMethods, *this);
  file->pMethods = methods_.get();
  if (is_read_only) return;
  std::array<std::uint8_t, kSlotSize> count{};
  file->pMethods->xRead(file, count.data(), count.size(), kCommitCountOffset);
  commit_count_ = boost::endian::load_big_u32(count.data());
  if (commit_count_ != read_slot(kPreviousCountSlot) &&
      commit_count_ != read_slot(kCurrentCountSlot) && descriptor_ >= 0) {
    check_result(ftruncate(descriptor_, 0) == 0);
    write_slot(kPreviousCountSlot, commit_count_);
    write_slot(kCurrentCountSlot, commit_count_);
  }
}

PageChecksums::~PageChecksums() {
  if (descriptor_ >= 0) close(descriptor_);
}

bool PageChecksums::verify_page(std::uint32_t number, ByteSpan page) {
  record_zeros(number, page);
  if (number == 1 || !is_enforced_) return true;
  if (is_read_only_ && page[0] != kInteriorTablePageType && page[0] != kInteriorIndexPageType)
    return true;
  const std::uint32_t expected_checksum = read_slot(number);
  if (expected_checksum == kWildcardChecksum) return true;
  const std::uint32_t checksum = compute_page_checksum(page);
  // CRC-32 has a Hamming distance of at least 4 for a page, so if the checksums differ in one bit,
  // that bit has flipped in the slot, and not in the page.
  if (expected_checksum == 0 || std::has_single_bit(expected_checksum ^ checksum)) {
    if (!is_read_only_) write_slot(number, checksum);
  } else if (expected_checksum != checksum) {
    last_mismatched_page_ = number;
    return is_read_only_;
  }
  return true;
}

void PageChecksums::record_page(std::uint32_t number, ByteSpan page) {
  record_zeros(number, page);
  if (number != 1) return write_slot(number, compute_page_checksum(page));
  write_slot(kPreviousCountSlot, commit_count_);
  commit_count_ = boost::endian::load_big_u32(&page[kCommitCountOffset]);
  write_slot(kCurrentCountSlot, commit_count_);
  sync_slots();
}

void PageChecksums::record_zeros(std::uint32_t number, ByteSpan page) {
  if (is_read_only_) return;
  if (number >= is_zero_.size()) is_zero_.resize(number + 1);
  is_zero_[number] = is_zero(page);
}

std::uint32_t PageChecksums::read_slot(std::uint32_t index) {
  std::array<std::uint8_t, kSlotSize> bytes{};
  if (descriptor_ >= 0)
    check_result(pread64(descriptor_, bytes.data(), kSlotSize, index * kSlotSize) >= 0);
  return boost::endian::load_big_u32(bytes.data());
}

void PageChecksums::write_slot(std::uint32_t index, std::uint32_t value) {
  std::array<std::uint8_t, kSlotSize> bytes{};
  boost::endian::store_big_u32(bytes.data(), value);
  if (descriptor_ >= 0)
    check_result(pwrite64(descriptor_, bytes.data(), kSlotSize, index * kSlotSize) == kSlotSize);
}

void PageChecksums::sync_slots() {
  if (descriptor_ >= 0) check_result(fdatasync(descriptor_) == 0);
}

void PageChecksums::check_result(bool is_successful) {
  if (is_successful || is_read_only_) return;
  spdlog::warn("{}: {}; page numbers are not verified until the next start", path_,
               std::generic_category().message(errno));
  // Readers keep the file open, and must find no stale checksum in it.
  std::error_code error;
  std::filesystem::resize_file(path_, 0, error);
  unlink(path_.c_str());
  if (descriptor_ >= 0) close(std::exchange(descriptor_, -1));
}

}  // namespace ridgecast
