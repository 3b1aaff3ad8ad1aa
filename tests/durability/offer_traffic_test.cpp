#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

class OfferTrafficTest : public SiteFixture {
 protected:
  /// Publishes a feed's segments for `duration`, and returns the offers that each pole got.
  std::uint64_t count_feed_offers(Publication& feed, Duration duration) {
    const std::uint64_t previous_count = get_counter(kPublisher, "custody.offers");
    for (Duration elapsed = 0s; elapsed < duration; elapsed += kSegmentDuration) {
      EXPECT_TRUE(feed.append_segment(make_payloads(0, layer_sizes)));
      run_for(kSegmentDuration);
    }
    return (get_counter(kPublisher, "custody.offers") - previous_count) / kCustodyCopyCount;
  }

  void publish_clips(unsigned first, unsigned count) {
    for (unsigned index = first; index < first + count; ++index) {
      const auto clip =
          start_publication(kPublisher, "/site/" + std::to_string(index), StreamKind::clip);
      ASSERT_TRUE(clip->append_segment(make_payloads(index, layer_sizes)));
      ASSERT_TRUE(clip->finish_stream(kSegmentDuration));
    }
  }

  std::vector<std::size_t> layer_sizes{1000, 1000, 1000, 1000};
};

TEST_F(OfferTrafficTest, ClipsShareOffersAndReceipts) {
  constexpr unsigned kClipCount = 30;
  build_site(3, 0);
  run_for(5s);
  publish_clips(0, kClipCount);
  run_for(10s);
  EXPECT_THAT(get_node(kPublisher).get_producer()->list_publications(),
              testing::Contains(testing::Field(&PublicationStatus::is_safe_to_leave, true))
                  .Times(kClipCount));
  EXPECT_LE(get_counter(kPublisher, "custody.offers"), 4 * kCustodyCopyCount);
  EXPECT_LE(get_counter(1, "custody.receipts"), kClipCount / 3);
}

TEST_F(OfferTrafficTest, NewBaseLayerOvertakesABacklogOfEnhancementLayers) {
  constexpr unsigned kClipCount = 1000;
  build_site(3, 0);
  run_for(5s);
  layer_sizes = {10, 1200, 10, 10};
  frame_filter = [](std::size_t, std::size_t, Bytes& wire) {
    return wire.size() < 1200 || !has_message(wire, MessageType::block_symbol);
  };
  publish_clips(0, kClipCount);
  run_for(15s);
  for (unsigned index = kClipCount; index < kClipCount + 5; ++index) {
    publish_clips(index, 1);
    // One offer interval of at most 4 s, and a receipt. A turn of the backlog takes a minute.
    run_for(6s);
    EXPECT_EQ(get_newest_status().base_acknowledged_count, 1) << index;
    EXPECT_EQ(get_newest_status().fully_acknowledged_count, 0) << index;
  }
}

TEST_F(OfferTrafficTest, SlowRouteGetsFewOffersButFetchesEachSegmentPromptly) {
  unicast_mbps = 4;
  build_site(3, 0);
  const auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  EXPECT_LE(count_feed_offers(*feed, 60s), 16);
  for (int index = 0; index < 6; ++index) {
    const std::uint64_t previous_bytes = get_node(3).get_custody_used_bytes();
    ASSERT_TRUE(feed->append_segment(make_payloads(0, layer_sizes)));
    run_for(500ms);
    EXPECT_GT(get_node(3).get_custody_used_bytes(), previous_bytes) << index;
    run_for(kSegmentDuration - 500ms);
  }
  ASSERT_TRUE(feed->finish_stream(72s));
  wait_until_safe();
}

TEST_F(OfferTrafficTest, LostReceiptsOnASlowRouteCauseNoFurtherCopy) {
  unicast_mbps = 4;
  build_site(6, 0);
  run_for(5s);
  const auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  count_feed_offers(*feed, 10s);
  frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver != kPublisher || to_string_view(wire).find("RCR2") == std::string_view::npos;
  };
  count_feed_offers(*feed, 18s);
  EXPECT_EQ(list_custodians().size(), kCustodyCopyCount);
}

TEST_F(OfferTrafficTest, OffersBackOffWhileNoTransferProgresses) {
  build_site(3, 0);
  const auto feed = start_publication(kPublisher, "/site/main", StreamKind::live);
  frame_filter = [](std::size_t, std::size_t, Bytes& wire) {
    return !has_message(wire, MessageType::block_symbol);
  };
  EXPECT_GE(count_feed_offers(*feed, 10s), 4);
  EXPECT_LE(count_feed_offers(*feed, 20s), 3);

  frame_filter = nullptr;
  ASSERT_TRUE(feed->finish_stream(30s));
  EXPECT_TRUE(run_until([&] { return get_newest_status().is_safe_to_leave; }, 60s));
}

}  // namespace
}  // namespace ridgecast::test
