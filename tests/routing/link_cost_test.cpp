#include "routing/link_cost.hpp"

#include <gtest/gtest.h>

#include <utility>

#include "base/random.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::routing {
namespace {

class LinkCostTest : public testing::Test {
 protected:
  /// Feeds two hellos and 1,000 unicast attempts a second. Returns how often the cost changed.
  int apply_loss(double loss_ratio, int second_count) {
    int change_count = 0;
    for (int second = 0; second < second_count; ++second) {
      for (int hello = 0; hello < 2; ++hello) {
        if (random.draw_fraction() < loss_ratio) {
          ++missed_count;
        } else {
          estimator.record_broadcast(std::exchange(missed_count, 0));
        }
      }
      station.attempt_count += 1000;
      station.failure_count += 1000 * loss_ratio;
      estimator.record_unicasts(station);
      const Cost previous_cost = estimator.get_cost();
      estimator.update_cost();
      change_count += estimator.get_cost() != previous_cost;
    }
    return change_count;
  }

  SeededRandom random{get_test_seed()};
  LinkCostEstimator estimator{{.unicast_mbps = 400, .aggregation_frames = 64}};
  Cost nominal_cost = estimator.get_cost();
  LinkStatistics::Station station;
  std::uint64_t missed_count = 0;
};

TEST_F(LinkCostTest, SlowerRadioCostsMore) {
  EXPECT_GT(LinkCostEstimator({.unicast_mbps = 54}).get_cost(), 8 * nominal_cost);
}

TEST_F(LinkCostTest, DriftAndCollisionsDoNotChangeCost) {
  for (const double loss_ratio : {0.05, 0.4, 0.1, 0.55, 0.2}) {
    EXPECT_EQ(apply_loss(loss_ratio, 120), 0);
    EXPECT_NEAR(estimator.get_loss_ratio(), loss_ratio, 0.1);
  }
}

TEST_F(LinkCostTest, AJamAtEitherEndRaisesTheCostAtOnce) {
  LinkCostEstimator peer_estimator = estimator;
  estimator.record_channel({.jam_time = 200ms}, 0, TimePoint{10s});
  EXPECT_EQ(estimator.get_cost(), nominal_cost);
  estimator.record_channel({.jam_time = 300ms}, 0, TimePoint{10100ms});
  EXPECT_GT(estimator.get_cost(), 4 * nominal_cost);

  peer_estimator.record_channel({}, 0.96, TimePoint{10s});
  EXPECT_EQ(peer_estimator.get_cost(), nominal_cost);
  peer_estimator.record_channel({}, 1, TimePoint{10100ms});
  EXPECT_GT(peer_estimator.get_cost(), 4 * nominal_cost);
}

TEST_F(LinkCostTest, HeavyLossRaisesCostUntilItEnds) {
  EXPECT_LE(apply_loss(0.85, 60), 2);
  EXPECT_GT(estimator.get_cost(), 2 * nominal_cost);
  apply_loss(0.2, 30);
  EXPECT_EQ(estimator.get_cost(), nominal_cost);
}

TEST_F(LinkCostTest, LossInTheReverseDirectionIsNoSendLoss) {
  apply_loss(0.85, 60);
  EXPECT_TRUE(estimator.has_heavy_send_loss());
  for (int second = 0; second < 30; ++second) {
    estimator.record_broadcast(10);
    apply_loss(0.2, 1);
  }
  EXPECT_TRUE(estimator.has_heavy_loss());
  EXPECT_FALSE(estimator.has_heavy_send_loss());
}

TEST_F(LinkCostTest, LoadedCostFollowsLossAndTheSendersLoad) {
  apply_loss(0.05, 60);
  const Cost clear_cost = estimator.get_loaded_cost();
  apply_loss(0.45, 60);
  const Cost lossy_cost = estimator.get_loaded_cost();
  EXPECT_GT(lossy_cost, 1.25 * clear_cost);
  estimator.set_reported_load_factor(3);
  apply_loss(0.45, 1);
  EXPECT_GT(estimator.get_loaded_cost(), 2 * lossy_cost);
  EXPECT_EQ(estimator.get_cost(), nominal_cost);
}

TEST_F(LinkCostTest, ChannelThatStaysSaturatedDuringAPauseIsPenalizedAtOnce) {
  ChannelState channel{.recent_busy_ratio = 0.95};
  estimator.record_channel(channel, 0, TimePoint(1s));
  estimator.record_channel(channel, 0, TimePoint(2s));
  estimator.update_cost();
  EXPECT_EQ(estimator.get_cost(), nominal_cost);
  channel.pause_ratio = 0.1;
  estimator.record_channel(channel, 0, TimePoint(2250ms));
  EXPECT_GT(estimator.get_cost(), 7 * nominal_cost);
}

TEST_F(LinkCostTest, ChannelThatBaseLayersSaturateIsNotPenalized) {
  const ChannelState channel{.busy_ratio = 0.95,
                             .recent_busy_ratio = 0.95,
                             .pause_ratio = 0.5,
                             .neighbor_total = {.base_airtime = 0.6}};
  for (int second = 1; second < 60; ++second) {
    estimator.record_channel(channel, 0.95, TimePoint(1s * second));
    estimator.update_cost();
  }
  EXPECT_EQ(estimator.get_cost(), nominal_cost);
}

TEST_F(LinkCostTest, ChannelWithManyContendersIsPenalizedOnlyWithoutIdleTime) {
  ChannelState channel{
      .recent_busy_ratio = 0.95, .pause_ratio = 0.5, .contenders = {.max_count = 72}};
  estimator.record_channel(channel, 0, TimePoint(1s));
  estimator.record_channel(channel, 0, TimePoint(2s));
  EXPECT_EQ(estimator.get_cost(), nominal_cost);
  channel.recent_busy_ratio = 0.97;
  estimator.record_channel(channel, 0, TimePoint(3s));
  EXPECT_GT(estimator.get_cost(), 7 * nominal_cost);
}

TEST_F(LinkCostTest, BurstsOfSegmentsAreNotPenalized) {
  for (int tick = 0; tick < 80; ++tick) {
    estimator.record_channel({.recent_busy_ratio = tick % 8 < 2 ? 0.95 : 0.6, .pause_ratio = 0.1},
                             0, TimePoint(250ms * tick));
    if (tick % 4 == 0) estimator.update_cost();
    ASSERT_EQ(estimator.get_cost(), nominal_cost) << "tick " << tick;
  }
}

}  // namespace
}  // namespace ridgecast::routing
