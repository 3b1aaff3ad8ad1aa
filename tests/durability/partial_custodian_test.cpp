#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

using PartialCustodianTest = DiskImageFixture;

TEST_F(PartialCustodianTest, PlaybackMovesToAHolderOfAllLayers) {
  constexpr SegmentNumber kSegmentCount = 15;
  add_node(NodeRole::publisher);
  pole_count = 5;
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    NodeConfig config;
    if (pole <= 2) config.custody_bytes = pole == 1 ? 0 : 400'000;
    add_node(NodeRole::relay, config);
    if (pole > 1) set_link(pole - 1, pole);
  }
  set_link(kPublisher, 2);
  run_for(10s);
  const StreamPtr clip = publish_clip(kPublisher, "/site/goal", {kSegmentCount, make_payloads(0)});
  wait_until_safe();
  stop_node(kPublisher);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) restart_node(pole);
  run_for(5s);
  ASSERT_EQ(count_stored_segments(2, clip->id), 0);
  for (SegmentNumber number = 0; number < kSegmentCount; ++number) {
    const auto segment = fetch_segment(
        1, {.stream = clip, .segment = number, .layer_count = number == 0 ? 1 : kMaxLayerCount});
    ASSERT_TRUE(segment) << number;
    // Segment 1 causes the first search.
    EXPECT_GE(segment->layers.size(), number <= 1 ? 1 : kMaxLayerCount) << number;
    run_for(kSegmentDuration);
    if (number != 1) continue;
    // A gateway that has prefetched segment 1 asks for it again.
    const SegmentTransport& transport = get_node(1).get_transport();
    const TimePoint now = get_node(1).get_environment().now();
    EXPECT_TRUE(transport.has_fuller_holder_since(*clip, now - 2 * kSegmentDuration));
    EXPECT_FALSE(transport.has_fuller_holder_since(*clip, now));
    const auto refetched =
        fetch_segment(1, {.stream = clip, .segment = 1, .layer_count = kMaxLayerCount});
    ASSERT_TRUE(refetched);
    EXPECT_EQ(refetched->layers.size(), kMaxLayerCount);
  }
}

}  // namespace
}  // namespace ridgecast::test
