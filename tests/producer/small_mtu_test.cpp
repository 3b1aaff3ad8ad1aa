#include <gtest/gtest.h>

#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

TEST(SmallMtuTest, CarriesAFullSegmentWithALongName) {
  TestMesh mesh;
  mesh.mtu = 548;
  const std::vector<std::size_t> chain = mesh.add_chain(2);
  mesh.run_for(5s);
  const std::vector<Bytes> payloads = make_payloads(1, {75'000, 112'000, 187'000, 375'000});
  const StreamPtr stream =
      mesh.publish_clip(chain.front(), "/site/" + std::string(225, 'n'), {payloads});
  const Result<Segment> segment =
      mesh.fetch_segment(chain.back(), {.stream = stream, .purpose = Purpose::transfer});
  ASSERT_TRUE(segment) << segment.error().message;
  ASSERT_EQ(segment->layers.size(), payloads.size());
  for (unsigned layer = 0; layer < payloads.size(); ++layer)
    EXPECT_EQ(assemble_layer(*segment, layer), payloads[layer]);
}

}  // namespace
}  // namespace ridgecast::test
