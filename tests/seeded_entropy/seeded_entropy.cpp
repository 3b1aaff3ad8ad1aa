// Preloaded in the QEMU guests, so that the daemons draw the same random numbers in each run
// although the shipped programs have no option for a seed.

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "support/test_seed.hpp"

namespace {

/// A daemon keeps its process identifier when it changes release, so the uptime is a part too.
std::mt19937 create_generator() {
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  std::seed_seq seeds{static_cast<long>(ridgecast::get_test_seed()), static_cast<long>(gettid()),
                      uptime.tv_sec};
  return std::mt19937(seeds);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getentropy(void* buffer, std::size_t size) {
  thread_local std::mt19937 generator = create_generator();
  std::generate_n(static_cast<unsigned char*>(buffer), size, std::ref(generator));
  return 0;
}
