#include "durability/disk_image_fixture.hpp"

namespace ridgecast::test {
namespace {

class AdvertisementTest : public DiskImageFixture {
 protected:
  static constexpr std::size_t kPoleCount = 10;

  AdvertisementTest() {
    build_site(kPoleCount);
    clip = hand_over_clip("/site/goal");
    stop_node(kPublisher);
    run_for(90s);
  }

  std::uint64_t count_searches() { return get_counter(kPoleCount, "routing.search_queries"); }

  StreamPtr clip;
};

TEST_F(AdvertisementTest, FarPoleFetchesOldVideoWithoutASearch) {
  expect_retrievable(kPoleCount, clip);
  EXPECT_EQ(count_searches(), 0);
}

TEST_F(AdvertisementTest, RestartedPoleLearnsFromItsNeighbours) {
  wipe_node(kPoleCount);
  run_for(6min);
  expect_retrievable(kPoleCount, clip);
  EXPECT_EQ(count_searches(), 0);
}

TEST_F(AdvertisementTest, SearchFollowsWhenTheAdvertisedHoldersLackTheSegment) {
  const std::vector<std::size_t> poles = list_custodians();
  // It advertises this disk only 10 s after its start.
  restore_disk(kPoleCount, copy_disk(poles.front()));
  run_for(3s);
  for (const std::size_t pole : poles) {
    get_storage(pole).erase_value(
        make_storage_key("segment/1/", clip->id, SegmentNumber{0}, std::uint8_t{1}));
  }
  expect_retrievable(kPoleCount - 3, clip, 0, 0, 1);
  EXPECT_EQ(get_counter(kPoleCount - 3, "forwarder.advertised_holders"), 2);
  EXPECT_GT(get_counter(kPoleCount - 3, "routing.search_queries"), 0);
}

}  // namespace
}  // namespace ridgecast::test
