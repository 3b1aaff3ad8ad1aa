#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class MissedLayerTest : public StageTest {
 protected:
  /// Requests a segment after one with `received_layer_count` layers, and returns its ceiling.
  unsigned request_segment(unsigned received_layer_count, const LayerValues& bids = {1, 1, 1, 1}) {
    const FlowRequest request{
        .copy_count = 1, .bids = bids, .established_layer_count = received_layer_count};
    const unsigned ceiling = flows.admit_request(key, stream, request).ceiling;
    for (Duration time{}; time < kSegmentDuration; time += SegmentRate::kInterval) {
      run_blocked_for(SegmentRate::kInterval);
      flows.advance_interval();
    }
    return ceiling;
  }

  void settle_flow() {
    for (int index = 0; index < 5; ++index) ASSERT_EQ(request_segment(4), 4);
  }

  ChannelState channel{.unicast = {.frame_seconds = 1e-4, .service_seconds = 1e-4}};
  FlowTable flows{environment, streams, options,
                  [this]() -> const ChannelState& { return channel; }};
  FlowKey key{stream->id, FlowKind::browser, 1};
};

TEST_F(MissedLayerTest, IsNeitherGrantedNorBidForDuring30SecondsAndThenReturns) {
  settle_flow();
  request_segment(2);
  request_segment(4);
  for (Duration time{}; time < 30s; time += kSegmentDuration) EXPECT_EQ(request_segment(2), 2);
  for (Duration time{}; time < 16s; time += kSegmentDuration) request_segment(2);
  EXPECT_EQ(request_segment(2), 4);
  for (const unsigned layer_count : {4, 2, 4, 2}) request_segment(layer_count);
  EXPECT_THAT(flows.compute_upstream_bids(stream->id, false),
              testing::ElementsAre(1, testing::Gt(0), 0, 0));
}

TEST_F(MissedLayerTest, OneLateSegmentChangesNoCeiling) {
  settle_flow();
  EXPECT_EQ(request_segment(2), 4);
}

TEST_F(MissedLayerTest, RareLateSegmentsChangeNoCeiling) {
  for (int index = 0; index < 3; ++index) {
    for (int repeat = 0; repeat < 4; ++repeat) settle_flow();
    EXPECT_EQ(request_segment(2), 4);
  }
}

TEST_F(MissedLayerTest, OneJamThatSpansTwoSegmentsIsOneMiss) {
  settle_flow();
  for (const unsigned layer_count : {3, 1, 4}) EXPECT_EQ(request_segment(layer_count), 4);
}

TEST_F(MissedLayerTest, FirstSegmentsAreNoMiss) {
  for (const unsigned layer_count : {0, 3, 1}) EXPECT_EQ(request_segment(layer_count), 4);
}

TEST_F(MissedLayerTest, SeekIsNoMiss) {
  settle_flow();
  for (const unsigned layer_count : {0, 1, 1, 4}) EXPECT_EQ(request_segment(layer_count), 4);
}

TEST_F(MissedLayerTest, ViewersOwnLimitIsNoMiss) {
  settle_flow();
  request_segment(2, {1, 1, 0, 0});
  EXPECT_EQ(request_segment(2), 4);
}

}  // namespace
}  // namespace ridgecast
