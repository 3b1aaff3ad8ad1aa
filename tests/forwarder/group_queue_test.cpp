#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class GroupQueueTest : public StageTest {
 protected:
  GroupQueueTest() {
    use_access_radio();
    cache_segment(0);
  }

  GroupDelivery* merge_request(double expected_count, SegmentNumber number = 0,
                               Duration lifetime = 5s) {
    BlockRequest request = create_request(number);
    request.lifetime = lifetime;
    UnicastDelivery* delivery = &add_delivery(unicasts, 1, request);
    GroupDelivery* broadcast = queue.merge_deliveries({&delivery, 1}, expected_count);
    unicasts.erase_delivery(*delivery);
    return broadcast;
  }

  UnicastQueue unicasts{environment, table, face, HUGE_VAL};
  BroadcastMedium medium{scheduler, face};
  GroupQueue queue{environment, table, face, medium};
};

TEST_F(GroupQueueTest, LeavesAFewPhonesToUnicast) { EXPECT_EQ(merge_request(3), nullptr); }

TEST_F(GroupQueueTest, SpreadsRedundantSymbolsAndEndsTheBaseLayerFirst) {
  const TimePoint start = scheduler.now();
  ASSERT_NE(merge_request(50), nullptr);
  run_for(3s);
  for (unsigned layer = 0; layer < kMaxLayerCount; ++layer) {
    EXPECT_NEAR(count_symbols(layer),
                StreamState::kInitialRedundancy * layout->get_packet_count(layer),
                2 * layout->layers[layer].block_count);
  }
  const auto last_base = std::find_if(symbols.rbegin(), symbols.rend(),
                                      [](const SentSymbol& symbol) { return symbol.layer == 0; });
  EXPECT_NEAR(to_seconds(last_base->time - start), 0.6, 0.1);
  EXPECT_NEAR(to_seconds(symbols.back().time - start), 1.2, 0.1);
  EXPECT_TRUE(statuses.back().is_broadcast);
}

TEST_F(GroupQueueTest, DoesNotOverflowTheDtimBuffer) {
  radio.beacon_schedule = {.period = 102400us, .last_beacon = scheduler.now()};
  merge_request(50);
  run_blocked_for(2s);
  EXPECT_EQ(radio.get_broadcast_queue_depth(), ChannelEstimator::kMaxHeldFrameCount);
}

TEST_F(GroupQueueTest, AbsorbsRepairRequestsOnlyWhileItIsSending) {
  merge_request(50);
  BlockRequest repair = create_request(0);
  repair.is_after_broadcast = repair.has_manifest = true;
  repair.missing = {{0, 1}};
  BlockRequest early_repair = repair;
  EXPECT_TRUE(queue.absorb_request(LinkAddress{2}, true, early_repair));
  run_for(3s);
  const double redundancy = streams.find_state(stream->id)->get_redundancy();
  EXPECT_FALSE(queue.absorb_request(LinkAddress{2}, true, repair));
  EXPECT_GT(streams.find_state(stream->id)->get_redundancy(), redundancy);
}

TEST_F(GroupQueueTest, RedundancyGrowsWithTheAudienceAndTheCostOfUnicastRepair) {
  StreamState& state = streams.acquire_state(stream, scheduler.now());
  medium.set_audience_size(state, 6);
  const double small_audience_redundancy = state.get_redundancy();
  EXPECT_LT(small_audience_redundancy, 1.4);
  medium.set_audience_size(state, 200);
  EXPECT_GT(state.get_redundancy(), small_audience_redundancy + 0.3);
  radio.properties.aggregation_frames = 1;
  run_for(1s);
  medium.set_audience_size(state, 6);
  EXPECT_GT(state.get_redundancy(), small_audience_redundancy + 0.1);
}

TEST_F(GroupQueueTest, BacklogIsSentInDeadlineOrder) {
  cache_segment(1);
  merge_request(50, 1, 6s);
  merge_request(50, 0, 4s);
  run_blocked_for(1500ms);
  run_for(1s);
  std::erase_if(symbols, [](const SentSymbol& symbol) { return symbol.layer != 3; });
  ASSERT_GT(symbols.size(), 2 * layout->get_packet_count(3));
  // The first few symbols entered the driver before the backlog began.
  EXPECT_TRUE(std::ranges::is_sorted(std::span(symbols).subspan(20), {},
                                     [](const SentSymbol& symbol) { return symbol.key.segment; }));
}

TEST_F(GroupQueueTest, BacklogCancelsTheTopLayersThatWouldBeLate) {
  use_live_feed();
  radio.properties.broadcast_mbps = 6;
  for (const SegmentNumber number : {1, 2, 3}) cache_segment(number);
  GroupDelivery& first = *merge_request(50, 1, 3s);
  first.is_allocated = true;
  const FlowTable flows{environment, streams, options, std::bind_front(&Face::get_channel, &face)};
  queue.apply_allocation(flows);
  EXPECT_EQ(first.get_ceiling(), 4);
  for (const SegmentNumber number : {2, 3}) merge_request(50, number, 3s)->is_allocated = true;
  queue.apply_allocation(flows);
  merge_request(50, 1, 3s);
  run_for(3s);
  EXPECT_EQ(count_symbols(3), 0);
  EXPECT_GT(count_symbols(1), 3 * layout->get_packet_count(1));
  EXPECT_LT(statuses.back().ceiling, 4);
}

}  // namespace
}  // namespace ridgecast
