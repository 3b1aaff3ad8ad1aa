#include <gtest/gtest.h>

#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

/// A pole without custody, and a clip of 60 segments that only its publisher has.
class PhoneFetchLimiterTest : public testing::Test {
 protected:
  static constexpr SegmentNumber kSegmentCount = 60;

  PhoneFetchLimiterTest() {
    for (const std::size_t node : {camera, phone, viewer}) mesh.set_link(pole, node);
    mesh.run_for(8s);
    stream = mesh.publish_clip(camera, "/site/clip",
                               {kSegmentCount, make_payloads(0, {500, 500, 500, 500})});
    mesh.run_for(20s);
    mesh.get_node(pole).get_transport().clear_cache();
  }

  /// Returns the time in which `phone` gets all segments, one after another.
  Duration fetch_clip(Purpose purpose) {
    const TimePoint start = mesh.scheduler.now();
    for (SegmentNumber segment = 0; segment < kSegmentCount; ++segment)
      EXPECT_TRUE(
          mesh.fetch_segment(phone, {.stream = stream, .segment = segment, .purpose = purpose}));
    return mesh.scheduler.now() - start;
  }

  void fetch_for_viewer() {
    mesh.get_node(viewer).get_transport().clear_cache();
    viewer_fetch = mesh.get_node(viewer).get_consumer().fetch_segment(
        {.stream = stream, .timeout = 1s},
        [](const Result<Segment>& segment) { EXPECT_TRUE(segment); });
    viewer_timer.start_after(kSegmentDuration);
  }

  TestMesh mesh;
  std::size_t camera = mesh.add_node(NodeRole::publisher);
  std::size_t pole = mesh.add_node(NodeRole::relay, {.custody_bytes = 0});
  std::size_t phone = mesh.add_node(NodeRole::phone);
  std::size_t viewer = mesh.add_node(NodeRole::phone);
  StreamPtr stream;
  OperationHandle viewer_fetch;
  Timer viewer_timer{mesh.scheduler, [this] { fetch_for_viewer(); }};
};

TEST_F(PhoneFetchLimiterTest, DownloadIsNotLimitedWithNoViewerNearby) {
  EXPECT_LT(fetch_clip(Purpose::transfer), 5s);
}

TEST_F(PhoneFetchLimiterTest, OnePhoneCausesFetchesAtThreeTimesRealTimeBesideAViewer) {
  fetch_for_viewer();
  mesh.run_for(5s);
  for (const Purpose purpose : {Purpose::transfer, Purpose::playback}) {
    for (const std::size_t node : {pole, phone}) mesh.get_node(node).get_transport().clear_cache();
    EXPECT_NEAR(to_seconds(fetch_clip(purpose)), (kSegmentCount - 12) / 1.5, 3);
  }
}

}  // namespace
}  // namespace ridgecast::test
