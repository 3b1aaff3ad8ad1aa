#include "forwarder/airtime_controller.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "support/test_seed.hpp"

namespace ridgecast {
namespace {

using testing::ElementsAre;

/// A channel that carries 1,000 frames a second by unicast, and 500 by broadcast.
class AirtimeControllerTest : public testing::Test {
 protected:
  Demand& add_demand(double bid, unsigned used_layer_count = 1) {
    return demands.emplace_back(Demand{.frame_rates = {30, 45, 75, 150},
                                       .bids = {bid, bid, bid, bid},
                                       .used_layer_count = used_layer_count});
  }

  Demand& add_audience(double viewer_count) {
    Demand& demand = add_demand(viewer_count);
    demand.unicast_copy_count = viewer_count;
    demand.broadcast_copy_count = 1.5;
    return demand;
  }

  Allocation compute_allocation() const {
    return AirtimeController::compute_allocation(channel, demands, tuning);
  }

  std::vector<unsigned> compute_ceilings() const {
    std::vector<unsigned> ceilings;
    for (const Grant& grant : compute_allocation().grants) ceilings.push_back(grant.ceiling);
    return ceilings;
  }

  ChannelState channel{.unicast = {.frame_seconds = 1e-3, .service_seconds = 1e-3},
                       .broadcast = {.frame_seconds = 2e-3, .service_seconds = 2e-3}};
  std::vector<Demand> demands;
  Tuning tuning;
};

TEST_F(AirtimeControllerTest, LoneViewerOnAnIdleChannelGetsEveryLayer) {
  add_demand(1);
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
}

TEST_F(AirtimeControllerTest, CrowdDisplacesTheTopLayersOfALoneViewer) {
  channel.unicast.service_seconds = 2.4e-3;
  add_demand(1, 4);
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  add_demand(100);
  EXPECT_THAT(compute_ceilings(), ElementsAre(2, 4));
}

TEST_F(AirtimeControllerTest, LayerIsKeptAtALoadAtWhichItWouldNotBeAdded) {
  channel.neighbor_count = 3;
  channel.busy_ratio = 0.85;
  channel.unicast.allocated_rate = 300;
  add_demand(10, 4);
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  channel.busy_ratio = 0.7;
  channel.unicast.allocated_rate = 150;
  demands[0].used_layer_count = 3;
  EXPECT_THAT(compute_ceilings(), ElementsAre(3));
}

TEST_F(AirtimeControllerTest, HeavyBaseLayersNearbyRaiseThePriceAtTheSameBusyRatio) {
  channel.neighbor_count = 2;
  channel.busy_ratio = 0.7;
  add_demand(10);
  const double price = compute_allocation().report.price;
  channel.neighbor_total.base_airtime = 0.25;
  EXPECT_DOUBLE_EQ(compute_allocation().report.price, price);
  channel.neighbor_total.base_airtime = 0.6;
  EXPECT_GT(compute_allocation().report.price, 4 * price);
}

TEST_F(AirtimeControllerTest, NeighborsBusyRatioCountsOnlyWithDistantContenders) {
  channel.neighbor_count = 3;
  channel.busy_ratio = 0.3;
  channel.neighbor_total.busy_ratio = 0.95;
  add_demand(10);
  EXPECT_EQ(compute_allocation().report.busy_ratio, 0.3);
  channel.contenders.count = 5 * ContenderEstimate::kOrdinaryCount;
  EXPECT_DOUBLE_EQ(compute_allocation().report.busy_ratio, 0.95 - tuning.busy_ratio_decrement / 4);
  EXPECT_THAT(compute_ceilings(), ElementsAre(1));
  channel.neighbor_total.busy_ratio = 0.3;
  EXPECT_THAT(compute_ceilings(), ElementsAre(testing::Gt(1)));
}

TEST_F(AirtimeControllerTest, LayerInAFullQueueYieldsOnlyToOneWorthSeveralTimesAsMuch) {
  channel.busy_ratio = 0.5;
  channel.unicast.service_seconds = 2.2e-3;
  channel.unicast.allocated_rate = 300;
  add_demand(30, 3);
  add_demand(10, 3);
  EXPECT_THAT(compute_ceilings(), ElementsAre(3, 3));
  demands[0].bids.fill(60);
  EXPECT_THAT(compute_ceilings(), ElementsAre(4, 2));
}

TEST_F(AirtimeControllerTest, LayerInUseIsFreeUntilTheChannelIsCongested) {
  channel.neighbor_count = 3;
  channel.neighbor_total.viewer_count = 1000;
  channel.unicast.allocated_rate = 300;
  add_demand(1, 4);
  channel.busy_ratio = tuning.min_priced_load;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  channel.busy_ratio = tuning.target_load;
  EXPECT_THAT(compute_ceilings(), ElementsAre(3));
}

/// A relay in a grid of poles, with 1,000 viewers behind its neighbours.
class FastMeshTest : public AirtimeControllerTest {
 protected:
  FastMeshTest() {
    channel.unicast = {.frame_seconds = 5e-5, .service_seconds = 3e-4};
    channel.contenders = {.max_count = 81, .count = 22};
    channel.neighbor_count = 9;
    channel.neighbor_total.viewer_count = 1000;
    channel.busy_ratio = 0.5;
  }
};

TEST_F(FastMeshTest, LayerOfFewViewersYieldsOnceTheChannelIsContended) {
  channel.unicast.allocated_rate = 600;
  add_demand(0.5, 4);
  add_demand(30, 4);
  EXPECT_THAT(compute_ceilings(), ElementsAre(testing::Lt(4), 4));
  channel.busy_ratio = 0.25;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4, 4));
}

TEST_F(FastMeshTest, NewLayerCostsOverThreeTimesAsMuchAsOneInUse) {
  add_demand(30, 3).is_settled = true;
  add_demand(30, 4).is_settled = true;
  const std::vector<Grant> grants = compute_allocation().grants;
  EXPECT_NEAR(grants[1].charges[3] / grants[0].charges[3], tuning.keep_share, 1e-9);
  EXPECT_NEAR(grants[1].charges[3] / grants[1].charges[2], std::sqrt(2), 1e-9);
}

TEST_F(FastMeshTest, LayerInUseStaysFreeWhereEachLayerIsALargeStep) {
  channel.unicast.allocated_rate = 300;
  add_demand(0.5, 4);
  EXPECT_THAT(compute_ceilings(), ElementsAre(testing::Lt(4)));
  channel.contenders.count = 70;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  channel.contenders.count = 22;
  channel.unicast.frame_seconds = 2e-4;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
}

TEST_F(FastMeshTest, PausesDropLayersOnlyNearABusyChannel) {
  channel.unicast.allocated_rate = 300;
  channel.pause_ratio = 0.9;
  add_demand(3, 4).min_ceiling = 4;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  EXPECT_FALSE(compute_allocation().is_paused);
  channel.neighbor_total.busy_ratio = 0.9;
  EXPECT_THAT(compute_ceilings(), ElementsAre(testing::Lt(4)));
  EXPECT_TRUE(compute_allocation().is_paused);
}

TEST_F(AirtimeControllerTest, NewFlowGetsRoomThatASettledOneLeaves) {
  channel.unicast.service_seconds = 2.8e-3;
  add_demand(100, 3);
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  demands[0].is_settled = true;
  EXPECT_THAT(compute_ceilings(), ElementsAre(3));
}

TEST_F(AirtimeControllerTest, NewBaseLayersDisplaceOthersAtOnceButASlowerQueueDoesNot) {
  add_demand(1, 4).min_ceiling = 4;
  channel.unicast.service_seconds = 5e-3;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  for (int index = 0; index < 26; ++index) add_demand(1);
  EXPECT_THAT(compute_ceilings(), testing::Each(1));
}

TEST_F(AirtimeControllerTest, JammedChannelCarriesOnlyBaseLayers) {
  channel.busy_ratio = 0.97;
  channel.unicast.allocated_rate = 30;
  add_demand(500);
  EXPECT_THAT(compute_ceilings(), ElementsAre(1));
}

TEST_F(AirtimeControllerTest, IdleSenderPaysThePriceOfACongestedNeighbor) {
  channel.neighbor_count = 1;
  channel.neighbor_total.price = 100;
  add_demand(1);
  EXPECT_THAT(compute_ceilings(), ElementsAre(1));
  EXPECT_GT(compute_allocation().grants[0].charges[1], 1);
}

TEST_F(AirtimeControllerTest, LayersThatUpstreamDoesNotSupplyTakeNoAirtime) {
  add_demand(100).supplied_layer_count = 1;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  EXPECT_DOUBLE_EQ(compute_allocation().report.airtime_change, 0.03);
}

TEST_F(AirtimeControllerTest, AudienceIsBroadcastOnlyIfThatSavesAirtime) {
  add_audience(2);
  add_audience(40);
  const Allocation allocation = compute_allocation();
  EXPECT_FALSE(allocation.grants[0].is_broadcast);
  EXPECT_TRUE(allocation.grants[1].is_broadcast);
}

TEST_F(AirtimeControllerTest, SmallAudienceLeavesFullBeaconsToALargeOne) {
  channel = {.unicast = {.frame_seconds = 1e-4, .service_seconds = 1e-4},
             .broadcast = {.frame_seconds = 3e-4, .service_seconds = 2e-3 / 1.2}};
  // One audience's layers take 0.75 of the beacons, just below the limit for a new layer.
  add_audience(8);
  add_audience(200);
  EXPECT_THAT(compute_ceilings(), ElementsAre(4, 4));
  EXPECT_FALSE(compute_allocation().grants[0].is_broadcast);
}

TEST_F(AirtimeControllerTest, SpareRateIsWhatBaseLayersAndOtherFramesLeave) {
  channel.unicast.other_rate = 100;
  for (int index = 0; index < 30; ++index) add_demand(1);
  EXPECT_NEAR(compute_allocation().spare_frame_rate, 1000 * tuning.max_utilization - 1000, 1e-6);
  EXPECT_THAT(compute_ceilings(), testing::Each(1));
}

TEST_F(AirtimeControllerTest, TransfersShareOneBudgetAndYieldToHeavyBaseLayers) {
  EXPECT_GE(compute_allocation().transfer_share, 1);
  add_demand(1);
  channel.busy_ratio = 0.7;
  channel.neighbor_count = 4;
  EXPECT_DOUBLE_EQ(compute_allocation().transfer_share, tuning.min_transfer_share);
  channel.neighbor_total.transfer_sender_count = 4;
  EXPECT_DOUBLE_EQ(compute_allocation().transfer_share, tuning.min_transfer_share / 5);
  channel.neighbor_total.base_airtime = 0.5;
  EXPECT_LT(compute_allocation().transfer_share, 0.001);
}

TEST_F(AirtimeControllerTest, TransfersYieldToUnexplainedLoadWithNoViewersNearby) {
  channel.neighbor_count = 1;
  channel.busy_ratio = 0.3;
  EXPECT_GT(compute_allocation().transfer_share, 0.5);
  channel.busy_ratio = 0.55;
  EXPECT_DOUBLE_EQ(compute_allocation().transfer_share, tuning.min_transfer_share);
}

TEST_F(AirtimeControllerTest, EnhancementLayersNeverOverfillAQueue) {
  SeededRandom random(get_test_seed());
  for (int trial = 0; trial < 500; ++trial) {
    demands.clear();
    channel.unicast.service_seconds = 1e-3 * (1 + 4 * random.draw_fraction());
    for (std::size_t count = 1 + random.draw_index(12); count > 0; --count)
      add_demand(std::exp(7 * random.draw_fraction()), 1 + random.draw_index(4));
    const std::vector<unsigned> ceilings = compute_ceilings();
    double frame_rate = 0;
    for (const unsigned ceiling : ceilings) frame_rate += std::array{30, 75, 150, 300}[ceiling - 1];
    if (std::ranges::max(ceilings) == 1) continue;
    EXPECT_LE(frame_rate * channel.unicast.service_seconds, tuning.max_utilization);
  }
}

TEST_F(AirtimeControllerTest, SettledAudienceFillsMostOfTheBeacons) {
  channel.broadcast = {.frame_seconds = 3e-4, .service_seconds = 0.75 / 450};
  Demand& demand = add_audience(100);
  demand.is_settled = demand.is_broadcast = true;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  channel.broadcast.service_seconds = 0.88 / 450;
  EXPECT_THAT(compute_ceilings(), ElementsAre(3));
  demand.offered_layer_count = 4;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
}

TEST_F(AirtimeControllerTest, OnlyBeaconsOnASharedChannelKeepRoomForCollisionsAndPauses) {
  channel.broadcast = {.frame_seconds = 3e-4, .service_seconds = 0.75 / 450};
  Demand& demand = add_audience(100);
  demand.is_settled = demand.is_broadcast = true;
  channel.pause_ratio = 0.6;
  EXPECT_THAT(compute_ceilings(), ElementsAre(4));
  channel.pause_ratio = 0;
  channel.is_shared = true;
  EXPECT_THAT(compute_ceilings(), ElementsAre(3));
}

}  // namespace
}  // namespace ridgecast
