// Rule 11.

#include <gmock/gmock.h>

#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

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

  void request_all_moves(NodeIndex pole) {
    for (NodeIndex node = 0; node <= plan.nodes.size(); ++node)
      network->request_station_move(pole, node);
    run_for(1s);
  }
};

TEST(Stations, FullPoleSendsPhonesToTheNextOneUntilAStationLeaves) {
  StationSite site({0, 30, 200}, 0);
  site.plan.settings.access.max_stations = 2;
  site.add_node(DeviceRole::phone, {{1s, {0, 0}}, {1001ms, {200, 0}}});
  for (int index = 0; index < 4; ++index) site.add_node(DeviceRole::phone, {{}});
  site.start_network();
  EXPECT_THAT(site.list_poles(), ElementsAre(0, 0, 1, 1, kNoPole));
  site.run_for(2s);
  EXPECT_THAT(site.list_poles(), ElementsAre(2, 0, 0, 1, 1));
  EXPECT_THAT(site.list_events<PoleSelected>(7),
              ElementsAre(testing::FieldsAre(std::nullopt), testing::FieldsAre(1)));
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

TEST(Stations, TheSameFourPhonesInFiveObeyAMoveAndReturnAfterOneMinute) {
  StationSite site({0, 40, 30}, 500);
  site.start_network();
  site.request_all_moves(1);
  EXPECT_EQ(site.count_stations(0), 500);
  site.request_all_moves(0);
  const std::size_t moved_count = site.count_stations(2);
  EXPECT_NEAR(moved_count, 400, 30);
  site.request_all_moves(0);
  site.run_for(58s);
  EXPECT_EQ(site.count_stations(2), moved_count);
  site.run_for(1s);
  EXPECT_EQ(site.count_stations(0), 500);
}

TEST(Stations, MoveNeedsRoomAndEndsOutOfRange) {
  StationSite site({0, 45}, 0);
  site.plan.settings.access.max_stations = 20;
  for (int index = 0; index < 20; ++index)
    site.add_node(DeviceRole::phone, {{2s, {0, 0}}, {3s, {-10, 0}}});
  for (int index = 0; index < 15; ++index) site.add_node(DeviceRole::phone, {{0s, {45, 0}}});
  site.start_network();
  site.request_all_moves(0);
  EXPECT_EQ(site.count_stations(0), 15);
  site.run_for(3s);
  EXPECT_EQ(site.count_stations(0), 20);
}

}  // namespace
}  // namespace ridgecast::testbed
