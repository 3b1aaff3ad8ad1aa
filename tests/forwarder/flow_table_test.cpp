#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class FlowTableTest : public StageTest {
 protected:
  /// Requests a segment in each segment duration, and returns the last ceiling.
  unsigned request_for(Duration duration) {
    for (; duration > 0s; duration -= SegmentRate::kInterval) {
      if (scheduler.now().time_since_epoch() % kSegmentDuration == 0s)
        flows.admit_request(key, stream, {.copy_count = 1, .bids = {10, 10, 10, 10}});
      run_blocked_for(SegmentRate::kInterval);
      flows.advance_interval();
    }
    return flows.find_flow(key)->get_grant().ceiling;
  }

  ChannelState channel{.unicast = {.frame_seconds = 1e-4, .service_seconds = 1e-4}};
  FlowTable flows{environment, streams, options,
                  [this]() -> const ChannelState& { return channel; }};
  FlowKey key{stream->id, FlowKind::pole, 1};
};

TEST_F(FlowTableTest, DropsLayersQuicklyAndAddsThemAfterADelay) {
  EXPECT_EQ(request_for(2s), 4);
  channel.unicast.service_seconds = 0.025;
  EXPECT_EQ(request_for(3s), 1);
  EXPECT_THAT(flows.compute_upstream_bids(stream->id, false), testing::ElementsAre(10, 0, 0, 0));
  channel.unicast.service_seconds = 1e-4;
  EXPECT_EQ(request_for(options.tuning.raise_delay / 2), 1);
  EXPECT_EQ(request_for(2 * options.tuning.raise_delay), 4);
}

TEST_F(FlowTableTest, BriefSmallExcessChangesNothing) {
  request_for(2s);
  channel.unicast.service_seconds = 1.0 / 282;
  EXPECT_EQ(request_for(1s), 4);
  channel.unicast.service_seconds = 1e-4;
  EXPECT_EQ(request_for(3s), 4);
}

TEST_F(FlowTableTest, FlowEndsWithItsRequests) {
  request_for(2s);
  run_blocked_for(2 * kSegmentDuration);
  flows.advance_interval();
  EXPECT_EQ(flows.find_flow(key), nullptr);
}

}  // namespace
}  // namespace ridgecast
