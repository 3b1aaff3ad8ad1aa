#pragma once

#include <chrono>

namespace ridgecast {

/// Returns this host's Unix time.
inline std::chrono::seconds read_wall_clock() {
  return std::chrono::floor<std::chrono::seconds>(
      std::chrono::system_clock::now().time_since_epoch());
}

/// As read_wall_clock(), in microseconds.
inline std::chrono::microseconds read_unix_time() {
  return std::chrono::floor<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace ridgecast
