#include <gtest/gtest.h>

#include "support/camera.hpp"

namespace ridgecast::test {
namespace {

/// Plays one upcoming live segment at the end of a chain, and returns how many of the later ones
/// that pole has 30 s afterwards.
unsigned count_prefetched_segments(double unicast_mbps, Purpose purpose) {
  TestMesh mesh;
  mesh.unicast_mbps = unicast_mbps;
  const std::vector<std::size_t> chain = mesh.add_chain(5);
  mesh.run_for(5s);
  const Camera camera(mesh, chain[0]);
  mesh.run_for(5s);
  const StreamPtr stream = mesh.resolve_name(chain.back(), "/site/video").value();
  constexpr SegmentNumber kPlayedSegment = 2;
  EXPECT_TRUE(mesh.fetch_segment(
      chain.back(),
      {.stream = stream, .segment = kPlayedSegment, .layer_count = 1, .purpose = purpose}));
  mesh.run_for(30s);
  const SegmentTransport& transport = mesh.get_node(chain.back()).get_transport();
  unsigned segment_count = 0;
  for (SegmentNumber number = kPlayedSegment + 1; number < 20; ++number)
    segment_count += transport.get_cached_layer_count({stream->id, number}) > 0 ? 1 : 0;
  return segment_count;
}

TEST(LivePrefetcherTest, SlowLinkCarriesExactlyOneSegmentBeyondItsLastViewer) {
  EXPECT_EQ(count_prefetched_segments(2, Purpose::playback), 1);
}

TEST(LivePrefetcherTest, FastLinksAndTransfersPrefetchNothing) {
  EXPECT_EQ(count_prefetched_segments(150, Purpose::playback), 0);
  EXPECT_EQ(count_prefetched_segments(2, Purpose::transfer), 0);
}

}  // namespace
}  // namespace ridgecast::test
