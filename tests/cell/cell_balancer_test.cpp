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

  /// Neighbour 1 has channel 36, and by default each of the others has a channel of its own.
  void report_load(std::uint64_t address, CellLoad load, std::size_t departure_count = 0,
                   std::optional<std::uint16_t> channel_id = {}) {
    balancer.record_report({{LinkAddress{address}, channel_id.value_or(32 + 4 * address)}, load},
                           departure_count, now);
  }

  MoveCounts count_moves(CellLoad load, bool is_playing,
                         std::optional<LinkAddress> previous_pole = {}) {
    return count_moves(load, {is_playing, previous_pole});
  }

  MoveCounts count_moves(CellLoad load, const MoveSubject& phone) {
    MoveCounts counts;
    for (int trial = 0; trial < 10'000; ++trial) {
      const Move move = balancer.choose_move(load, phone, random, now);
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

TEST_F(CellBalancerTest, AsksOnlyAPhoneFromAFullerNeighborToStay) {
  report_load(1, {0.8, 0.8});
  report_load(2, {0.28, 0.28});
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
  // The excess is 0.36 - 1.05 x 0.3 - 0.02, and the probability 10 x 0.025 / 0.36.
  EXPECT_THAT(
      count_moves({0.36, 0.36}, true).candidates,
      testing::ElementsAre(testing::Pair(1, testing::AllOf(testing::Gt(6650), testing::Lt(7250)))));
}

TEST_F(CellBalancerTest, MovesAFastPhoneOnlyToAMuchEmptierNeighbor) {
  report_load(1, {0.4, 0.4});
  report_load(2, {0.1, 0.1});
  EXPECT_THAT(count_moves({0.7, 0.7}, {.airtime_ratio = 0.5}).candidates,
              testing::ElementsAre(testing::Key(2)));
  EXPECT_THAT(count_moves({0.7, 0.7}, {.airtime_ratio = 1}).candidates, testing::SizeIs(2));
}

TEST_F(CellBalancerTest, AvoidsANeighborThatSharesItsChannelWithAnotherBusyOne) {
  report_load(1, {0.7, 0.7}, /*departure_count=*/5);
  report_load(2, {0.1, 0.1}, 0, /*channel_id=*/36);
  report_load(3, {0.1, 0.1});
  balancer.set_own_channel(149);
  report_load(4, {0.1, 0.1}, 0, /*channel_id=*/149);
  EXPECT_THAT(count_moves({0.7, 0.7}, true).candidates, testing::ElementsAre(testing::Key(3)));
  EXPECT_THAT(count_moves({1.2, 1.2}, true).candidates, testing::Contains(testing::Key(2)));
}

TEST_F(CellBalancerTest, LeavesAPhoneAloneDuringItsBackoffs) {
  report_load(1, {0.2, 0.2}, 10);
  EXPECT_EQ(count_moves({1.6, 1.6}, {.may_disassociate = false}).disassociation_count, 0);
  EXPECT_THAT(count_moves({0.7, 0.7}, {.is_request_due = false}).candidates, testing::IsEmpty());
}

TEST_F(CellBalancerTest, MovesNobodyFromAPoleThatCanSendAllLayers) {
  report_load(1, {0, 0});
  EXPECT_THAT(count_moves({0.11, 0.11}, false).candidates, testing::IsEmpty());
  EXPECT_THAT(count_moves({0.11, 0.11}, true).candidates, testing::IsEmpty());
  EXPECT_THAT(count_moves({0.15, 0.15}, true).candidates, testing::SizeIs(1));
}

TEST_F(CellBalancerTest, OpenPagesMoveOnlyIdlePhones) {
  report_load(1, {0.1, 0.1});
  EXPECT_THAT(count_moves({0.1, 1.5}, true).candidates, testing::IsEmpty());
  EXPECT_EQ(count_moves({0.1, 1.5}, false).candidates[1], 10'000);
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
