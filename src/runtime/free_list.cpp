#include "runtime/free_list.hpp"

namespace ridgecast {
namespace {

/// SQLite writes eight entries fewer than a page has.
constexpr std::size_t kMaxWrittenLeafCount = PageFile::kPageSize / 4 - 8;
/// SQLite locks bytes of this page, and never uses it.
constexpr std::uint32_t kLockPageNumber = (1U << 30) / PageFile::kPageSize + 1;

}  // namespace

FreeList read_free_list(PageFile& file) {
  FreeList list{std::vector<bool>(file.get_page_count() + 1)};
  const Bytes first_page = file.read_page(1);
  ByteReader header = make_reader_at(first_page, kFreeListOffset);
  auto trunk_number = header.read_integer<std::uint32_t>();
  std::int64_t remaining_count = header.read_integer<std::uint32_t>();
  const auto mark_free = [&](std::uint32_t number) {
    if (!file.has_page(number) || list.is_free[number]) return false;
    list.is_free[number] = true;
    return --remaining_count >= 0;
  };
  while (trunk_number != 0) {
    if (!mark_free(trunk_number)) return list;
    const Bytes trunk = file.read_page(trunk_number);
    if (file.has_wrong_checksum(trunk_number)) return list;
    ByteReader reader(trunk);
    std::size_t& trunk_size = list.trunk_sizes[trunk_number];
    trunk_number = reader.read_integer<std::uint32_t>();
    auto leaf_count = reader.read_integer<std::uint32_t>();
    trunk_size = 8 + std::size_t{4} * leaf_count;
    if (!reader.is_valid() || leaf_count > kMaxReadLeafCount) return list;
    for (; leaf_count > 0; --leaf_count) {
      if (!mark_free(reader.read_integer<std::uint32_t>())) return list;
    }
  }
  list.is_intact = header.is_valid() && remaining_count == 0;
  return list;
}

bool clear_free_page(PageFile& file, const FreeList& list, std::uint32_t number) {
  Bytes page(PageFile::kPageSize);
  const bool is_read = file.try_read_page(number, page);
  const auto trunk = list.trunk_sizes.find(number);
  const std::size_t used_size = trunk == list.trunk_sizes.end() ? 0 : trunk->second;
  // Commits wait, so a failed read is not repeated: a leaf has no content to preserve.
  if (is_read ? is_zero(ByteSpan(page).subspan(used_size)) : used_size > 0) return false;
  page.resize(used_size);
  file.write_page(number, std::move(page));
  return true;
}

void write_free_list(PageFile& file, const std::vector<bool>& is_free) {
  Bytes first_page = file.read_page(1);
  if (first_page.empty()) throw UnreadableDisk("the first page of the database cannot be read");
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t number = 2; number < is_free.size(); ++number) {
    if (is_free[number] && number != kLockPageNumber) numbers.push_back(number);
  }
  std::uint32_t trunk_number = 0;
  for (std::span remaining(numbers); !remaining.empty();) {
    const auto leaves = remaining.subspan(1, std::min(remaining.size() - 1, kMaxWrittenLeafCount));
    Bytes trunk;
    ByteWriter writer(trunk);
    writer.write_integer(trunk_number);
    writer.write_integer<std::uint32_t>(leaves.size());
    for (const std::uint32_t leaf : leaves) writer.write_integer(leaf);
    trunk_number = remaining.front();
    file.write_page(trunk_number, std::move(trunk));
    remaining = remaining.subspan(leaves.size() + 1);
  }
  file.sync_pages();
  boost::endian::store_big_u32(&first_page[kFreeListOffset], trunk_number);
  boost::endian::store_big_u32(&first_page[kFreeListOffset + 4], numbers.size());
  file.write_page(1, std::move(first_page));
  file.sync_pages();
}

}  // namespace ridgecast
