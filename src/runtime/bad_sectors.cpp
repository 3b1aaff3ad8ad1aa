#include "runtime/bad_sectors.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <boost/scope_exit.hpp>
#include <thread>

#include "runtime/page_file.hpp"

namespace ridgecast {

std::size_t clear_bad_sectors(const std::filesystem::path& path, std::uintmax_t byte_count) {
  constexpr off_t kSectorSize = 4096;
  constexpr std::size_t kMaxCount = kMaxUnreadablePageCount * PageFile::kPageSize / kSectorSize;
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) return 0;
  BOOST_SCOPE_EXIT_ALL(descriptor) { close(descriptor); };
  const off_t file_size = lseek(descriptor, 0, SEEK_END);
  const auto is_readable = [descriptor](off_t offset) {
    std::array<char, kSectorSize> sector{};
    return pread64(descriptor, sector.data(), sector.size(), offset) >= 0;
  };
  std::vector<off_t> offsets;
  for (off_t offset = 0; offset < file_size && std::cmp_less(offset, byte_count);
       offset += kSectorSize) {
    if (!is_readable(offset)) offsets.push_back(offset);
    if (offsets.size() > kMaxCount) return 0;
  }
  for (auto count = kReadRetryTimeout / kReadRetryInterval; count > 0 && !offsets.empty();
       --count) {
    std::this_thread::sleep_for(kReadRetryInterval);
    std::erase_if(offsets, is_readable);
  }
  const bool is_confined =
      is_readable(0) || is_readable((file_size - 1) / kSectorSize * kSectorSize);
  // The disk may have recovered just before the other sector was read.
  std::erase_if(offsets, is_readable);
  if (!is_confined) return 0;
  const std::array<char, kSectorSize> zeros{};
  return std::ranges::count_if(offsets, [&](off_t offset) {
    return pwrite64(descriptor, zeros.data(), std::min(kSectorSize, file_size - offset), offset) >
           0;
  });
}

}  // namespace ridgecast
