#include "cache/content_store.hpp"

#include <gtest/gtest.h>

#include "content/sample_site.hpp"
#include "ndn/data.hpp"

namespace ridgecast {
namespace {

using Verdict = ContentStore::Verdict;

class ContentStoreTest : public testing::Test {
 protected:
  static constexpr std::size_t kBudget = std::size_t{8} << 20;

  Segment make_segment(SegmentNumber number) {
    return package_segment(*stream, number, payloads, site.publisher).value();
  }

  CachedSegment& insert_segment(SegmentNumber number) {
    const Segment segment = make_segment(number);
    CachedSegment& cached = store.insert_manifest(*stream, segment.manifest);
    for (unsigned layer = 0; layer < kMaxLayerCount; ++layer)
      store.insert_layer(cached, layer, segment.layers[layer]);
    return cached;
  }

  SampleSite site;
  StreamPtr stream = sign_stream({.name = parse_name("/site/live/main"),
                                  .version = 1,
                                  .layer_kbps = {300, 650, 1400, 3000},
                                  .segment_count = 1000},
                                 site.publisher)
                         .value();
  std::vector<Bytes> payloads = site.draw_payloads({37'000, 80'000, 175'000, 375'000});
  ContentStore store{kBudget};
};

TEST_F(ContentStoreTest, StoresAPacketOnlyAtItsOwnPositionAndUnaltered) {
  const Segment segment = make_segment(0);
  const LayerPackets& packets = segment.layers[0];
  CachedSegment& cached = store.insert_manifest(*stream, segment.manifest);
  EXPECT_EQ(store.insert_packet(cached, 0, 1, packets[1]), Verdict::needs_index);
  EXPECT_EQ(store.insert_packet(cached, 0, 0, make_segment(1).layers[0][0]), Verdict::corrupt);
  EXPECT_EQ(store.insert_packet(cached, 0, 0, packets[0]), Verdict::stored);
  EXPECT_EQ(store.insert_packet(cached, 0, 1, packets[2]), Verdict::corrupt);
  EXPECT_EQ(store.insert_packet(cached, 0, 1, flip_bit(packets[1], 500)), Verdict::corrupt);
  EXPECT_EQ(store.insert_packet(cached, 0, 1, packets[1]), Verdict::stored);
  EXPECT_EQ(store.insert_packet(cached, 0, 1, packets[1]), Verdict::duplicate);
  EXPECT_EQ(cached.get_held_mask(0), 0b11);
}

TEST_F(ContentStoreTest, LayerAboveAMissingOneIsNotDelivered) {
  const Segment segment = make_segment(0);
  CachedSegment& cached = store.insert_manifest(*stream, segment.manifest);
  store.insert_layer(cached, 1, segment.layers[1]);
  EXPECT_TRUE(cached.to_segment(kMaxLayerCount).layers.empty());
  store.insert_layer(cached, 0, segment.layers[0]);
  EXPECT_EQ(cached.to_segment(kMaxLayerCount).layers.size(), 2);
}

TEST_F(ContentStoreTest, ReadsSinglePacketsOfCompleteLayersOnly) {
  const Segment segment = make_segment(0);
  const SegmentKey key = segment.manifest->key;
  const auto read_name = [&](PacketKind kind, std::uint8_t layer, std::uint32_t number) {
    const auto data = ndn::decode_data(store.read_packet({key, kind, layer, number}));
    return data ? parse_packet_name(data->name) : std::nullopt;
  };
  EXPECT_EQ(read_name(PacketKind::manifest, 0, 0), std::nullopt);
  CachedSegment& cached = store.insert_manifest(*stream, segment.manifest);
  store.insert_layer(cached, 3, segment.layers[3]);
  EXPECT_EQ(read_name(PacketKind::manifest, 0, 0), PacketName{key});
  EXPECT_EQ(read_name(PacketKind::chunk, 3, 200), std::nullopt);
  insert_segment(0);
  EXPECT_EQ(read_name(PacketKind::chunk, 3, 200), (PacketName{key, PacketKind::chunk, 3, 200}));
  EXPECT_EQ(read_name(PacketKind::index, 3, 2), (PacketName{key, PacketKind::index, 3, 2}));
  EXPECT_EQ(read_name(PacketKind::chunk, 0, 200), std::nullopt);
}

TEST_F(ContentStoreTest, TopLayersDoNotEvictBaseLayers) {
  for (SegmentNumber number = 0; number < 100; ++number) {
    insert_segment(number);
    store.evict_to_budget();
    EXPECT_LE(store.get_byte_count(), kBudget);
  }
  for (SegmentNumber number = 0; number < 100; ++number) {
    const CachedSegment* cached = store.find_segment({stream->id, number});
    ASSERT_NE(cached, nullptr) << "segment " << number;
    EXPECT_GE(cached->get_complete_layer_count(), 1);
  }
}

TEST_F(ContentStoreTest, PinnedSegmentsKeepTheirManifestsButNotMoreThanTheBudget) {
  for (SegmentNumber number = 0; number < 300; ++number) {
    store.pin_segment(insert_segment(number));
    store.evict_to_budget();
    EXPECT_LE(store.get_byte_count(), kBudget);
  }
  for (SegmentNumber number = 0; number < 300; ++number)
    store.unpin_segment(*store.find_segment({stream->id, number}));
  store.erase_stream(stream->id);
  EXPECT_EQ(store.get_byte_count(), 0);
}

}  // namespace
}  // namespace ridgecast
