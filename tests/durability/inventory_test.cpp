#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

using Runs = std::vector<Inventory::Run>;

class InventoryTest : public SiteFixture {
 protected:
  static constexpr SegmentNumber kFeedSegmentCount = 12;

  /// Poles 1 to 3 fill with the first four segments, and poles 4 to 6 take the rest.
  void publish_spread_feed() {
    build_site(6, 0.1, std::vector<std::uint64_t>(3, 550'000));
    const auto publication = start_publication(kPublisher, "/site/live", StreamKind::live);
    for (SegmentNumber segment = 0; segment < kFeedSegmentCount; ++segment) {
      ASSERT_TRUE(publication->append_segment(make_payloads(segment)));
      run_for(kSegmentDuration);
    }
    ASSERT_TRUE(run_until(
        [&] { return get_newest_status().fully_acknowledged_count == kFeedSegmentCount; }));
    feed = get_newest_status().stream;
  }

  Inventory take_inventory(std::size_t index) {
    return await_result<Inventory>([&](auto on_done) {
             return get_node(index).get_inventory_service().take_inventory(*feed, on_done);
           })
        .value();
  }

  StreamPtr feed;
};

TEST_F(InventoryTest, EveryPoleAndPhoneFindsTheEndWithoutTheCamera) {
  publish_spread_feed();
  EXPECT_TRUE(take_inventory(6).has_origin);
  stop_node(kPublisher);
  for (std::size_t index = 1, phone = add_phone(1, 0.2); index <= phone; ++index) {
    const Inventory inventory = take_inventory(index);
    EXPECT_EQ(inventory.runs, (Runs{{0, kFeedSegmentCount, kMaxLayerCount}})) << index;
    EXPECT_EQ(inventory.unreachable_pole_count, 0);
    EXPECT_FALSE(inventory.has_origin);
  }
}

TEST_F(InventoryTest, CameraWithAFullDiskReportsItsTrueLengthOnlyUntilItRestarts) {
  build_site(3);
  set_connected(kPublisher, false);
  auto publication = start_publication(kPublisher, "/site/live", StreamKind::live);
  run_for(10s);
  for (SegmentNumber segment = 0; segment < 5; ++segment) {
    get_storage(kPublisher).set_failing(segment >= 3);
    ASSERT_TRUE(publication->append_segment(make_payloads(segment)));
    run_for(kSegmentDuration);
  }
  feed = publication->get_status().stream;
  Inventory inventory = take_inventory(kPublisher);
  EXPECT_EQ(inventory.runs, (Runs{{0, 3, kMaxLayerCount}, {3, 2, 0}}));
  EXPECT_TRUE(inventory.has_origin);

  publication.reset();
  restart_node(kPublisher);
  inventory = take_inventory(kPublisher);
  EXPECT_EQ(inventory.get_segment_count(), 3);
  EXPECT_FALSE(inventory.has_origin || inventory.is_complete());
}

TEST_F(InventoryTest, UnreachablePolesAreCountedAfterARestartAndOnAnEmptyPole) {
  publish_spread_feed();
  for (std::size_t index = 0; index <= pole_count; ++index) stop_node(index);
  wipe_node(1);
  restart_node(2);
  restart_node(3);
  run_for(10s);
  const Inventory inventory = take_inventory(add_phone(1));
  EXPECT_LT(inventory.get_segment_count(), kFeedSegmentCount);
  EXPECT_EQ(inventory.unreachable_pole_count, 3);
  EXPECT_FALSE(inventory.is_complete());

  restart_node(4);
  run_for(10s);
  EXPECT_EQ(take_inventory(1).get_segment_count(), kFeedSegmentCount);
  // Poles 5 and 6 may have shared a segment with the lost disk of pole 1.
  EXPECT_EQ(take_inventory(2).new_disk_pole_count, 1);
  EXPECT_FALSE(take_inventory(1).is_complete());

  restart_node(5);
  run_for(10s);
  EXPECT_TRUE(take_inventory(1).is_complete());
  EXPECT_FALSE(take_inventory(1).is_end_certain());
}

TEST_F(InventoryTest, FragmentedStoresAreMergedAcrossPages) {
  build_site(3);
  const Identity camera = create_publisher();
  feed = sign_stream({.name = ndn::Name::parse_uri("/site/live").value(),
                      .version = 1,
                      .kind = StreamKind::live,
                      .layer_kbps = {1, 1, 1, 1}},
                     camera)
             .value();
  ASSERT_TRUE(get_directory(3).publish_record(feed->packet, camera.certificate->packet));
  std::vector<unsigned> expected_counts(600);
  std::map<std::size_t, std::vector<Segment>> segments_by_pole;
  for (SegmentNumber number = 0; number < expected_counts.size(); ++number) {
    const Segment whole =
        package_segment(*feed, number, make_payloads(0, {9, 9, 9, 9}), camera, kDefaultPacketSize)
            .value();
    for (std::size_t pole = 1; pole <= 2; ++pole) {
      Segment segment = whole;
      segment.layers.resize(random.draw_index(kMaxLayerCount + 1));
      expected_counts[number] = std::max<unsigned>(expected_counts[number], segment.layers.size());
      segments_by_pole[pole].push_back(segment);
    }
  }
  for (const auto& [pole, segments] : segments_by_pole) {
    stop_node(pole);
    NodeObserver observer;
    Environment environment{scheduler, random, get_storage(pole), observer};
    SegmentStore store(environment, 1 << 30);
    for (const Segment& segment : segments) ASSERT_TRUE(store.store_segment(segment, [](auto) {}));
    run_for(30s);
    restart_node(pole);
  }
  run_for(10s);
  for (const std::size_t index : {pole_count, add_phone(pole_count)}) {
    const Inventory inventory = take_inventory(index);
    for (SegmentNumber number = 0; number < expected_counts.size(); ++number) {
      ASSERT_EQ(inventory.get_layer_count(number), expected_counts[number]) << number;
    }
  }
}

}  // namespace
}  // namespace ridgecast::test
