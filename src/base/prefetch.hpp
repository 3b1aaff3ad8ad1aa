#pragma once

namespace ridgecast {

/// Starts to load the cache line of `address`, which need not be valid.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  // Otherwise GCC takes a function that only prefetches to have no effect, and removes its calls.
  asm volatile("");
}

}  // namespace ridgecast
