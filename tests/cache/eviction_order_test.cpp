#include <gtest/gtest.h>

#include "cache/content_store.hpp"
#include "content/sample_site.hpp"

namespace ridgecast {
namespace {

class EvictionOrderTest : public testing::Test {
 protected:
  static constexpr std::size_t kMebibyte = std::size_t{1} << 20;

  StreamPtr create_stream(std::string_view name, StreamKind kind) {
    return sign_stream(
               {.name = parse_name(name),
                .version = 1,
                .kind = kind,
                .layer_kbps = {300, 650, 1400, 3000},
                .segment_count = kind == StreamKind::clip ? std::optional(1000U) : std::nullopt},
               site.publisher)
        .value();
  }

  /// Returns the segment, pinned.
  CachedSegment& receive_segment(ContentStore& store, const Stream& stream, SegmentNumber number,
                                 unsigned layer_count) {
    const Segment segment = package_segment(stream, number, payloads, site.publisher).value();
    CachedSegment& cached = store.insert_manifest(stream, segment.manifest);
    store.pin_segment(cached);
    for (unsigned layer = 0; layer < layer_count; ++layer)
      store.insert_layer(cached, layer, segment.layers[layer]);
    store.evict_to_budget();
    return cached;
  }

  void request_segment(ContentStore& store, const Stream& stream, SegmentNumber number,
                       unsigned layer_count, unsigned request_count) {
    const CachedSegment& cached = receive_segment(store, stream, number, layer_count);
    for (unsigned index = 1; index < request_count; ++index) store.pin_segment(cached);
    for (unsigned index = 0; index < request_count; ++index) store.unpin_segment(cached);
    store.evict_to_budget();
  }

  static unsigned count_layers(const ContentStore& store, SegmentKey key) {
    const CachedSegment* segment = store.find_segment(key);
    return segment != nullptr ? segment->get_complete_layer_count() : 0;
  }

  SampleSite site;
  StreamPtr feed = create_stream("/site/live/main", StreamKind::live);
  StreamPtr replay = create_stream("/site/live/goal", StreamKind::clip);
  StreamPtr other_replay = create_stream("/site/live/save", StreamKind::clip);
  std::vector<Bytes> payloads = site.draw_payloads({75'000, 160'000, 350'000, 750'000});
};

TEST_F(EvictionOrderTest, PopularTopLayersEvictNoBaseLayerThatFits) {
  for (const StreamPtr& stream : {feed, other_replay}) {
    ContentStore store(16 * kMebibyte);
    for (SegmentNumber number = 0; number < 60; ++number)
      request_segment(store, *stream, number, 1, 1);
    for (SegmentNumber number = 0; number < 40; ++number)
      request_segment(store, *replay, number, kMaxLayerCount, 500);
    EXPECT_LE(store.get_byte_count(), 16 * kMebibyte);
    for (SegmentNumber number = 0; number < 60; ++number)
      EXPECT_EQ(count_layers(store, {stream->id, number}), 1) << "segment " << number;
  }
}

TEST_F(EvictionOrderTest, OldBaseLayersLeaveRoomForAPopularReplay) {
  ContentStore store(16 * kMebibyte);
  for (SegmentNumber number = 0; number < 300; ++number)
    request_segment(store, *feed, number, 1, 1);
  request_segment(store, *replay, 0, kMaxLayerCount, 50);
  EXPECT_EQ(count_layers(store, {replay->id, 0}), kMaxLayerCount);
  EXPECT_EQ(count_layers(store, {feed->id, 299}), 1);
}

TEST_F(EvictionOrderTest, OnlySegmentsInTransitExceedASmallBudget) {
  ContentStore store(kMebibyte);
  request_segment(store, *replay, 0, 1, 1);
  for (const SegmentNumber number : {1, 2, 3})
    receive_segment(store, *replay, number, kMaxLayerCount);
  EXPECT_EQ(count_layers(store, {replay->id, 0}), 1);
  for (const SegmentNumber number : {1, 2, 3}) {
    EXPECT_EQ(count_layers(store, {replay->id, number}), kMaxLayerCount);
    store.unpin_segment(*store.find_segment({replay->id, number}));
    store.evict_to_budget();
  }
  EXPECT_LE(store.get_byte_count(), kMebibyte);

  for (SegmentNumber number = 4; number < 20; ++number)
    receive_segment(store, *replay, number, kMaxLayerCount);
  EXPECT_LE(store.get_byte_count(), 6 * kMebibyte);
}

}  // namespace
}  // namespace ridgecast
