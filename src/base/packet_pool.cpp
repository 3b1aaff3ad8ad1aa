#include "base/packet_pool.hpp"

#include <sys/mman.h>

namespace ridgecast {

PacketPool::PacketPool(std::size_t capacity_bytes)
    : capacity_((capacity_bytes / kSlabSize + 1) * kSlabSize),
      memory_(static_cast<std::byte*>(mmap(nullptr, capacity_, PROT_READ | PROT_WRITE,
                                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  // Without the addresses, every packet comes from the heap.
  if (memory_ == MAP_FAILED) capacity_ = 0;
}

PacketPool::~PacketPool() { munmap(memory_, capacity_); }

PacketPool::Slab* PacketPool::take_empty_slab() {
  if (!empty_slabs_.empty()) {
    Slab* slab = &empty_slabs_.front();
    empty_slabs_.pop_front();
    return slab;
  }
  const std::size_t offset = slabs_.size() * kSlabSize;
  if (offset == capacity_) return nullptr;
  slabs_.emplace_back().memory = memory_ + offset;
  return &slabs_.back();
}

void* PacketPool::allocate_slot(std::size_t size) {
  if (size < kMinSize || size > kMaxSize) return nullptr;
  const std::size_t step_count = (size + kSizeStep - 1) / kSizeStep;
  const std::lock_guard lock(mutex_);
  SlabList& open_slabs = open_slabs_[step_count];
  if (open_slabs.empty()) {
    Slab* slab = take_empty_slab();
    if (slab == nullptr) return nullptr;
    slab->slot_size = step_count * kSizeStep;
    slab->first_released = nullptr;
    open_slabs.push_front(*slab);
  }
  Slab& slab = open_slabs.front();
  void* slot = slab.first_released;
  if (slot != nullptr) {
    slab.first_released = *static_cast<void**>(slot);
  } else {
    slot = slab.memory + slab.used_count * slab.slot_size;
  }
  ++slab.used_count;
  if (slab.is_full()) open_slabs.pop_front();
  return slot;
}

void PacketPool::release_slot(void* address) {
  const std::lock_guard lock(mutex_);
  Slab& slab = slabs_[get_offset(address) / kSlabSize];
  SlabList& open_slabs = open_slabs_[slab.slot_size / kSizeStep];
  // The nearly full slabs fill first, so that the others can empty.
  if (slab.is_full()) open_slabs.push_front(slab);
  *static_cast<void**>(address) = slab.first_released;
  slab.first_released = address;
  if (--slab.used_count > 0) return;
  open_slabs.erase(open_slabs.iterator_to(slab));
  empty_slabs_.push_front(slab);
}

}  // namespace ridgecast
