#include "routing/control_budget.hpp"

#include <gtest/gtest.h>

#include "routing/router_mesh.hpp"
#include "routing/tuning.hpp"

namespace ridgecast::routing::test {
namespace {

constexpr Neighbor kBroadcast{0, kBroadcastAddress};
constexpr std::size_t kMessageSize = 200;
constexpr Duration kStep = 10ms;
constexpr Duration kLoadTime = 600s;
constexpr std::array kClassesWithQuota{
    ControlClass::urgent, ControlClass::record, ControlClass::route,     ControlClass::exchange,
    ControlClass::flood,  ControlClass::query,  ControlClass::discovery, ControlClass::pole_route};

/// One node's budget on a saturated channel. The parameter is the number of contenders.
class ControlBudgetTest : public testing::TestWithParam<int> {
 protected:
  ControlBudgetTest() {
    budget.set_contender_count(0, GetParam());
    node.channel.recent_busy_ratio = 0.95;
  }

  /// Offers a message of each of `classes` every kStep for kLoadTime. Returns, for each class, the
  /// share of the channel that it takes if all contenders do the same.
  std::map<ControlClass, double> offer_messages(std::span<const ControlClass> classes) {
    const MessageLink& link = node;
    const Duration airtime =
        compute_control_airtime(link.get_properties(0), true, kMessageSize + kMessageOverhead);
    std::map<ControlClass, double> shares;
    for (Duration elapsed{}; elapsed < kLoadTime; elapsed += kStep) {
      scheduler.run_until(scheduler.now() + kStep);
      for (const ControlClass control_class : classes) {
        while (budget.try_charge(kBroadcast, kMessageSize, control_class))
          shares[control_class] += GetParam() * to_seconds(airtime) / to_seconds(kLoadTime);
      }
    }
    return shares;
  }

  double sum_shares(std::span<const ControlClass> classes) {
    double total_share = 0;
    for (const auto& [control_class, share] : offer_messages(classes)) total_share += share;
    return total_share;
  }

  RouterMesh mesh;
  RouterNode& node = mesh.add_pole({});
  Scheduler scheduler;
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Environment environment{scheduler, mesh.random, storage, observer};
  ControlBudget budget{environment, node, /*is_pole=*/true};
};

TEST_P(ControlBudgetTest, HigherClassLeavesEachLowerClassItsQuota) {
  const double quota_share = kTuning.control_share / static_cast<double>(ControlClass::background);
  std::map<ControlClass, double> shares = offer_messages(kClassesWithQuota);
  for (const ControlClass control_class : std::span(kClassesWithQuota).subspan(1)) {
    EXPECT_NEAR(shares[control_class], quota_share, quota_share / 5)
        << "class " << static_cast<int>(control_class);
  }
  EXPECT_GT(shares[ControlClass::urgent], 3 * quota_share);
}

TEST_P(ControlBudgetTest, PausesAndRepairsHaveNoQuota) {
  std::map<ControlClass, double> shares = offer_messages(
      std::array{ControlClass::urgent, ControlClass::pause, ControlClass::background});
  EXPECT_EQ(shares[ControlClass::pause], 0);
  EXPECT_EQ(shares[ControlClass::background], 0);
}

TEST_P(ControlBudgetTest, CoverageChecksLeaveMostOfTheBucketToSearches) {
  offer_messages(std::array{ControlClass::coverage});
  EXPECT_TRUE(budget.has_room(0, ControlClass::pause));
  const auto shares = offer_messages(std::array{ControlClass::flood, ControlClass::coverage});
  EXPECT_FALSE(shares.contains(ControlClass::coverage));
}

TEST_P(ControlBudgetTest, AllClassesTogetherStayBelowTenPercent) {
  EXPECT_LT(sum_shares(kClassesWithQuota),
            0.1 - kTuning.hello_budget_share * kTuning.control_share);
}

TEST_P(ControlBudgetTest, ShareShrinksAsTheChannelFills) {
  double previous_share = 1;
  for (const double busy_ratio : {0.0, 0.2, 0.9}) {
    node.channel.recent_busy_ratio = busy_ratio;
    const double share = sum_shares(std::array{ControlClass::flood});
    EXPECT_LT(share, previous_share) << "busy_ratio " << busy_ratio;
    previous_share = share;
  }
  EXPECT_LT(previous_share, 1.2 * kTuning.control_share);
}

TEST_P(ControlBudgetTest, EmptyBucketStillPassesRepliesAndHellos) {
  offer_messages(kClassesWithQuota);
  EXPECT_FALSE(budget.has_room(0, ControlClass::urgent));
  EXPECT_TRUE(budget.try_charge(kBroadcast, kMessageSize, ControlClass::reply));
  EXPECT_TRUE(budget.try_charge(kBroadcast, kMessageSize, ControlClass::periodic));
}

TEST_P(ControlBudgetTest, EmptyBucketStillPassesOnlyAPublishersRecords) {
  for (const bool is_pole : {true, false}) {
    ControlBudget other_budget(environment, node, is_pole);
    other_budget.set_contender_count(0, GetParam());
    while (other_budget.try_charge(kBroadcast, kMessageSize, ControlClass::record)) {
    }
    EXPECT_EQ(node.message_filter(kBroadcast, MessageType::directory_push, kMessageSize), !is_pole);
  }
}

TEST_P(ControlBudgetTest, SeqnoRequestsLeaveRoomForANewRecord) {
  while (budget.try_charge(kBroadcast, kMessageSize, ControlClass::route)) {
  }
  EXPECT_TRUE(node.message_filter(kBroadcast, MessageType::directory_push, kMessageSize));
}

INSTANTIATE_TEST_SUITE_P(ContenderCounts, ControlBudgetTest, testing::Values(20, 100, 1000));

}  // namespace
}  // namespace ridgecast::routing::test
