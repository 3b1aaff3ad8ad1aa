#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

class LostCopiesTest : public DiskImageFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  void stop_all_but(std::size_t survivor) {
    for (std::size_t index = 0; index <= pole_count; ++index) {
      if (index != survivor) stop_node(index);
    }
    run_for(10s);
  }

  bool confirm_publication(const Stream& stream, const Certificate& publisher) {
    return get_node(kPublisher).get_producer()->confirm_publication(stream.id, publisher);
  }
};

/// The parameter is the pole that loses copies. The custodians' roles depend on their identifiers.
INSTANTIATE_TEST_SUITE_P(Poles, LostCopiesTest, testing::Values(1, 2, 3));

TEST_P(LostCopiesTest, PoleWithAnOldDiskImageReportsAndRegainsItsCopies) {
  constexpr SegmentNumber kSegmentCount = 300;
  const std::size_t pole = GetParam();
  build_site(3);
  hand_over_clip("/site/first");
  const DiskImage image = copy_disk(pole);
  publish_clip(kPublisher, "/site/long", {kSegmentCount, make_payloads(0, {90, 90, 90, 90})});
  ASSERT_TRUE(run_until([&] { return get_newest_status().is_safe_to_leave; }, 120s));
  const StreamPtr clip = hand_over_clip("/site/second", 50);
  stop_node(kPublisher);
  run_for(120s);
  const std::uint64_t expected_bytes = get_node(pole).get_custody_used_bytes();

  restore_disk(pole, image);
  for (std::size_t index = 1; index <= pole_count; ++index) restart_node(index);
  run_for(90s);
  EXPECT_EQ(get_node(pole).get_custody_used_bytes(), expected_bytes);
  for (std::size_t index = 1; index <= pole_count; ++index) {
    EXPECT_EQ(get_counter(index, kLostSegmentCounter),
              index == pole ? kSegmentCount + kClipSegmentCount : 0);
  }
  stop_all_but(pole);
  expect_retrievable(pole, clip, 50);
}

TEST_P(LostCopiesTest, LostCopyMovesToAnotherPoleIfTheDiskFails) {
  build_site(4);
  stop_node(4);
  const DiskImage image = copy_disk(GetParam());
  const StreamPtr clip = hand_over_clip("/site/goal");
  stop_node(kPublisher);
  restart_node(4);
  run_for(40s);
  restore_disk(GetParam(), image);
  get_storage(GetParam()).set_failing(true);
  run_for(90s);
  stop_all_but(4);
  expect_retrievable(4, clip);
}

TEST_P(LostCopiesTest, LostIndexEntriesAreRebuiltFromTheSegments) {
  build_site(3);
  const StreamPtr clip = hand_over_clip("/site/goal");
  stop_all_but(GetParam());
  restart_without_keys(GetParam(), "segment-index/");
  run_for(10s);
  expect_retrievable(GetParam(), clip);
  EXPECT_EQ(get_counter(GetParam(), kLostSegmentCounter), 0);
}

TEST_P(LostCopiesTest, LostPartsAreFoundAtTheStartWithoutTheScrub) {
  build_site(3);
  const StreamPtr clip = hand_over_clip("/site/goal");
  stop_node(kPublisher);
  restart_without_keys(GetParam(), "segment/");
  run_for(3s);
  EXPECT_EQ(get_counter(GetParam(), kLostSegmentCounter), kClipSegmentCount);
  run_for(20s);
  stop_all_but(GetParam());
  expect_retrievable(GetParam(), clip);
}

using PresentReceiptsTest = LostCopiesTest;

TEST_F(PresentReceiptsTest, PublisherHandsOverAgainAfterEveryCustodianIsWiped) {
  build_site(3);
  const StreamPtr clip = hand_over_clip("/site/goal");
  run_for(5s);
  restart_node(kPublisher);
  wipe_node(1);
  wipe_node(2);
  stop_node(3);
  run_for(40s);
  EXPECT_FALSE(get_newest_status().is_safe_to_leave);
  wipe_node(3);
  EXPECT_TRUE(run_until([&] { return get_newest_status().is_safe_to_leave; }, 60s));
  stop_all_but(3);
  expect_retrievable(3, clip);
}

TEST_F(PresentReceiptsTest, ReceiptOfAPoleThatHasSinceDiedCompletesNoHandover) {
  build_site(3, 0);
  stop_node(3);
  write_clip(*start_publication(kPublisher, "/site/goal", StreamKind::clip));
  run_for(20s);
  ASSERT_EQ(get_newest_status().min_copy_count, 2);
  stop_node(1);
  run_for(5s);
  restart_node(3);
  EXPECT_FALSE(run_until([&] { return get_newest_status().is_safe_to_leave; }, 60s));
  restart_node(1);
  wait_until_safe();
}

TEST_F(PresentReceiptsTest, ConfirmationNeedsTheSameKeyAndNewReceipts) {
  build_site(3);
  const StreamPtr clip = hand_over_clip("/site/goal");
  set_connected(kPublisher, false);
  run_for(200s);
  EXPECT_FALSE(confirm_publication(*clip, *create_publisher().certificate));
  EXPECT_TRUE(get_newest_status().is_safe_to_leave);
  EXPECT_EQ(get_node(kPublisher).get_custody_used_bytes(), 0);

  EXPECT_TRUE(confirm_publication(*clip, *clip->publisher));
  EXPECT_FALSE(run_until([&] { return get_newest_status().is_safe_to_leave; }));
  set_connected(kPublisher, true);
  wait_until_safe();
}

}  // namespace
}  // namespace ridgecast::test
