#pragma once

#include <array>
#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace ridgecast {

using Bytes = std::vector<std::uint8_t>;
using ByteSpan = std::span<const std::uint8_t>;
using Digest = std::array<std::uint8_t, 32>;

/// Hashes `bytes` followed by `suffix`.
Digest compute_sha256(ByteSpan bytes, ByteSpan suffix = {});

inline ByteSpan to_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Immutable, reference-counted bytes in one allocation. Threads may share a buffer.
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(ByteSpan bytes);

  const std::uint8_t* data() const {
    return header_ ? reinterpret_cast<const std::uint8_t*>(header_.get() + 1) : nullptr;
  }
  std::size_t size() const { return header_ ? header_->size : 0; }
  bool empty() const { return !header_; }
  const std::uint8_t* begin() const { return data(); }
  const std::uint8_t* end() const { return data() + size(); }

  /// Starts to load a typical packet's bytes into the CPU's cache, without reading even its size.
  void prefetch_bytes() const {
    constexpr std::size_t kPrefetchSize = 1472;
    constexpr std::size_t kCacheLineSize = 64;
    for (std::size_t offset = 0; header_ && offset < kPrefetchSize; offset += kCacheLineSize)
      __builtin_prefetch(reinterpret_cast<const char*>(header_.get()) + offset);
  }

  /// Returns the SHA-256 of the bytes, computed once for each allocation.
  Digest get_digest() const;

 private:
  enum class DigestState : std::uint8_t { absent, writing, present };
  struct Header {
    std::atomic<std::uint32_t> reference_count{0};
    std::uint32_t size = 0;
    std::atomic<DigestState> digest_state{DigestState::absent};
    Digest digest;
  };
  static void destroy_header(Header* header);
  friend void intrusive_ptr_add_ref(Header* header) {
    header->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  friend void intrusive_ptr_release(Header* header) {
    if (header->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
      destroy_header(header);
    }
  }

  boost::intrusive_ptr<Header> header_;
};

/// Lets the nodes of one process share equal buffers. Implementations are thread-safe.
class BufferInterner {
 public:
  virtual ~BufferInterner() = default;
  /// Returns a buffer with the same bytes as `buffer`, an existing one where possible.
  virtual Buffer intern_buffer(const Buffer& buffer) = 0;
};

}  // namespace ridgecast
