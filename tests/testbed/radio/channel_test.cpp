#include <gmock/gmock.h>

#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;

constexpr FaceId kAccessFace = 1;

TEST(Channel, BroadcastReachesRadiosInRangeAfterAirtimeAndDelay) {
  TestSite site({0, 90, 91});
  site.start_idle_network();
  site.send_frames(0, kAllNodes);
  site.run_for(10ms);
  EXPECT_THAT(site.received_counts, ElementsAre(0, 1, 0));
  EXPECT_EQ(site.receptions.at(0).time, 1ms + 20us + 217us + 1ms);
}

TEST(Channel, AggregateTakesItsReceiversFramesFromAnywhereInTheQueue) {
  TestSite site({0, 10, 20});
  site.start_idle_network();
  site.send_frames(0, 1, 40);
  site.send_frames(0, 2, 3);
  site.send_frames(0, 1, 40);
  site.run_for(10ms);
  std::vector<std::pair<int, int>> aggregates;
  aggregates.reserve(site.receptions.size());
  for (const Notification& reception : site.receptions) {
    aggregates.emplace_back(reception.node, reception.frames->size());
  }
  EXPECT_THAT(aggregates, ElementsAre(std::pair(1, 64), std::pair(2, 3), std::pair(1, 16)));
  EXPECT_EQ(site.receptions.at(0).time, 1ms + 20us + 1874us + 60us + 1ms);
}

TEST(Channel, FullQueueDropsFramesAndReportsThemAsDrained) {
  TestSite site({0, 10});
  site.start_idle_network();
  site.send_frames(0, 1, 300);
  site.run_for(50ms);
  EXPECT_EQ(site.received_counts[1], 256);
  EXPECT_EQ(site.queue_depths[0], 0);
}

TEST(Channel, HiddenSenderDestroysOnlyTheFramesThatItOverlaps) {
  TestSite site({0, 80, 200});
  site.start_idle_network();
  site.send_frames(0, 1, 64);
  site.run_for(500us);
  site.send_frames(2, kAllNodes);  // From 500 to 737 us: frames 16 to 24, of 29.28 us each.
  site.run_for(1s);
  ASSERT_EQ(site.receptions.size(), 2);
  EXPECT_EQ(site.receptions[1].frames->size(), 9);
  const auto& sample = std::get<AirtimeSample>(site.history.events.at(0).data);
  EXPECT_EQ(sample.unicast_attempt_count, 73);
  EXPECT_EQ(sample.unicast_collision_count, 9);
  EXPECT_EQ(sample.data, 2 * 80us + 2137us);
  EXPECT_THAT(
      site.network->sum_ledgers().format_csv(),
      testing::HasSubstr("backbone,unicast,data,none,false,0.002,2,73,9,102200,64,9,0,0,0"));
}

TEST(Channel, RadioDefersToSenderWithinInterferenceRange) {
  TestSite site({0, 65, 130});
  site.start_idle_network();
  site.send_frames(0, kAllNodes);
  site.run_for(100us);
  site.send_frames(2, kAllNodes);
  site.run_for(10ms);
  EXPECT_THAT(site.received_counts, ElementsAre(0, 2, 0));
}

TEST(Channel, RadiosThatStartTogetherHearNothing) {
  TestSite site({0, 10, 20});
  site.start_idle_network();
  site.send_frames(0, kAllNodes);
  site.send_frames(1, kAllNodes);
  site.run_for(10ms);
  EXPECT_THAT(site.received_counts, ElementsAre(0, 0, 0));
}

TEST(Channel, StatisticsShowRetriesAndBusyTimeOnlyAfterRefresh) {
  TestSite site({0, 100});
  site.start_idle_network();
  site.send_frames(0, 1);
  site.run_for(98ms);
  EXPECT_EQ(site.queue_depths[0], 0);
  const LinkStatistics& statistics = site.get_port(0).statistics;
  EXPECT_TRUE(statistics.stations.empty());
  site.run_for(1ms);
  EXPECT_THAT(statistics.stations,
              ElementsAre(testing::FieldsAre(to_link_address(1), 8, 8, testing::_)));
  EXPECT_EQ(statistics.busy_time, 874us);
  EXPECT_EQ(site.get_port(1).statistics.busy_time, 874us);
}

TEST(Channel, DriverWithoutTransmitStatusCountsNoAttempts) {
  TestSite site({0, 100});
  site.plan.settings.backbone.has_transmit_status = false;
  site.start_idle_network();
  site.send_frames(0, 1);
  site.run_for(1s);
  EXPECT_FALSE(site.get_port(0).device.has_transmit_status);
  EXPECT_TRUE(site.get_port(0).statistics.stations.empty());
  EXPECT_EQ(site.get_port(0).statistics.busy_time, 874us);
}

TEST(Channel, DtimBeaconReleasesAtMostDtimFrames) {
  TestSite site({0});
  site.plan.settings.access.dtim = 100ms;
  site.plan.settings.access.dtim_frames = 50;
  const NodeIndex phone = site.add_node(DeviceRole::phone, {{0s, {10, 0}}});
  site.start_idle_network();
  site.send_frames(0, kAllNodes, 120, kAccessFace);
  while (site.receptions.empty()) site.run_for(1ms);
  site.run_for(50ms);
  for (const std::size_t expected_count : {50, 100, 120}) {
    EXPECT_EQ(site.received_counts[phone], expected_count);
    site.run_for(100ms);
  }
}

TEST(Channel, DtimBufferKeepsNewestBroadcastsUntilTheBeacon) {
  TestSite site({0});
  site.plan.settings.access.dtim = 200ms;
  const NodeIndex phone = site.add_node(DeviceRole::phone, {{0s, {10, 0}}});
  site.start_idle_network();
  site.send_frames(0, kAllNodes, 1, kAccessFace);
  while (site.receptions.empty()) site.run_for(1ms);

  site.send_frames(0, kAllNodes, 10, kAccessFace, 100);
  site.send_frames(0, kAllNodes, 128, kAccessFace);
  site.send_frames(0, phone, 1, kAccessFace);
  site.run_for(190ms);
  EXPECT_EQ(site.received_counts[phone], 2);
  site.run_for(100ms);
  ASSERT_EQ(site.received_counts[phone], 130);
  EXPECT_EQ(site.receptions[2].time - site.receptions[0].time, 200ms);
  EXPECT_EQ(site.receptions[2].frames->front().wire_size, TestSite::kPayloadSize);
}

}  // namespace
}  // namespace ridgecast::testbed
