#include "testbed/emulated_node/multicast_releases.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <system_error>

namespace ridgecast::testbed {

MulticastReleases::MulticastReleases(std::size_t node_count)
    : descriptor_(memfd_create("multicast-releases", MFD_CLOEXEC)) {
  if (ftruncate(descriptor_, static_cast<off_t>(node_count * sizeof(NodeCounters))) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot create shared memory");
  map_memory();
}

MulticastReleases::MulticastReleases(const std::string& path)
    : descriptor_(open(path.c_str(), O_RDWR | O_CLOEXEC)) {
  if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), path);
  map_memory();
}

MulticastReleases::~MulticastReleases() {
  munmap(nodes_.data(), nodes_.size_bytes());
  close(descriptor_);
}

std::string MulticastReleases::get_path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor_);
}

void MulticastReleases::map_memory() {
  const auto size = static_cast<std::size_t>(lseek(descriptor_, 0, SEEK_END));
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  if (memory == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map shared memory");
  nodes_ = {static_cast<NodeCounters*>(memory), size / sizeof(NodeCounters)};
}

}  // namespace ridgecast::testbed
