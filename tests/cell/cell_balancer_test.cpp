#include "cell/cell_balancer.hpp"

#include <gmock/gmock.h>

#include "support/test_seed.hpp"

namespace ridgecast::cell {
namespace {

class CellBalancerTest : public testing::Test {
 protected:
  struct MoveCounts {
    std::map<std::uint64_t, int> candidates;
    int disassociation_count = 0;
    int renewal_count = 0;
  };

  void report_load(std::uint64_t address, CellLoad load, std::size_t departure_count = 0) {
    balancer.record_report({{LinkAddress{address}, 36}, load}, departure_count, now);
  }

  MoveCounts count_moves(CellLoad load, bool is_playing,
                         std::optional<LinkAddress> previous_pole = {}) {
    MoveCounts counts;
    for (int trial = 0; trial < 10'000; ++trial) {
      const Move move = balancer.choose_move(load, {is_playing, previous_pole}, random, now);
      EXPECT_LE(move.candidates.size(), kMaxMoveCandidates);
      counts.disassociation_count += move.is_forced ? 1 : 0;
      counts.renewal_count += move.is_renewal ? 1 : 0;
      for (const AccessPointId& id : move.candidates)
        ++counts.candidates[static_cast<std::uint64_t>(id.address)];
    }
    return counts;
  }

  SeededRandom random{get_test_seed()};
  TimePoint now;
  CellBalancer balancer;
};

TEST_F(CellBalancerTest, FindsCapacityOnlyWherePhonesHaveMoved) {
  report_load(1, {0.3, 0.3});
  report_load(2, {0.5, 1}, /*departure_count=*/5);
  EXPECT_FALSE(balancer.has_neighbor_with_capacity(now));
  report_load(1, {0.3, 0.3}, /*departure_count=*/1);
  EXPECT_TRUE(balancer.has_neighbor_with_capacity(now));
  EXPECT_FALSE(balancer.has_neighbor_with_capacity(now + 10s));
}

TEST_F(CellBalancerTest, DisassociatesNoPlayingPhoneThatMayChooseAFullPole) {
  report_load(1, {0.3, 0.3}, /*departure_count=*/10);
  report_load(2, {1, 1}, /*departure_count=*/10);
  EXPECT_EQ(count_moves({1, 1}, /*is_playing=*/true).disassociation_count, 0);
  EXPECT_GT(count_moves({1, 1}, /*is_playing=*/true, LinkAddress{1}).disassociation_count, 0);
  EXPECT_GT(count_moves({1, 1}, /*is_playing=*/false).disassociation_count, 0);
}

TEST_F(CellBalancerTest, AsksOnlyAPhoneFromABusyNeighborToStay) {
  report_load(1, {0.8, 0.8});
  report_load(2, {0.2, 0.2});
  EXPECT_GT(count_moves({0.3, 0.3}, true, LinkAddress{1}).renewal_count, 500);
  EXPECT_EQ(count_moves({0.3, 0.3}, true, LinkAddress{2}).renewal_count, 0);
  EXPECT_EQ(count_moves({0.3, 0.3}, true).renewal_count, 0);
}

TEST_F(CellBalancerTest, KnowsTheChannelsOfItsNeighbors) {
  report_load(1, {0.3, 0.3});
  EXPECT_TRUE(balancer.has_neighbor_on_channel(36));
  EXPECT_FALSE(balancer.has_neighbor_on_channel(40));
}

TEST_F(CellBalancerTest, NamesOnlyEmptierNeighbors) {
  report_load(1, {0.3, 0.3});
  report_load(2, {0.88, 0.88});
  report_load(3, {1.2, 1.2});
  EXPECT_THAT(count_moves({0.9, 0.9}, false).candidates,
              testing::ElementsAre(testing::Pair(1, 10'000)));
  EXPECT_THAT(
      count_moves({0.9, 0.9}, true).candidates,
      testing::ElementsAre(testing::Pair(1, testing::AllOf(testing::Gt(6400), testing::Lt(7000)))));
}

TEST_F(CellBalancerTest, MovesNobodyFromALightlyLoadedPole) {
  report_load(1, {0, 0});
  EXPECT_THAT(count_moves({0.45, 0.45}, false).candidates, testing::IsEmpty());
  EXPECT_THAT(count_moves({0.65, 0.65}, true).candidates, testing::IsEmpty());
}

TEST_F(CellBalancerTest, OpenPagesMoveOnlyIdlePhones) {
  report_load(1, {0.1, 0.1});
  EXPECT_THAT(count_moves({0.3, 1.5}, true).candidates, testing::IsEmpty());
  EXPECT_EQ(count_moves({0.3, 1.5}, false).candidates[1], 10'000);
}

TEST_F(CellBalancerTest, ForcesMovesOnlyOnAFullPole) {
  report_load(1, {0.2, 0.2}, 10);
  EXPECT_EQ(count_moves({0.79, 0.79}, true).disassociation_count, 0);
  EXPECT_GT(count_moves({1.6, 1.6}, true).disassociation_count, 2000);
}

TEST_F(CellBalancerTest, DisassociatesNobodyIfAllNeighborsAreAsFull) {
  report_load(1, {1.6, 1.6});
  EXPECT_EQ(count_moves({1.6, 1.6}, true).disassociation_count, 0);
}

TEST_F(CellBalancerTest, MovesNobodyToANeighborThatIsEmptierButFull) {
  report_load(1, {1.1, 1.1}, 10);
  for (const bool is_playing : {false, true}) {
    EXPECT_THAT(count_moves({2, 2}, is_playing).candidates, testing::IsEmpty());
    EXPECT_LE(balancer.compute_excess({2, 2}, {is_playing}, /*min_load=*/1, now), 0);
  }
}

TEST_F(CellBalancerTest, ForcesAPhoneBackOnlyIfItsPreviousPoleHasRoom) {
  report_load(1, {0.2, 0.2}, 10);
  report_load(2, {1.2, 1.2}, 10);
  EXPECT_EQ(count_moves({1.3, 1.3}, true, LinkAddress{1}).disassociation_count, 10'000);
  EXPECT_EQ(count_moves({1.2, 1.2}, true, LinkAddress{2}).disassociation_count, 0);
}

TEST_F(CellBalancerTest, ForcesFewMovesUntilPhonesHaveReachedANeighbor) {
  report_load(1, {0.2, 0.2});
  const int initial_count = count_moves({1.6, 1.6}, true).disassociation_count;
  report_load(1, {0.2, 0.2}, 10);
  EXPECT_GT(count_moves({1.6, 1.6}, true).disassociation_count, 5 * initial_count);
}

TEST_F(CellBalancerTest, PrefersNeighborsToWhichPhonesHaveMoved) {
  for (std::uint64_t address = 1; address <= 20; ++address)
    report_load(address, {0.1, 0.1}, address == 7 ? 10 : 0);
  MoveCounts counts = count_moves({1, 1}, true);
  EXPECT_GT(counts.candidates[7], 4 * counts.candidates[8]);
}

TEST_F(CellBalancerTest, CountsANeighborOnTheSameChannelOnlyWhilePhonesStarve) {
  report_load(1, {0.1, 0.4});
  EXPECT_NEAR(balancer.compute_shared_load(36, 1, now), 1.2, 1e-9);
  EXPECT_NEAR(balancer.compute_shared_load(36, 0.5, now), 0.6, 1e-9);
  EXPECT_EQ(balancer.compute_shared_load(36, 0, now), 0);
  EXPECT_EQ(balancer.compute_shared_load(40, 1, now), 0);
  EXPECT_EQ(balancer.compute_shared_load(36, 1, now + 10s), 0);
  // Otherwise two poles would raise each other's loads without limit.
  balancer.record_report(
      {.access_point = {LinkAddress{1}, 36}, .load = {0.9, 1.2}, .shared_load = 0.8}, 0, now);
  EXPECT_NEAR(balancer.compute_shared_load(36, 1, now), 1.2, 1e-9);
}

TEST_F(CellBalancerTest, SeldomSteersWhileEveryPhoneReturns) {
  const auto count_requests = [&](std::size_t departure_count) {
    balancer.record_report({.access_point = {LinkAddress{1}, 36}}, departure_count, now);
    int request_count = 0;
    for (int index = 0; index < 100; ++index)
      request_count += balancer.choose_move({1, 1}, {}, random, now).candidates.empty() ? 0 : 1;
    return request_count;
  };
  EXPECT_EQ(count_requests(0), 100);
  for (int index = 0; index < 20; ++index) balancer.record_return();
  EXPECT_THAT(count_requests(0), testing::AllOf(testing::Gt(0), testing::Lt(15)));
  EXPECT_EQ(count_requests(1), 100);
}

TEST_F(CellBalancerTest, DoesNotNameASilentNeighbor) {
  report_load(1, {0, 0});
  now += 10s;
  EXPECT_THAT(count_moves({1, 1}, true).candidates, testing::IsEmpty());
}

}  // namespace
}  // namespace ridgecast::cell
