#include "link/erasure_code.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/wire.hpp"
#include "support/test_mesh.hpp"
#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

std::vector<Buffer> make_block(std::mt19937& random, std::size_t packet_count) {
  std::vector<Buffer> packets(packet_count);
  for (Buffer& packet : packets) {
    Bytes wire;
    ByteWriter(wire).write_element(6, test::make_payloads(random(), {random() % 1400})[0]);
    packet = Buffer(wire);
  }
  return packets;
}

TEST(ErasureCodeTest, AnyKDistinctSymbolsGiveTheBlock) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const std::vector<Buffer> packets = make_block(random, 1 + random() % kMaxBlockPackets);
    std::vector<std::uint8_t> indices(seed % 2 == 0 ? kSymbolCount : 2 * packets.size());
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::shuffle(indices, random);

    const std::vector<Buffer> encoded =
        encode_repair_symbols(packets, packets.size(), indices.size() - packets.size());
    std::vector<Buffer> received(packets.size());
    std::vector<RepairSymbol> repair;
    for (const std::uint8_t index : std::span(indices).first(packets.size())) {
      if (index < packets.size()) {
        received[index] = packets[index];
      } else {
        repair.push_back({index, encoded[index - packets.size()]});
      }
    }
    ASSERT_TRUE(recover_packets(received, repair)) << "seed " << seed;
    EXPECT_TRUE(std::ranges::equal(received, packets, {}, &Buffer::get_digest, &Buffer::get_digest))
        << "seed " << seed;
  }
}

TEST(ErasureCodeTest, RejectsTooFewRepeatedOrTruncatedSymbols) {
  std::mt19937 random(get_test_seed());
  std::vector<Buffer> packets = make_block(random, 5);
  const RepairSymbol first{5, encode_repair_symbols(packets, 5, 1).front()};
  const RepairSymbol truncated{6, Buffer(ByteSpan(first.bytes).first(10))};
  packets[1] = packets[3] = {};
  EXPECT_FALSE(recover_packets(packets, std::array{first}));
  EXPECT_FALSE(recover_packets(packets, std::array{first, first}));
  EXPECT_FALSE(recover_packets(packets, std::array{first, truncated}));
  EXPECT_FALSE(recover_packets(packets, std::array{truncated, first}));
}

}  // namespace
}  // namespace ridgecast
