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

TEST_F(FlowTableTest, DropsUnpaidLayersInOneStepAndAddsThemAfterADelay) {
  EXPECT_EQ(request_for(2s), 4);
  channel.unicast.service_seconds = 0.025;
  EXPECT_EQ(request_for(options.tuning.drop_delay), 4);
  EXPECT_EQ(request_for(kSegmentDuration + 1s), 1);
  EXPECT_THAT(flows.compute_upstream_bids(stream->id, false), testing::ElementsAre(10, 0, 0, 0));
  channel.unicast.service_seconds = 1e-4;
  EXPECT_EQ(request_for(options.tuning.raise_delay / 2), 1);
  EXPECT_EQ(request_for(2 * options.tuning.raise_delay), 4);
}

TEST_F(FlowTableTest, OnlyTheFirstDropByPausesHasTheShortDelay) {
  const auto drop_by_pauses = [&] {
    channel.pause_ratio = 1;
    channel.unicast.service_seconds = 0.025;
    EXPECT_EQ(request_for(1s), 1);
    channel.pause_ratio = 0;
    channel.unicast.service_seconds = 1e-4;
  };
  EXPECT_EQ(request_for(2s), 4);
  drop_by_pauses();
  EXPECT_EQ(request_for(2 * options.tuning.short_raise_delay), 4);
  drop_by_pauses();
  EXPECT_EQ(request_for(options.tuning.raise_delay - 2s), 1);
}

TEST_F(FlowTableTest, NewLiveBranchBesideOtherViewersStartsWithTheBaseLayer) {
  auto feed = std::make_shared<Stream>(*stream);
  feed->kind = StreamKind::live;
  feed->segment_count.reset();
  const auto request_feed = [&](std::uint64_t pole, unsigned established_layer_count) {
    FlowRequest request{.copy_count = 1, .bids = {10, 10, 10, 10}};
    request.established_layer_count = established_layer_count;
    return flows.admit_request({feed->id, FlowKind::pole, pole}, feed, request).ceiling;
  };
  EXPECT_EQ(request_feed(1, 0), 4);
  EXPECT_EQ(request_feed(2, 0), 1);
  EXPECT_EQ(request_feed(2, 0), 4);
  EXPECT_EQ(request_feed(3, 4), 4);
}

TEST_F(FlowTableTest, BriefSmallExcessChangesNothing) {
  request_for(2s);
  channel.unicast.service_seconds = 1.0 / 282;
  EXPECT_EQ(request_for(1s), 4);
  channel.unicast.service_seconds = 1e-4;
  EXPECT_EQ(request_for(3s), 4);
}

TEST_F(FlowTableTest, UpstreamBidSumsTheLatestBidOfEachPoleUntilItExpires) {
  flows.admit_request(key, stream, {.copy_count = 1, .bids = {9}});
  flows.admit_request({stream->id, FlowKind::pole, 2}, stream, {.copy_count = 1, .bids = {1}});
  run_blocked_for(3s);
  flows.admit_request(key, stream, {.copy_count = 1, .bids = {4}});
  EXPECT_EQ(flows.compute_upstream_bids(stream->id, false)[0], 5);
  run_blocked_for(2s);
  flows.advance_interval();
  EXPECT_EQ(flows.compute_upstream_bids(stream->id, false)[0], 4);
}

TEST_F(FlowTableTest, EachViewerOfAFeedBidsTheSameWhateverItsAudience) {
  const auto add_feed = [&](std::uint64_t id, std::uint64_t viewer_count) {
    auto feed = std::make_shared<Stream>();
    feed->id = StreamId{id};
    feed->kind = StreamKind::live;
    feed->layer_kbps = stream->layer_kbps;
    for (std::uint64_t viewer = 0; viewer < viewer_count; ++viewer)
      flows.admit_request({feed->id, FlowKind::browser, viewer}, feed,
                          {.copy_count = 1, .bids = {1, 1, 1, 1}});
    return feed->id;
  };
  const StreamId popular_feed = add_feed(1, 90);
  const StreamId unpopular_feed = add_feed(2, 10);
  const double popular_bid = flows.compute_upstream_bids(popular_feed, true)[0];
  const double unpopular_bid = flows.compute_upstream_bids(unpopular_feed, true)[0];
  EXPECT_DOUBLE_EQ(popular_bid, 90);
  EXPECT_DOUBLE_EQ(unpopular_bid, 10);
}

TEST_F(FlowTableTest, BrowserBaseRateLeavesOutOtherFlows) {
  flows.admit_request({stream->id, FlowKind::audience}, stream, {.copy_count = 5});
  for (const std::uint64_t viewer : {1, 2})
    flows.admit_request({stream->id, FlowKind::browser, viewer}, stream, {.copy_count = 1});
  EXPECT_EQ(flows.sum_browser_base_rates(), 2 * compute_frame_rate(*stream, 0));
}

TEST_F(FlowTableTest, BrowserThatFillsItsBufferCountsAsOneCopy) {
  for (int segment = 0; segment < 4; ++segment)
    flows.admit_request({stream->id, FlowKind::browser, 1}, stream, {.copy_count = 1});
  flows.advance_interval();
  EXPECT_DOUBLE_EQ(flows.get_allocation().report.base_airtime,
                   compute_frame_rate(*stream, 0) * channel.unicast.frame_seconds);
}

TEST_F(FlowTableTest, BrowserThatRoamsHereKeepsLayersThatWouldNotBeAdded) {
  channel.busy_ratio = 0.5;
  channel.neighbor_total.viewer_count = 1000;
  FlowRequest request{.copy_count = 1, .bids = {1, 1, 1, 1}};
  EXPECT_EQ(flows.admit_request({stream->id, FlowKind::browser, 1}, stream, request).ceiling, 1);
  request.established_layer_count = 3;
  EXPECT_EQ(flows.admit_request({stream->id, FlowKind::browser, 2}, stream, request).ceiling, 3);
  EXPECT_EQ(flows.count_arriving_layers(stream->id), 3);
  run_blocked_for(kSegmentDuration);
  EXPECT_EQ(flows.count_arriving_layers(stream->id), 0);
}

TEST_F(FlowTableTest, FlowEndsWithItsRequests) {
  request_for(2s);
  run_blocked_for(2 * kSegmentDuration);
  flows.advance_interval();
  EXPECT_EQ(flows.find_flow(key), nullptr);
}

TEST_F(FlowTableTest, FirstBroadcastsOfAClipAreNotExtrapolated) {
  Flow flow(stream, FlowKind::audience);
  for (int index = 0; index < 3; ++index) flow.record_broadcast(1.5);
  flow.advance_interval();
  EXPECT_EQ(flow.compute_demand(4, 1.5, scheduler.now()).broadcast_copy_count, 1.5);
}

}  // namespace
}  // namespace ridgecast
