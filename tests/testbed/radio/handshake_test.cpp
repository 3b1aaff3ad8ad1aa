// Rule 9.

#include <gmock/gmock.h>

#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;

struct HandshakeSite : TestSite {
  explicit HandshakeSite(const std::vector<double>& offsets, LossSettings loss = {0, 0})
      : TestSite(offsets) {
    plan.settings.duration = 1s;
    plan.settings.backbone.rts_threshold = 500;
    plan.settings.backbone.loss = loss;
    start_idle_network();
  }
};

TEST(Handshake, PrecedesOnlyUnicastAboveTheThresholdInTotal) {
  HandshakeSite site({0, 10, 20});
  site.send_frames(0, 1, 2, 0, 250);
  site.run_for(9ms);
  site.send_frames(1, 0, 2, 0, 251);
  site.run_for(10ms);
  site.send_frames(2, kAllNodes);
  site.run_for(1s);
  EXPECT_EQ(site.get_base_costs(0).overhead, 80us);
  EXPECT_EQ(site.get_base_costs(1).overhead, 80us + 128us);
  EXPECT_EQ(site.receptions.at(1).time, 10ms + 128us + 20us + 13us + 60us + 1ms);
  EXPECT_EQ(site.get_base_costs(2).total, 237us);
}

TEST(Handshake, SevenFailuresUseOneAttempt) {
  HandshakeSite site({0, 100});
  site.send_frames(0, 1, 3);
  site.run_for(1s);
  EXPECT_EQ(site.queue_depths[0], 0);
  EXPECT_EQ(site.get_base_costs(0).failed_handshakes, 8 * 7 * 102us);
  EXPECT_EQ(site.get_port(1).statistics.busy_time, 8 * 7 * 102us);
  EXPECT_THAT(site.get_port(0).statistics.stations,
              ElementsAre(testing::FieldsAre(to_link_address(1), 24, 24, testing::_)));
}

TEST(Handshake, FailuresDoubleTheWindowUntilTheSeventh) {
  HandshakeSite site({0, 100});
  site.send_frames(0, 1, 256);
  while (site.queue_depths[0] > 0) site.run_for(1ms);
  constexpr Duration kAttemptTime =
      7 * (34us + 102us) + (15 + 31 + 63 + 127 + 255 + 511 + 1023) * 9us / 2;
  EXPECT_NEAR(to_seconds(site.now), to_seconds(4 * 8 * kAttemptTime), 0.05);
}

TEST(Handshake, FailsWhileTheReceiverSensesATransmission) {
  HandshakeSite site({0, 80, 200, 280});
  site.send_frames(2, 3, 64);
  site.run_for(200us);
  site.send_frames(0, 1);
  site.run_for(1s);
  EXPECT_THAT(site.received_counts, ElementsAre(0, 1, 0, 64));
  EXPECT_GT(site.get_base_costs(0).failed_handshakes, 0s);
  EXPECT_EQ(site.get_base_costs(0).collided, 0s);
}

TEST(Handshake, BothFailWhenTheyStartInOneSlot) {
  HandshakeSite site({0, 10, 20});
  site.send_frames(0, 1);
  site.send_frames(2, 1);
  site.run_for(1s);
  EXPECT_GE(site.get_base_costs(0).failed_handshakes, 102us);
  EXPECT_GE(site.get_base_costs(2).failed_handshakes, 102us);
  EXPECT_EQ(site.received_counts[1], 2);
}

TEST(Handshake, CtsSilencesAHiddenRadioWithoutCountingAsBusyTime) {
  HandshakeSite site({0, 80, 200, 280});
  site.send_frames(0, 1, 64);
  site.run_for(500us);
  site.send_frames(2, kAllNodes);
  site.run_for(1s);
  ASSERT_EQ(site.receptions.size(), 2);
  EXPECT_EQ(site.receptions[0].frames->size(), 64);
  EXPECT_GE(site.receptions[1].time, site.receptions[0].time + 34us + 236us);
  EXPECT_EQ(site.get_port(2).statistics.busy_time, 237us);
}

TEST(Handshake, SilencedRadioDoesNotAnswer) {
  HandshakeSite site({0, 80, 200, 280});
  site.send_frames(0, 1, 64);
  site.run_for(200us);
  site.send_frames(3, 2);
  site.run_for(1s);
  EXPECT_GT(site.get_base_costs(3).failed_handshakes, 0s);
  EXPECT_EQ(site.receptions.at(1).node, 2);
}

TEST(Handshake, RadioThatSensesAThirdRadioMissesTheCts) {
  HandshakeSite site({0, 80, 200, 280});
  site.send_frames(3, kAllNodes);
  site.run_for(100us);
  site.send_frames(0, 1, 64);
  site.run_for(500us);
  site.send_frames(2, kAllNodes);
  site.run_for(1s);
  EXPECT_GE(site.get_base_costs(0).collided, 237us);
}

TEST(Handshake, RtsIsLostLikeAnyFrameAndCtsOnlyInAFade) {
  constexpr int kRoundCount = 2000;
  HandshakeSite site({0, 80, 200, 280}, {.min = 0, .max = 0, .burst = 1ms});
  site.network->start_fault(0, {{.action = FaultAction::loss, .rate = 0.4}, {2}});
  for (int round = 0; round < kRoundCount; ++round) {
    site.send_frames(0, 1, 64);
    site.run_for(500us);
    site.send_frames(2, kAllNodes);
    site.run_for(20ms);
  }
  const auto whole_count = std::ranges::count_if(
      site.receptions,
      [](const Notification& reception) { return reception.frames->size() == 64; });
  EXPECT_NEAR(1.0 * whole_count / kRoundCount, 0.8, 0.03);

  HandshakeSite lossy({0, 10}, {.min = 0.4, .max = 0.4, .burst = 0s});
  while (lossy.now <= 1s) {
    lossy.send_frames(0, 1, 10);
    lossy.run_for(1ms);
  }
  const AirtimeCosts costs = lossy.get_base_costs(0);
  const double failure_count = costs.failed_handshakes / 102.0us;
  EXPECT_NEAR(failure_count / (failure_count + costs.overhead / 208.0us), 0.4, 0.04);
}

TEST(Handshake, JammerIgnoresTheCts) {
  HandshakeSite site({0, 80, 200});
  site.network->start_fault(0, {{.action = FaultAction::jam, .rate = 0.5}, {2}});
  site.send_frames(0, 1, 256);
  site.run_for(100ms);
  site.send_frames(0, 1, 256);
  site.run_for(1s);
  EXPECT_GT(site.get_base_costs(0).collided, 0s);
}

}  // namespace
}  // namespace ridgecast::testbed
