// Rules 11 and 13.

#include <gmock/gmock.h>

#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

using enum Notification::Type;
using testing::ElementsAre;

struct StationSite : TestSite {
  StationSite(const std::vector<double>& pole_offsets, std::size_t phone_count)
      : TestSite(pole_offsets) {
    plan.settings.access.phone_links = PhoneLinks::pole;
    plan.settings.access.beacon_loss = 1s;
    plan.settings.access.retune = 500ms;
    for (std::size_t index = 0; index < phone_count; ++index) add_node(DeviceRole::phone, {{}});
  }

  std::vector<NodeIndex> list_poles() const {
    std::vector<NodeIndex> poles;
    for (NodeIndex phone = plan.pole_count; phone < plan.nodes.size(); ++phone) {
      poles.push_back(get_port(phone).device.associated_pole);
    }
    return poles;
  }
  std::size_t count_stations(NodeIndex pole) const {
    return std::ranges::count(list_poles(), pole);
  }

  void request_all_moves(NodeIndex pole, const std::vector<NodeIndex>& targets) {
    StationCommand command{StationCommand::Type::move};
    for (const NodeIndex target : targets)
      command.candidates.push_back({to_link_address(target), get_port(target, 1).medium_index});
    for (NodeIndex node = 0; node <= plan.nodes.size(); ++node) send_command(pole, node, command);
    run_for(1s);
  }
  /// Returns the times, in milliseconds, at which `pole` was told of `type`.
  std::vector<long> list_event_times(NodeIndex pole, Notification::Type type) const {
    std::vector<long> times;
    for (const Notification& event : station_events) {
      if (event.node == pole && event.type == type) times.push_back(event.time / 1ms);
    }
    return times;
  }
  void enable_power_save() {
    plan.settings.access.dtim = 100ms;
    plan.settings.access.doze = 200ms;
  }
};

TEST(Stations, EachRefusalCostsARetuneAndThePoleIsAvoidedForOneMinute) {
  StationSite site({0, 20, 40}, 3);
  site.plan.settings.access.max_stations = 1;
  site.start_network();
  site.run_for(1s);
  EXPECT_THAT(site.list_poles(), ElementsAre(0, 1, kNoPole));
  site.run_for(59s);
  EXPECT_THAT(site.list_poles(), ElementsAre(0, 1, 2));
  EXPECT_THAT(site.list_event_times(1, station_associated), ElementsAre(601));
  EXPECT_THAT(site.list_event_times(2, station_associated), ElementsAre(1101));
  EXPECT_THAT(site.list_events<AssociationRefused>(5), ElementsAre(testing::FieldsAre(0)));
  EXPECT_EQ(site.list_events<RefusalEnded>(5).size(), 1);
  // The phone tries the nearest pole again, and returns to the slot that it still holds.
  site.run_for(2s);
  EXPECT_THAT(site.list_event_times(1, station_associated), ElementsAre(601, 61101));
}

TEST(Stations, ADepartedPhoneKeepsItsSlotUntilTheInactivityTimerExpires) {
  StationSite site({0, 200}, 0);
  site.plan.settings.access.max_stations = 1;
  site.add_node(DeviceRole::phone, {{1s, {0, 0}}, {1001ms, {200, 0}}});
  site.add_node(DeviceRole::phone, {{}});
  site.start_network();
  site.run_for(61s);
  EXPECT_THAT(site.list_poles(), ElementsAre(1, kNoPole));
  site.run_for(1s);
  EXPECT_THAT(site.list_poles(), ElementsAre(1, 0));
  EXPECT_THAT(site.list_event_times(0, station_disassociated), ElementsAre(61101));
}

TEST(Stations, DisassociationDropsHeldFramesAndCountsAsARefusal) {
  StationSite site({0, 30}, 1);
  site.enable_power_save();
  site.start_network();
  site.run_for(1s);
  site.send_frames(0, 2, 10, 1);
  site.send_command(0, 2, {StationCommand::Type::disassociate});
  EXPECT_EQ(site.queue_depths[0], 0);
  EXPECT_THAT(site.list_event_times(0, station_disassociated), ElementsAre(1001));
  site.run_for(59s);
  EXPECT_THAT(site.list_poles(), ElementsAre(1));
  EXPECT_EQ(site.received_counts[2], 0);
}

TEST(Stations, PhonesAssociateAgainWithARestartedPole) {
  StationSite site({0}, 1);
  site.start_network();
  site.run_for(1s);
  site.network->set_power_state(0, PowerState::killed);
  site.run_for(200ms);
  site.network->set_power_state(0, PowerState::running);
  site.run_for(1s);
  EXPECT_THAT(site.list_event_times(0, station_associated), ElementsAre(101, 1801));
}

TEST(Stations, PhoneNoticesADeadPoleAfterTheBeaconLossTimeAndThenRetunes) {
  for (const unsigned channel_count : {1, 12}) {
    StationSite site({0, 30}, 1);
    site.plan.settings.access_channel_count = channel_count;
    site.start_network();
    site.run_for(2s);
    site.network->set_power_state(0, PowerState::killed);
    site.run_for(2s);
    EXPECT_THAT(site.list_poles(), ElementsAre(1));
    site.network->set_power_state(1, PowerState::killed);
    site.run_for(2s);
    EXPECT_THAT(site.list_poles(), ElementsAre(kNoPole));
    EXPECT_THAT(site.retune_times, ElementsAre(3500ms, 5s));
  }
}

TEST(Stations, PhoneKeepsAPoleThatReturnsWithinTheBeaconLossTime) {
  StationSite site({0, 30}, 1);
  site.start_network();
  site.network->set_power_state(0, PowerState::paused);
  site.run_for(900ms);
  site.network->set_power_state(0, PowerState::running);
  site.run_for(2s);
  EXPECT_TRUE(site.retune_times.empty());
}

TEST(Stations, PhoneExchangesFramesOnlyWithItsOwnPole) {
  StationSite site({0, 30}, 2);
  site.plan.settings.access_channel_count = 1;
  site.start_network();
  for (const auto& [sender, destination] : {std::pair<NodeIndex, NodeIndex>(2, kAllNodes),
                                            {2, 1},
                                            {2, 3},
                                            {1, kAllNodes},
                                            {1, 2},
                                            {0, kAllNodes}}) {
    site.send_frames(sender, destination, 1, sender < 2 ? 1 : 0);
    site.run_for(100ms);
  }
  // Pole 0 hears its phone and pole 1; each of the others hears only pole 0.
  EXPECT_THAT(site.received_counts, ElementsAre(2, 1, 1, 1));
}

TEST(Stations, TheSameShareOfPhonesObeysAMoveAndReturnsAfterOneMinute) {
  StationSite site({0, 40, 30, 20}, 200);
  site.plan.settings.access.obey_ratio = 0.5;
  site.start_network();
  site.run_for(1s);
  site.request_all_moves(1, {2});
  EXPECT_EQ(site.count_stations(0), 200);
  site.request_all_moves(0, {1, 2});
  const std::size_t moved_count = site.count_stations(2);
  EXPECT_NEAR(moved_count, 100, 25);
  site.request_all_moves(0, {1, 2});
  site.run_for(58s);
  EXPECT_EQ(site.count_stations(0), 200 - moved_count);
  site.run_for(1s);
  EXPECT_EQ(site.count_stations(0), 200);
  EXPECT_EQ(site.received_counts[4], 0);
}

TEST(Stations, AMoveNeedsACandidateInRangeAndEndsOutOfRange) {
  StationSite site({0, 45, 100}, 0);
  site.plan.settings.access.obey_ratio = 1;
  site.add_node(DeviceRole::phone, {{4s, {0, 0}}, {5s, {-10, 0}}});
  site.start_network();
  site.request_all_moves(0, {2});
  EXPECT_THAT(site.list_poles(), ElementsAre(0));
  site.request_all_moves(0, {2, 1});
  EXPECT_THAT(site.list_poles(), ElementsAre(1));
  site.run_for(4s);
  EXPECT_THAT(site.list_poles(), ElementsAre(0));
}

TEST(PowerSave, FramesForADozingPhoneWaitForTheBeaconOutsideTheQueue) {
  StationSite site({0}, 2);
  site.enable_power_save();
  site.start_network();
  site.run_for(1s);
  site.send_frames(1, 0);
  site.run_for(1ms);
  // Start just after a beacon, and hold more frames than the queue has room for.
  const auto& radio = static_cast<const Radio&>(site.get_port(0, 1));
  site.run_for(round_time(radio.dtim_phase) + 1ms);
  site.send_frames(0, 2, 400, 1);
  site.send_frames(0, 1, 1, 1);
  site.run_for(95ms);
  EXPECT_THAT(site.received_counts, ElementsAre(1, 1, 0));
  EXPECT_EQ(site.queue_depths[0], 400);
  site.run_for(60ms);
  EXPECT_THAT(site.received_counts, ElementsAre(1, 1, 400));
  EXPECT_EQ(site.list_event_times(0, frames_held).size(), 1);
  EXPECT_EQ(site.list_event_times(0, frames_released).size(), 1);
  // The wake frame: 20 + 60 microseconds, and 124 bytes at 150 Mbit/s.
  site.run_for(1s);
  EXPECT_EQ(site.list_events<AirtimeSample>(2).at(0).control, 87us);
}

TEST(PowerSave, APhonesOwnFrameWakesItBeforeTheBeacon) {
  StationSite site({0}, 1);
  site.enable_power_save();
  site.plan.settings.access.dtim = 1000s;
  site.start_network();
  site.run_for(1s);
  site.send_frames(0, 1, 3, 1);
  site.run_for(10ms);
  EXPECT_EQ(site.received_counts[1], 0);
  site.send_frames(1, 0);
  site.run_for(199ms);
  site.send_frames(0, 1, 1, 1);
  site.run_for(5ms);
  EXPECT_EQ(site.received_counts[1], 4);
}

TEST(PowerSave, FramesForAPhoneThatLeftWhileDozingCostNoAirtimeAndExpire) {
  StationSite site({0, 200}, 0);
  site.enable_power_save();
  site.add_node(DeviceRole::phone, {{1s, {0, 0}}, {1001ms, {200, 0}}});
  site.start_network();
  site.run_for(2s);
  site.send_frames(0, 2, 3, 1);
  site.run_for(9900ms);
  EXPECT_EQ(site.queue_depths[0], 3);
  site.run_for(300ms);
  EXPECT_EQ(site.queue_depths[0], 0);
  EXPECT_TRUE(site.list_events<AirtimeSample>(0).empty());
}

TEST(Backbone, ASecondChannelGivesPolesAndPublishersAnIndependentRadio) {
  TestSite site({0, 50});
  const NodeIndex camera = site.add_node(DeviceRole::publisher, {{}});
  site.plan.settings.backbone_channel_count = 2;
  site.start_idle_network();
  EXPECT_TRUE(site.get_port(0, 2).device.properties.is_backbone_radio());
  site.send_frames(0, 1, 1, 0);
  site.send_frames(camera, 1, 1, 1);
  site.run_for(10ms);
  ASSERT_EQ(site.receptions.size(), 2);
  EXPECT_EQ(site.receptions[0].time, site.receptions[1].time);
  EXPECT_EQ(site.receptions[1].face, 2);
}

}  // namespace
}  // namespace ridgecast::testbed
