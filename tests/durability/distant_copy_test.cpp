#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

/// Poles 1 to 3 have custody of a clip. A hop crosses two positions, so pole 10 is the first that
/// is four hops from all of them.
class DistantCopyTest : public DiskImageFixture {
 protected:
  static constexpr std::size_t kPoleCount = 14;
  static constexpr std::size_t kFirstDistantPole = 10;

  void place_clip(const std::vector<std::uint64_t>& custody_bytes = {}) {
    build_site(kPoleCount, 0, custody_bytes);
    for (std::size_t pole = 4; pole <= kPoleCount; ++pole) stop_node(pole);
    clip = hand_over_clip("/site/goal");
    stop_node(kPublisher);
    for (std::size_t pole = 4; pole <= kPoleCount; ++pole) restart_node(pole);
  }

  /// Includes the poles that are off.
  std::vector<std::size_t> list_further_holders() {
    std::vector<std::size_t> poles;
    for (std::size_t pole = 4; pole <= kPoleCount; ++pole) {
      if (count_stored_segments(pole, clip->id) == kClipSegmentCount) poles.push_back(pole);
    }
    return poles;
  }

  std::size_t wait_for_distant_copy() {
    // A near pole may have a surplus copy for a while.
    const auto has_distant_copy = [&] {
      const std::vector<std::size_t> poles = list_further_holders();
      return !poles.empty() && poles.back() >= kFirstDistantPole;
    };
    for (int count = 0; count < 60 && !has_distant_copy(); ++count) run_for(10s);
    run_for(30s);
    EXPECT_THAT(list_further_holders(), testing::ElementsAre(testing::Ge(kFirstDistantPole)));
    return list_further_holders().at(0);
  }

  StreamPtr clip;
};

TEST_F(DistantCopyTest, OneCopyIsMadeAndNoRestartAddsAnother) {
  place_clip();
  const std::size_t holder = wait_for_distant_copy();
  for (std::size_t pole = 1; pole <= kPoleCount; ++pole) restart_node(pole);
  run_for(15min);
  EXPECT_THAT(list_further_holders(), testing::ElementsAre(holder));
  EXPECT_THAT(list_custodians(), testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(get_counter(holder, "custody.distant_copies"), kClipSegmentCount);
}

TEST_F(DistantCopyTest, PowerLossesInTheMiddleOfACopyLeaveOneWholeCopy) {
  place_clip();
  std::size_t holder = 0;
  ASSERT_TRUE(run_until(
      [&] {
        for (std::size_t pole = kFirstDistantPole; pole <= kPoleCount; ++pole) {
          if (get_counter(pole, "custody.distant_copies") > 0) holder = pole;
        }
        return holder != 0;
      },
      10min));
  for (std::size_t pole = 1; pole <= kPoleCount; ++pole) stop_node(pole);
  ASSERT_LT(count_stored_segments(holder, clip->id), kClipSegmentCount);
  for (std::size_t pole = 1; pole <= kPoleCount; ++pole) restart_node(pole);
  run_for(10min);
  EXPECT_THAT(list_further_holders(), testing::Contains(testing::Ge(kFirstDistantPole)).Times(1));
  for (std::size_t pole = 1; pole < kFirstDistantPole; ++pole) stop_node(pole);
  run_for(30s);
  expect_retrievable(kFirstDistantPole, clip);
}

TEST_F(DistantCopyTest, ClipOutlivesAllItsCustodiansAndGetsThreeAgain) {
  place_clip();
  wait_for_distant_copy();
  for (const std::size_t pole : {1, 2, 3}) stop_node(pole);
  run_for(30s);
  expect_retrievable(4, clip);
  run_for(12min);
  EXPECT_EQ(list_custodians().size(), kCustodyCopyCount);
  // The new custodians may have made a distant copy of their own.
  EXPECT_THAT(list_further_holders(), testing::IsSupersetOf(list_custodians()));

  for (const std::size_t pole : {1, 2, 3}) restart_node(pole);
  run_for(3min);
  EXPECT_THAT(list_custodians(), testing::ElementsAre(1, 2, 3));
}

TEST_F(DistantCopyTest, DistantCopyDoesNotCountAsOneOfThree) {
  place_clip();
  wait_for_distant_copy();
  stop_node(3);
  run_for(2min);
  EXPECT_EQ(list_custodians().size(), kCustodyCopyCount);
}

TEST_F(DistantCopyTest, CopyOnAWipedPoleIsMadeAgain) {
  place_clip();
  wipe_node(wait_for_distant_copy());
  ASSERT_THAT(list_further_holders(), testing::IsEmpty());
  wait_for_distant_copy();
}

TEST_F(DistantCopyTest, NewVideoDisplacesADistantCopy) {
  // Each pole has room for one clip.
  place_clip(std::vector<std::uint64_t>(kPoleCount, 900'000));
  const std::size_t holder = wait_for_distant_copy();
  write_clip(*start_publication(holder, "/site/other", StreamKind::clip), 50);
  wait_until_safe(holder);
  EXPECT_LT(count_stored_segments(holder, clip->id), kClipSegmentCount);
}

TEST_F(DistantCopyTest, ErasureReachesTheDistantCopy) {
  place_clip();
  const std::size_t holder = wait_for_distant_copy();
  publish_record(1, sign_withdrawal({clip->name, clip->version}, site));
  run_for(10s);
  EXPECT_EQ(count_stored_segments(1, clip->id), 0);
  EXPECT_EQ(count_stored_segments(holder, clip->id), 0);
}

}  // namespace
}  // namespace ridgecast::test
