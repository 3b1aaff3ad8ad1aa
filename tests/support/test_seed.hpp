#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace ridgecast {

/// Returns `default_seed` plus 1,000 times the environment variable RIDGECAST_TEST_SEED.
inline std::uint64_t get_test_seed(std::uint64_t default_seed = 1) {
  const char* text = secure_getenv("RIDGECAST_TEST_SEED");
  return default_seed + (text != nullptr ? 1000 * std::stoull(text) : 0);
}

}  // namespace ridgecast
