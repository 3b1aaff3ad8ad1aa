#include <gmock/gmock.h>

#include "testbed/radio/channel_selection.hpp"
#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;

/// Returns the share of 10 s of broadcasts that arrive.
double measure_delivery(TestSite& site, NodeIndex sender, NodeIndex receiver) {
  constexpr int kFrameCount = 2000;
  site.received_counts[receiver] = 0;
  for (int frame = 0; frame < kFrameCount; ++frame) {
    site.send_frames(sender, kAllNodes);
    site.run_for(5ms);
  }
  return static_cast<double>(site.received_counts[receiver]) / kFrameCount;
}

void start_fault(TestSite& site, FaultAction action, double rate, std::vector<NodeIndex> targets) {
  site.network->start_fault(0, {{.action = action, .rate = rate}, std::move(targets)});
}

TEST(ChannelSelection, PoleTakesChannelWhoseNearestUserIsFarthest) {
  TestSite site({0, 100, 200, 10, 190});
  site.plan.settings.access_channel_count = 3;
  EXPECT_THAT(assign_pole_channels(site.plan), ElementsAre(1, 2, 3, 3, 1));
}

TEST(ChannelSelection, A2GhzChannelHasTwiceTheInterferenceRange) {
  const auto is_airtime_shared = [](double distance_m, std::uint16_t channel) {
    TestSite site({0, distance_m});
    for (const double x : {0.0, distance_m}) site.add_node(DeviceRole::phone, {{0s, {x, 0}}});
    site.plan.settings.access_2ghz_channel_count = 1;
    site.plan.pole_channels = {channel, channel};
    site.start_idle_network();
    for (const NodeIndex pole : {0, 1}) {
      site.send_frames(pole, pole + 2, 30, 1);
      site.run_for(100us);
    }
    site.run_for(50ms);
    EXPECT_THAT(site.received_counts, ElementsAre(0, 0, 30, 30));
    return site.receptions.back().time - site.receptions.front().time > 2ms;
  };
  EXPECT_TRUE(is_airtime_shared(139, 1));
  EXPECT_FALSE(is_airtime_shared(141, 1));
  EXPECT_FALSE(is_airtime_shared(139, 2));
}

TEST(ChannelSelection, WalkingPhoneRetunesToNearestPoleAndReceivesNothingMeanwhile) {
  TestSite site({0, 41});
  const NodeIndex phone = site.add_node(DeviceRole::phone, {{0s, {0, 0}}, {4s, {40, 0}}});
  site.start_network();
  site.run_for(2150ms);
  site.send_frames(1, kAllNodes, 1, 1);
  site.send_frames(phone, 1);
  site.run_for(100ms);
  EXPECT_THAT(site.received_counts, ElementsAre(0, 0, 0));
  site.run_for(100ms);
  site.send_frames(1, kAllNodes, 1, 1);
  site.run_for(2s);
  EXPECT_THAT(site.received_counts, ElementsAre(0, 1, 1));
  EXPECT_THAT(site.retune_times, ElementsAre(2300ms));
}

TEST(ChannelSelection, PhoneLeavesKilledPausedAndPartitionedPoles) {
  TestSite site({0, 10, 20, 30});
  const NodeIndex phone = site.add_node(DeviceRole::phone, {{0s, {0, 0}}});
  site.start_network();
  const auto expect_channel = [&](unsigned channel) {
    site.run_for(1s);
    EXPECT_EQ(site.get_port(phone).medium_index, channel);
  };
  site.network->set_power_state(0, PowerState::killed);
  expect_channel(2);
  site.network->set_power_state(1, PowerState::paused);
  expect_channel(3);
  start_fault(site, FaultAction::partition, 0, {2});
  expect_channel(4);
  site.network->set_power_state(3, PowerState::killed);
  expect_channel(4);
  site.network->set_power_state(0, PowerState::running);
  expect_channel(1);
}

TEST(ChannelSelection, PhoneWithoutPoleFollowsNearestPhoneThatHasOne) {
  TestSite site({0, 200});
  site.add_node(DeviceRole::phone, {{0s, {40, 0}}});
  site.add_node(DeviceRole::phone, {{0s, {160, 0}}});
  const NodeIndex phone = site.add_node(DeviceRole::phone, {{0s, {120, 0}}});
  site.start_network();
  EXPECT_EQ(site.get_port(phone).medium_index, 2);
}

TEST(SiteNetwork, SingleRadioPutsPhonesOnTheBackbone) {
  TestSite site({0});
  site.plan.settings.access_channel_count = 0;
  const NodeIndex phone = site.add_node(DeviceRole::phone, {{0s, {80, 0}}});
  site.start_network();
  EXPECT_EQ(site.network->get_ports(0).size(), 1);
  EXPECT_TRUE(site.get_port(0).device.properties.is_access);
  EXPECT_EQ(measure_delivery(site, 0, phone), 1);
}

TEST(SiteNetwork, UplinkHasItsRateDelayAndQueueLimit) {
  TestSite site({0});
  site.plan.settings.uplink.emplace();
  site.plan.uplink_pole = 0;
  site.plan.nodes[site.add_node(DeviceRole::uplink, {{}})].is_offsite = true;
  site.start_network();
  site.send_frames(1, 0, 300);
  site.run_for(1s);
  ASSERT_EQ(site.received_counts[0], 256);
  EXPECT_EQ(site.receptions.back().time, 256 * 1120us + 40ms);
  EXPECT_EQ(site.receptions.back().face, 2);
}

TEST(Faults, PauseKeepsTheQueueAndKillDiscardsIt) {
  for (const PowerState state : {PowerState::paused, PowerState::killed}) {
    TestSite site({0, 10});
    site.start_network();
    site.send_frames(0, 1, 64);
    site.run_for(1ms);
    site.network->set_power_state(0, state);
    site.send_frames(1, 0);
    site.run_for(1s);
    EXPECT_THAT(site.received_counts, ElementsAre(0, 0));
    site.network->set_power_state(0, PowerState::running);
    site.run_for(1s);
    EXPECT_THAT(site.received_counts, ElementsAre(0, state == PowerState::paused ? 64 : 0));
  }
}

TEST(Faults, PartitionSeparatesTargetsFromOtherNodesOnly) {
  TestSite site({0, 10, 20});
  site.start_network();
  start_fault(site, FaultAction::partition, 0, {0, 1});
  EXPECT_EQ(measure_delivery(site, 0, 1), 1);
  EXPECT_EQ(measure_delivery(site, 0, 2), 0);
  EXPECT_EQ(measure_delivery(site, 2, 0), 0);
  site.network->end_fault(0);
  EXPECT_EQ(measure_delivery(site, 0, 2), 1);
}

TEST(Faults, LossAppliesToAndFromTargets) {
  TestSite site({0, 10, 20});
  site.start_network();
  start_fault(site, FaultAction::loss, 0.6, {0});
  EXPECT_NEAR(measure_delivery(site, 0, 1), 0.4, 0.06);
  EXPECT_NEAR(measure_delivery(site, 1, 0), 0.4, 0.06);
  EXPECT_EQ(measure_delivery(site, 1, 2), 1);
}

TEST(Faults, JamOccupiesEachChannelOfItsTarget) {
  TestSite site({0, 300});
  site.start_network();
  start_fault(site, FaultAction::jam, 0.4, {0});
  site.run_for(20s);
  site.network->end_fault(0);
  site.run_for(20s);
  for (const Port* port : site.network->get_ports(0)) {
    EXPECT_NEAR(to_seconds(port->statistics.busy_time), 8, 0.4);
  }
  EXPECT_EQ(site.get_port(1).statistics.busy_time, 0s);
  EXPECT_TRUE(site.list_events<AirtimeSample>(0).empty());
}

TEST(Faults, CorruptAltersTheBytesOfItsShareOfFrames) {
  TestSite site({0, 10});
  site.start_network();
  start_fault(site, FaultAction::corrupt, 0.25, {0});
  EXPECT_EQ(measure_delivery(site, 0, 1), 1);
  Bytes original;
  encode_frame({{}, site.payload}, original);
  double altered_count = 0;
  for (const Notification& reception : site.receptions) {
    const ModelFrame& frame = reception.frames->front();
    if (!frame.is_altered) continue;
    ++altered_count;
    EXPECT_EQ(frame.contents->fragment.size(), original.size());
    EXPECT_FALSE(std::ranges::equal(frame.contents->fragment, original));
  }
  EXPECT_NEAR(altered_count / site.receptions.size(), 0.25, 0.03);
}

}  // namespace
}  // namespace ridgecast::testbed
