#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class BroadcastQueueTest : public StageTest {
 protected:
  BroadcastQueueTest() {
    use_access_radio();
    cache_segment(0);
  }

  BroadcastDelivery* merge_request(double expected_count) {
    UnicastDelivery* delivery = &add_delivery(unicasts, 1, create_request(0));
    BroadcastDelivery* broadcast = queue.merge_deliveries({&delivery, 1}, expected_count);
    unicasts.erase_delivery(*delivery);
    return broadcast;
  }

  UnicastQueue unicasts{environment, table, face, HUGE_VAL};
  BroadcastQueue queue{environment, table, face};
};

TEST_F(BroadcastQueueTest, LeavesAFewPhonesToUnicast) { EXPECT_EQ(merge_request(3), nullptr); }

TEST_F(BroadcastQueueTest, SpreadsRedundantSymbolsAndEndsTheBaseLayerFirst) {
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

TEST_F(BroadcastQueueTest, DoesNotOverflowTheDtimBuffer) {
  radio.beacon_schedule = {.period = 102400us, .last_beacon = scheduler.now()};
  merge_request(50);
  run_blocked_for(2s);
  EXPECT_EQ(radio.get_broadcast_queue_depth(), ChannelEstimator::kMaxHeldFrameCount);
}

TEST_F(BroadcastQueueTest, AbsorbsRepairRequestsOnlyWhileItIsSending) {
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

}  // namespace
}  // namespace ridgecast
