#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

class CurrentCopiesTest : public DiskImageFixture {
 protected:
  bool wait_for_safety(bool is_safe, Duration timeout) {
    return run_until([&] { return get_newest_status().is_safe_to_leave == is_safe; }, timeout);
  }

  /// Restarts the publisher as if it had evicted `clip` long before.
  void evict_clip(const StreamPtr& clip) {
    run_for(5s);
    DiskImage image = copy_disk(kPublisher);
    erase_segments(image, clip->id, 0, kAnySegment);
    std::erase_if(image, [](const auto& item) { return item.first.starts_with("handover/"); });
    restore_disk(kPublisher, image);
    run_for(30s);
    ASSERT_TRUE(get_newest_status().is_safe_to_leave);
  }
};

/// The parameter tells whether the publisher has evicted the clip.
class CopyLossTest : public CurrentCopiesTest, public testing::WithParamInterface<bool> {
 protected:
  void place_clip() {
    clip = hand_over_clip("/site/goal");
    if (GetParam()) evict_clip(clip);
  }

  StreamPtr clip;
};

INSTANTIATE_TEST_SUITE_P(Eviction, CopyLossTest, testing::Bool());

TEST_P(CopyLossTest, DeadPolesStopCountingWhileAnotherCustodianAnswers) {
  build_site(3);
  place_clip();
  stop_node(2);
  stop_node(3);
  ASSERT_TRUE(wait_for_safety(false, 60s));
  EXPECT_FALSE(wait_for_safety(true, 200s));
  EXPECT_EQ(get_newest_status().min_copy_count, 1);
  EXPECT_EQ(get_newest_status().lost_count, 0);

  set_connected(kPublisher, false);
  restart_node(kPublisher);
  EXPECT_FALSE(wait_for_safety(true, 60s));
  set_connected(kPublisher, true);
  restart_node(2);
  EXPECT_FALSE(wait_for_safety(true, 60s));
  EXPECT_EQ(get_newest_status().min_copy_count, 2);
  restart_node(3);
  EXPECT_TRUE(wait_for_safety(true, 30s));
}

TEST_P(CopyLossTest, StatusFollowsTheCopiesThatCustodiansMake) {
  build_site(4);
  stop_node(4);
  place_clip();
  run_for(40s);
  restart_node(4);
  stop_node(3);
  ASSERT_TRUE(wait_for_safety(false, 60s));
  ASSERT_TRUE(wait_for_safety(true, 90s));
  EXPECT_EQ(count_stored_segments(4, clip->id), kClipSegmentCount);
  run_for(30s);
  const std::uint64_t query_count = get_counter(kPublisher, "custody.count_queries");
  run_for(100s);
  EXPECT_EQ(get_counter(kPublisher, "custody.count_queries"), query_count);

  stop_node(4);
  EXPECT_TRUE(wait_for_safety(false, 60s));
}

TEST_P(CopyLossTest, RollingRestartAndLeavingTheSiteKeepItSafe) {
  build_site(3);
  place_clip();
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    stop_node(pole);
    EXPECT_FALSE(wait_for_safety(false, 15s)) << pole;
    restart_node(pole);
  }
  EXPECT_FALSE(wait_for_safety(false, 12s));
  set_connected(kPublisher, false);
  EXPECT_FALSE(wait_for_safety(false, 200s));
}

TEST_F(CurrentCopiesTest, EvictedClipThatAllPolesHaveLostIsReportedLost) {
  build_site(3);
  evict_clip(hand_over_clip("/site/goal"));
  for (std::size_t pole = 1; pole <= pole_count; ++pole) wipe_node(pole);
  ASSERT_TRUE(wait_for_safety(false, 30s));
  EXPECT_TRUE(run_until([&] { return get_newest_status().lost_count == kClipSegmentCount; }, 90s));
  EXPECT_EQ(get_newest_status().min_copy_count, 0);
  EXPECT_EQ(get_newest_status().fully_acknowledged_count, 0);
}

TEST_F(CurrentCopiesTest, CameraEvictsSegmentsThatHaveCopiesBeforeThoseOfSilentCustodians) {
  // The later poles have room for the later clips, but not for the first.
  constexpr std::uint64_t kSmallCapacityBytes = 2'000'000;
  build_site(4, 0, {0});
  NodeConfig config;
  config.custody_bytes = 4'400'000;
  const std::size_t camera = add_node(NodeRole::publisher, config);
  set_link(camera, 1);
  run_for(10s);
  const StreamPtr first =
      publish_clip(camera, "/site/first", {make_payloads(0, {90, 90, 90, 3'000'000})});
  wait_until_safe(camera);
  for (std::size_t pole = 2; pole <= 4; ++pole) stop_node(pole);
  config.custody_bytes = kSmallCapacityBytes;
  for (unsigned count = 0; count < kCustodyCopyCount; ++count)
    set_link(1, add_node(NodeRole::relay, config));
  run_for(55s);
  for (const std::string_view name : {"/site/second", "/site/third", "/site/fourth"}) {
    write_clip(*start_publication(camera, name, StreamKind::clip));
    ASSERT_TRUE(run_until([&] { return get_newest_status(camera).is_safe_to_leave; }, 200s));
  }
  EXPECT_EQ(count_stored_segments(camera, first->id), 1);
}

TEST_F(CurrentCopiesTest, AuditOfALargeStoreTakesSeconds) {
  constexpr SegmentNumber kSegmentCount = 6000;
  build_site(3, 0);
  const StreamPtr clip =
      publish_clip(kPublisher, "/site/long", {kSegmentCount, make_small_payloads()});
  run_for(600s);
  ASSERT_TRUE(get_newest_status().is_safe_to_leave);
  stop_node(kPublisher);
  run_for(1500s);
  DiskImage image = copy_disk(1);
  erase_segments(image, clip->id, kSegmentCount - 1, kSegmentCount);
  image.erase(
      make_storage_key("custody/1/", clip->id, kSegmentCount - 1, clip->id, kSegmentCount - 1));
  restore_disk(1, image);
  run_for(25s);
  EXPECT_EQ(count_stored_segments(1, clip->id), kSegmentCount);
}

}  // namespace
}  // namespace ridgecast::test
