#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

/// Poles 1 and 2 change their stores. Pole 3 is their neighbour, and pole 7 is three hops away.
class FallbackStoreTest : public SiteFixture {
 protected:
  static constexpr std::size_t kLastPole = 7;

  FallbackStoreTest() {
    build_site(kLastPole);
    clip = hand_over_clip("/site/clip");
    run_for(5s);
    stop_node(kPublisher);
  }

  void set_fallback_stores(bool has_fallback_store) {
    for (const std::size_t pole : {1, 2}) {
      get_config(pole).has_fallback_store = has_fallback_store;
      restart_node(pole);
    }
    run_for(10s);
  }

  Inventory take_inventory(const Stream* stream) {
    return await_result<Inventory>([&](auto on_done) {
             return get_node(4).get_inventory_service().start_inventory(stream, kMaxRequestLifetime,
                                                                        on_done);
           })
        .value();
  }

  void expect_completeness(bool is_complete) {
    EXPECT_EQ(take_inventory(clip.get()).is_complete(), is_complete);
    EXPECT_EQ(take_inventory(nullptr).is_directory_complete(), is_complete);
  }

  StreamPtr clip;
};

class FallbackStoreDistanceTest : public FallbackStoreTest,
                                  public testing::WithParamInterface<std::size_t> {};

TEST_P(FallbackStoreDistanceTest, ANewDiskHasNotMetPolesOnFallbackStores) {
  set_fallback_stores(true);
  expect_completeness(true);
  wipe_node(GetParam());
  run_for(40s);
  expect_completeness(false);
  for (const std::size_t pole : {1, 2}) stop_node(pole);
  run_for(40s);
  expect_completeness(false);
}

TEST_P(FallbackStoreDistanceTest, ARestartedPoleHasNoContactWithPolesOnFallbackStores) {
  set_fallback_stores(true);
  restart_node(GetParam());
  run_for(40s);
  expect_completeness(false);
}

TEST_P(FallbackStoreDistanceTest, ANewDiskMeetsPolesThatReturnToTheirStores) {
  set_fallback_stores(true);
  wipe_node(GetParam());
  run_for(10s);
  set_fallback_stores(false);
  for (const std::size_t pole : {1, 2}) stop_node(pole);
  expect_completeness(true);
}

INSTANTIATE_TEST_SUITE_P(NeighborAndDistantPole, FallbackStoreDistanceTest, testing::Values(3, 7));

}  // namespace
}  // namespace ridgecast::test
