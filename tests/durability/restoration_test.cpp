#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

/// Three poles hold a clip, and its publisher has left.
class RestorationTest : public SiteFixture {
 protected:
  void SetUp() override {
    build_site(8);
    clip = hand_over_clip("/site/goal");
    stop_node(kPublisher);
    run_for(30s);
    custodians = list_custodians();
    ASSERT_EQ(custodians.size(), kCustodyCopyCount);
    clip_bytes = get_node(custodians[0]).get_custody_used_bytes();
  }

  NodeId get_id(std::size_t pole) { return get_node(pole).get_config().identity->get_id(); }

  std::size_t count_whole_copies() {
    return std::ranges::count_if(list_custodians(), [&](std::size_t pole) {
      return get_node(pole).get_custody_used_bytes() == clip_bytes;
    });
  }

  void expect_retrievable_from_only(std::size_t survivor) {
    for (const std::size_t pole : list_custodians()) {
      pole == survivor ? restart_node(pole) : wipe_node(pole);
    }
    run_for(5s);
    expect_retrievable(pole_count, clip);
  }

  /// Flips one bit in each value whose key has `prefix` and `suffix`.
  void corrupt_values(std::size_t pole, std::string_view prefix, std::string_view suffix = "") {
    std::map<std::string, Storage::Value> values;
    Storage& storage = get_storage(pole);
    storage.scan_prefix(prefix, [&](auto key, const auto& value) {
      if (key.ends_with(suffix)) values.emplace(key, value);
    });
    ASSERT_FALSE(values.empty());
    for (auto& [key, value] : values) {
      value.back() = flip_bit(value.back(), random.draw_index(value.back().size()));
      storage.write_value(key, value);
    }
    storage.sync_writes([](const Result<>&) {});
    run_for(100ms);
    get_node(pole).get_transport().clear_cache();
  }

  StreamPtr clip;
  std::vector<std::size_t> custodians;
  std::uint64_t clip_bytes = 0;
};

TEST_F(RestorationTest, RollingRestartMakesNoFurtherCopy) {
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    stop_node(pole);
    run_for(30s);
    restart_node(pole);
    run_for(10s);
  }
  run_for(200s);
  EXPECT_EQ(list_custodians(), custodians);
}

TEST_F(RestorationTest, OneSearchFindsAllLayersOfASegment) {
  const TimePoint start = scheduler.now();
  expect_retrievable(pole_count, clip, 0, 0, 1);
  EXPECT_LT(scheduler.now() - start, 1s);
  EXPECT_LE(get_counter(pole_count, "routing.search_queries"), 3);
}

TEST_F(RestorationTest, ClipOutlivesAllItsOriginalCustodians) {
  for (std::size_t pole = 1; pole <= custodians.back(); ++pole) {
    stop_node(pole);
    run_for(100s);
    EXPECT_THAT(count_whole_copies(), testing::AnyOf(3, 4)) << "after pole " << pole << " died";
  }
  expect_retrievable_from_only(list_custodians().back());
}

TEST_F(RestorationTest, WipedCopyIsMadeAgain) {
  for (int round = 0; round < 3; ++round) {
    wipe_node(list_custodians().at(round));
    run_for(40s);
    EXPECT_THAT(count_whole_copies(), testing::AnyOf(3, 4));
  }
  expect_retrievable_from_only(list_custodians().front());
}

TEST_F(RestorationTest, LowBatteryAddsACopyElsewhere) {
  get_node(custodians[1]).set_battery_level(0.05);
  run_for(30s);
  EXPECT_EQ(count_whole_copies(), kCustodyCopyCount + 1);
}

TEST_F(RestorationTest, NothingMovesWhenEveryBatteryIsLow) {
  for (std::size_t pole = 1; pole <= pole_count; ++pole) get_node(pole).set_battery_level(0.05);
  run_for(120s);
  EXPECT_EQ(list_custodians(), custodians);
}

TEST_F(RestorationTest, ScrubRepairsBitRotThatNobodyReads) {
  corrupt_values(custodians[0], "segment/");
  run_for(60s);
  EXPECT_GT(get_counter(custodians[0], "drop.segment_corrupt_on_disk"), 0);
  expect_retrievable_from_only(custodians[0]);
}

TEST_F(RestorationTest, CorruptCustodiansDoNotHideAnIntactOne) {
  corrupt_values(custodians[1], "segment/");
  corrupt_values(custodians[2], "segment/");
  expect_retrievable(pole_count, clip);
}

TEST_F(RestorationTest, CorruptTopLayersDoNotHideAnIntactOne) {
  corrupt_values(custodians[1], "segment/", "\x04");
  corrupt_values(custodians[2], "segment/", "\x04");
  expect_retrievable(pole_count, clip);
}

TEST_F(RestorationTest, RequestForOneHolderIsNotEnlargedByARequestForAnother) {
  std::ranges::sort(custodians, {}, [&](std::size_t pole) { return get_id(pole); });
  // The higher identifier wins when requests merge.
  corrupt_values(custodians[1], "segment/", "\x04");
  FetchRequest request{
      .stream = clip, .purpose = Purpose::transfer, .holder = get_id(custodians[0])};
  std::size_t other_layer_count = 0;
  const OperationHandle other = get_node(pole_count)
                                    .get_transport()
                                    .fetch_segment(request, [&](const Result<Segment>& segment) {
                                      other_layer_count = segment.value().layers.size();
                                    });
  request.layer_count = 3;
  request.holder = get_id(custodians[1]);
  const auto segment = fetch_segment(pole_count, request);
  ASSERT_TRUE(segment) << segment.error().message;
  EXPECT_EQ(segment->layers.size(), 3);
  EXPECT_TRUE(run_until([&] { return other_layer_count == kMaxLayerCount; }, 5s));
}

TEST_F(RestorationTest, PoleRecoversFromBitRotInEveryValue) {
  corrupt_values(custodians[0], "");
  restart_node(custodians[0]);
  run_for(60s);
  expect_retrievable_from_only(custodians[0]);
}

}  // namespace
}  // namespace ridgecast::test
