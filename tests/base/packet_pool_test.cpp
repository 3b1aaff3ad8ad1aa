#include "base/packet_pool.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>
#include <span>
#include <vector>

namespace ridgecast {
namespace {

constexpr std::size_t kCapacity = 8 * PacketPool::kSlabSize;

std::vector<void*> fill_pool(PacketPool& pool, std::size_t size) {
  std::vector<void*> slots;
  while (void* slot = pool.allocate_slot(size)) slots.push_back(slot);
  return slots;
}

TEST(PacketPool, LeavesOtherSizesAndAddressesToTheHeap) {
  PacketPool pool(kCapacity);
  EXPECT_EQ(pool.allocate_slot(PacketPool::kMinSize - 1), nullptr);
  EXPECT_EQ(pool.allocate_slot(PacketPool::kMaxSize + 1), nullptr);
  EXPECT_TRUE(pool.contains_address(pool.allocate_slot(PacketPool::kMaxSize)));
  EXPECT_FALSE(pool.contains_address(std::vector<char>(1400).data()));
}

TEST(PacketPool, GivesTheSlabsOfOneSizeToAnother) {
  PacketPool pool(kCapacity);
  for (const std::size_t size : {1350, 300, 2048, 1350}) {
    const std::vector<void*> slots = fill_pool(pool, size);
    EXPECT_GE(slots.size() * size, kCapacity) << size;
    for (void* slot : slots) pool.release_slot(slot);
  }
}

TEST(PacketPool, ReusesTheGapsBetweenSlotsInUse) {
  PacketPool pool(kCapacity);
  const std::vector<void*> slots = fill_pool(pool, 1350);
  std::set<void*> released;
  for (std::size_t index = 0; index < slots.size(); index += 3) released.insert(slots[index]);
  for (void* slot : released) pool.release_slot(slot);
  const std::vector<void*> reused = fill_pool(pool, 1350);
  EXPECT_EQ(reused.size(), released.size());
  EXPECT_EQ(std::set(reused.begin(), reused.end()), released);
}

TEST(PacketPool, KeepsTheBytesOfEachSlot) {
  struct Packet {
    std::span<std::uint8_t> bytes;
    std::uint8_t value = 0;
  };
  PacketPool pool(kCapacity);
  std::vector<Packet> packets;
  std::mt19937 random(1);
  for (unsigned step = 0; step < 20'000; ++step) {
    const std::size_t size = 1300 + random() % 100;
    // The pool fills and drains in turn.
    const bool is_allocation = packets.empty() || random() % 4 < (step / 2000 % 2 == 0 ? 3U : 1U);
    if (void* slot = is_allocation ? pool.allocate_slot(size) : nullptr) {
      packets.push_back(
          {{static_cast<std::uint8_t*>(slot), size}, static_cast<std::uint8_t>(step)});
      std::ranges::fill(packets.back().bytes, packets.back().value);
      continue;
    }
    std::swap(packets[random() % packets.size()], packets.back());
    const auto [bytes, value] = packets.back();
    ASSERT_EQ(std::ranges::count(bytes, value), std::ssize(bytes));
    pool.release_slot(bytes.data());
    packets.pop_back();
  }
}

}  // namespace
}  // namespace ridgecast
