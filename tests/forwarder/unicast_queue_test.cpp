#include "forwarder/segment_rate.hpp"
#include "forwarder/stage_fixture.hpp"
#include "link/airtime.hpp"

namespace ridgecast {
namespace {

class UnicastQueueTest : public StageTest {
 protected:
  UnicastQueueTest() { cache_segment(0); }

  UnicastQueue queue{environment, table, face, HUGE_VAL};
};

TEST_F(UnicastQueueTest, SendsByLayerThenBaseLayersByDeadlineAndOthersByBid) {
  BlockRequest crowd = create_request(0);
  crowd.bids.fill(100);
  BlockRequest pressing = create_request(0);
  pressing.lifetime = 2s;
  add_delivery(queue, 1, crowd);
  add_delivery(queue, 2, pressing);
  run_for(100ms);
  EXPECT_TRUE(std::ranges::is_sorted(symbols, {}, &SentSymbol::layer));
  EXPECT_EQ(count_symbols(3), 2 * layout->get_packet_count(3));
  EXPECT_EQ(symbols.front().destination, LinkAddress{2});
  EXPECT_EQ(symbols[count_symbols(0)].destination, LinkAddress{1});
  EXPECT_EQ(symbols.front().category, AccessCategory::best_effort);
  EXPECT_EQ(symbols.back().category, AccessCategory::background);
  EXPECT_EQ(queue.get_delivery_count(LinkAddress{1}), 0);
}

TEST_F(UnicastQueueTest, WithManyContendersACrowdsBaseLayerPrecedesALoneViewers) {
  face.get_estimator().set_contenders({.max_count = 72});
  BlockRequest crowd = create_request(0, 1);
  crowd.bids.fill(100);
  BlockRequest lone_viewer = create_request(0, 1);
  lone_viewer.lifetime = 2s;
  add_delivery(queue, 1, lone_viewer);
  add_delivery(queue, 2, crowd);
  run_for(100ms);
  EXPECT_EQ(symbols.front().destination, LinkAddress{2});
  EXPECT_EQ(symbols.back().destination, LinkAddress{1});
}

TEST_F(UnicastQueueTest, RepeatedRepairGetsPacketsInPlaceOfRepairSymbols) {
  BlockRequest request = create_request(0, 1);
  request.has_manifest = request.is_listener = true;
  request.missing = {{0, PacketMask{1} << 5}};
  add_delivery(queue, 1, request);
  run_for(10ms);
  request.is_repeated_repair = true;
  add_delivery(queue, 2, request);
  run_for(10ms);
  ASSERT_EQ(symbols.size(), 2);
  EXPECT_GE(symbols[0].symbol, symbols[0].packet_count);
  EXPECT_EQ(symbols[1].symbol, 5);
}

TEST_F(UnicastQueueTest, RisingBidDoesNotReorderTheSegmentsOfOneFlow) {
  cache_segment(1);
  BlockRequest later = create_request(1);
  later.bids.fill(2);
  later.lifetime = 7s;
  add_delivery(queue, 1, create_request(0));
  add_delivery(queue, 1, later);
  run_for(100ms);
  ASSERT_EQ(count_symbols(3), 2 * layout->get_packet_count(3));
  EXPECT_TRUE(std::ranges::is_sorted(symbols, {}, [](const SentSymbol& symbol) {
    return std::pair(symbol.layer, symbol.key.segment);
  }));
}

TEST_F(UnicastQueueTest, PauseHoldsEverythingButBaseLayersForPlayback) {
  face.get_pause().extend_pause(1s, scheduler.now());
  add_delivery(queue, 1, create_request(0, 2));
  add_delivery(queue, 2, {.key = {stream->id, 0}, .transfer_layer_count = 1, .lifetime = 5s});
  run_for(990ms);
  EXPECT_EQ(symbols.size(), layout->get_packet_count(0));
  run_for(100ms);
  EXPECT_EQ(symbols.size(), 2 * layout->get_packet_count(0) + layout->get_packet_count(1));
}

TEST_F(UnicastQueueTest, OnlyAClipsHandoverProceedsDuringConstantPauses) {
  ChannelState channel = face.get_channel();
  channel.neighbor_count = 1;
  channel.pause_ratio = 1;
  FlowTable flows{environment, streams, options, [&]() -> const ChannelState& { return channel; }};
  flows.advance_interval();
  queue.apply_allocation(flows);
  face.get_pause().extend_pause(10s, scheduler.now());
  const auto count_sent_symbols = [&](std::uint64_t receiver) {
    symbols.clear();
    add_delivery(
        queue, receiver,
        {.key = {stream->id, 0}, .transfer_layer_count = 4, .lifetime = 5s, .is_handover = true});
    run_for(1s);
    return count_symbols(3);
  };
  for (const std::uint64_t receiver : {1, 2, 3})
    EXPECT_EQ(count_sent_symbols(receiver), layout->get_packet_count(3));
  StreamDescription feed = SampleSite::describe_clip();
  feed.kind = StreamKind::live;
  feed.segment_count.reset();
  ++feed.version;
  stream = sign_stream(feed, site.publisher).value();
  cache_segment(0);
  count_sent_symbols(1);
  EXPECT_EQ(symbols.size(), 0);
}

TEST_F(UnicastQueueTest, EnhancementLayersWaitForIdleTimeBetweenPoles) {
  link.set_contenders(0, {.max_count = 100});
  for (int tick = 0; tick < 20; ++tick) {
    if (tick == 15) add_delivery(queue, 1, create_request(0, 2));
    radio.statistics.sampled_at = scheduler.now();
    radio.statistics.busy_time = tick * 96ms;
    face.get_channel();
    run_for(100ms);
  }
  EXPECT_EQ(symbols.size(), layout->get_packet_count(0));
  run_for(400ms);
  EXPECT_EQ(count_symbols(1), layout->get_packet_count(1));
}

TEST_F(UnicastQueueTest, UrgentTransferExceedsTheTransferShareOnlyBelowTheTargetLoad) {
  ChannelState channel = face.get_channel();
  channel.neighbor_count = 1;
  channel.pause_ratio = 1;
  FlowTable flows{environment, streams, options, [&]() -> const ChannelState& { return channel; }};
  const auto count_top_layer_symbols = [&](double busy_ratio, bool is_urgent) {
    channel.busy_ratio = busy_ratio;
    flows.advance_interval();
    queue.apply_allocation(flows);
    symbols.clear();
    add_delivery(queue, 1,
                 {.key = {stream->id, 0},
                  .transfer_layer_count = 4,
                  .is_urgent = is_urgent,
                  .lifetime = 5s});
    run_for(1s);
    queue.try_shed_enhancement();
    return count_symbols(3);
  };
  EXPECT_EQ(count_top_layer_symbols(0.42, false), 0);
  EXPECT_EQ(count_top_layer_symbols(0.9, true), 0);
  EXPECT_EQ(count_top_layer_symbols(0.42, true), layout->get_packet_count(3));
}

TEST_F(UnicastQueueTest, ShedsADeliveryThatAwaitsOnlyEnhancementLayers) {
  const Segment segment = create_segment(1);
  store.insert_layer(store.insert_manifest(*stream, segment.manifest), 0, segment.layers[0]);
  add_delivery(queue, 1, create_request(1));
  add_delivery(queue, 2, create_request(2));
  EXPECT_FALSE(queue.try_shed_enhancement());
  run_for(100ms);
  EXPECT_TRUE(queue.try_shed_enhancement());
  EXPECT_EQ(queue.get_delivery_count(LinkAddress{1}), 0);
  EXPECT_FALSE(queue.try_shed_enhancement());
}

TEST_F(UnicastQueueTest, RepeatedRequestDoesNotDuplicateFramesThatAreStillInTheDriver) {
  BlockRequest request = create_request(0, 1);
  request.has_manifest = true;
  request.missing = {{0, 0b111}};
  UnicastDelivery& delivery = add_delivery(queue, 1, request);
  run_blocked_for(500ms);
  EXPECT_EQ(queue.list_base_waits().size(), 1);
  delivery.apply_request(request, scheduler.now());
  run_for(10ms);
  EXPECT_EQ(symbols.size(), 3);
  EXPECT_TRUE(queue.list_base_waits().empty());
}

TEST_F(UnicastQueueTest, LiveBacklogLeavesTheNextTwoHopsTimeBetweenBaseLayers) {
  radio.properties.unicast_mbps = 6;
  const Duration burst_time =
      compute_base_burst_time(*stream, compute_unicast_seconds(radio.properties));
  ASSERT_GT(burst_time, 100ms);
  cache_segment(1);
  for (const SegmentNumber number : {0, 1}) {
    store.find_segment({stream->id, number})->published_at =
        scheduler.now() - (2 - number) * kSegmentDuration;
    add_delivery(queue, 1, create_request(number, 1));
  }
  run_for(2 * burst_time - 10ms);
  EXPECT_EQ(symbols.size(), layout->get_packet_count(0));
  run_for(50ms);
  EXPECT_EQ(symbols.size(), 2 * layout->get_packet_count(0));
}

TEST_F(UnicastQueueTest, PhoneOverItsQuotaIsServedLastAndCausesNoPause) {
  use_access_radio();
  queue.charge_quota(add_delivery(queue, 1, create_request(0, 1)), 100);
  EXPECT_TRUE(queue.list_base_waits().empty());
  add_delivery(queue, 2, create_request(0, 3));
  run_for(100ms);
  EXPECT_TRUE(std::ranges::is_sorted(symbols, std::greater(), &SentSymbol::destination));
  EXPECT_EQ(count_symbols(0), 2 * layout->get_packet_count(0));
}

TEST_F(UnicastQueueTest, BaseLayerForASilentPoleStaysOutOfTheQueueOfTheOthers) {
  radio.statistics.sampled_at = scheduler.now();
  radio.statistics.stations = {{.address = LinkAddress{1}}, {.address = LinkAddress{2}}};
  face.get_channel();
  run_for(2s);
  face.record_reception(LinkAddress{2}, {});
  add_delivery(queue, 1, create_request(0, 1));
  add_delivery(queue, 2, create_request(0, 1));
  run_for(100ms);
  ASSERT_EQ(symbols.size(), 2 * layout->get_packet_count(0));
  for (const SentSymbol& symbol : symbols) {
    EXPECT_EQ(symbol.category, symbol.destination == LinkAddress{1} ? AccessCategory::video
                                                                    : AccessCategory::best_effort);
  }
}

}  // namespace
}  // namespace ridgecast
