#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>

namespace ridgecast {

/// Memory for packets, in slabs of equal slots. On the heap, cached packets would settle in the
/// gaps that media files leave, and the heap would grow for minutes (journal/real-site.md).
/// Thread-safe.
class PacketPool {
 public:
  static constexpr std::size_t kSlabSize = 64 << 10;
  static constexpr std::size_t kMinSize = 256;
  static constexpr std::size_t kMaxSize = 2048;

  /// Reserves addresses for `capacity_bytes`. A page becomes resident when a slot first uses it.
  explicit PacketPool(std::size_t capacity_bytes);
  PacketPool(const PacketPool&) = delete;
  ~PacketPool();

  /// Returns null if `size` is outside kMinSize to kMaxSize, or the pool has no slot for it.
  void* allocate_slot(std::size_t size);
  bool contains_address(const void* address) const { return get_offset(address) < capacity_; }
  void release_slot(void* address);

 private:
  static constexpr std::size_t kSizeStep = 32;

  struct Slab : boost::intrusive::list_base_hook<> {
    std::byte* memory = nullptr;
    std::size_t slot_size = 0;
    std::size_t used_count = 0;
    /// Each released slot starts with the address of the next one.
    void* first_released = nullptr;

    bool is_full() const { return (used_count + 1) * slot_size > kSlabSize; }
  };
  using SlabList = boost::intrusive::list<Slab>;

  std::size_t get_offset(const void* address) const {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(memory_);
  }
  Slab* take_empty_slab();

  std::size_t capacity_;
  std::byte* memory_;
  std::mutex mutex_;
  std::deque<Slab> slabs_;  ///< Those that have been used, by address.
  SlabList empty_slabs_;
  /// The slabs that are neither empty nor full, by `slot_size` / kSizeStep.
  std::array<SlabList, kMaxSize / kSizeStep + 1> open_slabs_;
};

/// From the first call on, each Buffer of this process comes from one PacketPool if it can.
void enable_packet_pool(std::size_t capacity_bytes);

}  // namespace ridgecast
