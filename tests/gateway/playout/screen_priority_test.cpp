#include <gtest/gtest.h>

#include "forwarder/priority_viewers.hpp"
#include "support/camera.hpp"

namespace ridgecast {
namespace {

TEST(ScreenPriorityTest, AScreenGetsAllLayersOfAFullAccessRadio) {
  test::TestMesh mesh;
  mesh.unicast_mbps = 30;
  const auto nodes = mesh.add_chain(1);
  mesh.run_for(3s);
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(5s);
  SegmentTransport& transport = mesh.get_node(nodes[1]).get_transport();
  const StreamPtr feed = camera.get_stream();
  constexpr std::uint64_t kViewerCount = 40;
  const auto list_ceilings_after = [&](Duration duration) {
    std::vector<unsigned> ceilings(kViewerCount);
    for (; duration > 0s; duration -= kSegmentDuration) {
      for (std::uint64_t index = 0; index < kViewerCount; ++index)
        ceilings[index] = transport.admit_viewer(ViewerId{index}, feed, kMaxLayerCount, 0);
      mesh.run_for(kSegmentDuration);
    }
    return ceilings;
  };
  ASSERT_LT(list_ceilings_after(20s).back(), kMaxLayerCount);
  transport.prioritize_stream(feed->id, ViewerId{kViewerCount - 1});
  const std::vector<unsigned> ceilings = list_ceilings_after(10s);
  EXPECT_EQ(ceilings.back(), kMaxLayerCount);
  EXPECT_EQ(std::ranges::count(ceilings, kMaxLayerCount), 1);
}

TEST(ScreenPriorityTest, APriorityCoversOneStreamAndViewerUntilItExpires) {
  PriorityViewers viewers;
  const TimePoint start{1s};
  viewers.add_viewer(StreamId{1}, ViewerId{1}, start);
  EXPECT_TRUE(viewers.has_priority(StreamId{1}, std::nullopt, start + kPriorityLifetime - 1s));
  EXPECT_FALSE(viewers.has_priority(StreamId{1}, ViewerId{2}, start));
  EXPECT_FALSE(viewers.has_priority(StreamId{2}, ViewerId{1}, start));
  EXPECT_FALSE(viewers.has_priority(StreamId{1}, ViewerId{1}, start + kPriorityLifetime));
}

TEST(ScreenPriorityTest, AStreamWithPriorityOutbidsAnotherOnEachBackboneHop) {
  for (const bool has_priority : {false, true}) {
    test::TestMesh mesh;
    mesh.unicast_mbps = 9;
    const auto nodes = mesh.add_chain(3);
    mesh.run_for(5s);
    std::deque<test::Camera> cameras;
    for (const char* name : {"/site/a", "/site/b", "/site/c", "/site/screen"})
      cameras.emplace_back(mesh, mesh.start_publication(nodes[0], name, StreamKind::live));
    mesh.run_for(5s);
    Node& pole = mesh.get_node(nodes.back());
    std::vector<OperationHandle> fetches;
    for (int round = 0; round < 40; ++round) {
      if (has_priority) pole.get_transport().prioritize_stream(cameras.back().get_stream()->id, {});
      for (const test::Camera& camera : cameras) {
        if (&camera == &cameras.back() && round < 10) continue;
        fetches.push_back(pole.get_consumer().fetch_segment(
            {.stream = camera.get_stream(), .segment = camera.get_segment_count()},
            [](const auto&) {}));
      }
      mesh.run_for(kSegmentDuration);
    }
    const unsigned ceiling = pole.get_transport().get_layer_ceiling(*cameras.back().get_stream());
    EXPECT_EQ(ceiling == kMaxLayerCount, has_priority) << ceiling;
  }
}

}  // namespace
}  // namespace ridgecast
