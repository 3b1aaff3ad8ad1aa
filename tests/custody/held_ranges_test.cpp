#include <gmock/gmock.h>

#include "custody/advertiser.hpp"

namespace ridgecast::custody {
namespace {

HeldRange make_range(std::uint64_t origin, std::uint64_t version_seconds, SegmentNumber first,
                     SegmentNumber last) {
  const std::uint64_t version = version_seconds << 20;
  return {{NodeId{origin}, version, first}, {NodeId{origin}, version, last}};
}

TEST(HeldRangesTest, MergeJoinsTheSmallestGapsOfOneOrigin) {
  const std::vector ranges{make_range(1, 5, 900, 999), make_range(2, 5, 0, 9),
                           make_range(1, 5, 0, 9), make_range(1, 5, 20, 29)};
  EXPECT_EQ(merge_ranges(ranges, 4).size(), 4);
  EXPECT_THAT(merge_ranges(ranges, 3),
              testing::ElementsAre(make_range(1, 5, 0, 29), make_range(1, 5, 900, 999),
                                   make_range(2, 5, 0, 9)));
  EXPECT_THAT(merge_ranges(ranges, 1), testing::ElementsAre(make_range(1, 5, 0, 999)));
}

TEST(HeldRangesTest, ConsecutiveClipsShareOneRange) {
  std::vector<HeldRange> ranges;
  ranges.reserve(1000);
  for (std::uint64_t index = 0; index < 1000; ++index)
    ranges.push_back(make_range(1, 30 * index, 0, 9));
  EXPECT_THAT(merge_ranges(ranges, HolderMap::kMaxRangeCount),
              testing::ElementsAre(HeldRange{ranges.front().first, ranges.back().last}));
}

TEST(HeldRangesTest, DistantOffersFitDatagramsAndKeepEveryRange) {
  SegmentSets sets;
  for (SegmentNumber index = 0; index < 200; ++index)
    sets[StreamId{index % 3}] += SegmentInterval(10 * index, 10 * index + 5);
  SegmentSets decoded_sets;
  for (const SegmentSets& part : split_segment_sets(sets, 4)) {
    const Bytes body = encode_distant_offer({true, {kMaxNamedCustodianCount, NodeId{1}}, part});
    EXPECT_LE(body.size(), 1200);
    EXPECT_FALSE(decode_distant_offer(ByteSpan(body).first(body.size() - 1)));
    EXPECT_FALSE(decode_distant_reply(body));
    const DistantOffer offer = decode_distant_offer(body).value();
    for (const auto& [stream, segments] : offer.segments) decoded_sets[stream] += segments;
  }
  EXPECT_TRUE(decoded_sets == sets);
  EXPECT_EQ(split_segment_sets(sets, 2).size(), 2);
}

}  // namespace
}  // namespace ridgecast::custody
