// Rules 15 and 16.

#include <gmock/gmock.h>

#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

/// One pole with the steps of edge-rates.toml, and phones at `phone_offsets` on the x axis.
struct RateSite : TestSite {
  explicit RateSite(const std::vector<double>& phone_offsets) : TestSite({0}) {
    plan.settings.access.unicast_mbps = 100;
    plan.settings.access.rate_steps = {{20, 2}, {30, 1}, {40, 0.5}};
    for (const double x : phone_offsets) add_node(DeviceRole::phone, {{0s, {x, 0}}});
  }

  /// Returns the busy time that `count` frames of 1,250 bytes, headers included, cause at the
  /// sender.
  Duration measure_airtime(NodeIndex sender, NodeIndex destination, std::size_t count = 10) {
    const FaceId face = sender == 0 ? 1 : 0;
    const Duration before = get_port(sender, face).statistics.busy_time;
    send_frames(sender, destination, count, face, 1250 - 64);
    run_for(100ms);
    return get_port(sender, face).statistics.busy_time - before;
  }
};

TEST(RateSteps, ApplyTheFirstDistanceThatIsNotExceededInBothDirections) {
  RateSite site({20, 20.1, 40, 49});
  site.start_network();
  for (const auto& [phone, frames_time] :
       {std::pair{1U, 500us}, {2U, 1000us}, {3U, 2000us}, {4U, 2000us}}) {
    EXPECT_EQ(site.measure_airtime(0, phone), 80us + frames_time) << phone;
    EXPECT_EQ(site.measure_airtime(phone, 0), 80us + frames_time) << phone;
  }
  EXPECT_THAT(site.received_counts, ElementsAre(40, 10, 10, 10, 10));
}

TEST(RateSteps, DoNotApplyToBroadcastsOrBetweenPhones) {
  RateSite site({1, 2});
  site.plan.settings.access.broadcast_mbps = 50;
  site.start_network();
  EXPECT_EQ(site.measure_airtime(1, 2), 80us + 1000us);
  EXPECT_EQ(site.measure_airtime(0, kAllNodes, 1), 20us + 200us);
}

TEST(RateSteps, CountInTheAirtimeAccount) {
  RateSite site({35});
  site.plan.settings.duration = 100ms;
  site.start_network();
  site.measure_airtime(0, 1);
  EXPECT_EQ(site.get_base_costs(0).delivered, 2000us);
  EXPECT_EQ(site.get_base_costs(0).total, 2080us);
}

TEST(RateSteps, PoleReadsTheRateOfItsLatestUnicastEvenWithoutTransmitStatus) {
  RateSite site({10});
  site.plan.settings.access.has_transmit_status = false;
  site.add_node(DeviceRole::phone, {{0s, {25, 0}}, {1s, {35, 0}}});
  site.start_network();
  const auto& stations = site.get_port(0, 1).statistics.stations;
  site.measure_airtime(0, 1);
  site.measure_airtime(0, 2);
  const auto near_station = FieldsAre(to_link_address(1), 0, 0, 200);
  site.run_for(1s);
  EXPECT_THAT(stations, ElementsAre(near_station, FieldsAre(to_link_address(2), 0, 0, 100)));
  site.measure_airtime(0, 2);
  EXPECT_THAT(stations, ElementsAre(near_station, FieldsAre(to_link_address(2), 0, 0, 50)));
}

TEST(AccessEdca, RejectsParametersOutsideTheBounds) {
  const auto with_pole_queue = [](EdcaParameters queue) {
    AccessEdca edca = kAccessEdca;
    edca.pole[2] = queue;
    return edca;
  };
  EXPECT_TRUE(is_within_bounds(with_pole_queue({1, 7, 7})));
  for (const EdcaParameters queue :
       {EdcaParameters{0, 7, 7}, {16, 7, 7}, {1, 3, 7}, {1, 15, 7}, {1, 8, 15}, {1, 7, 100}}) {
    EXPECT_FALSE(is_within_bounds(with_pole_queue(queue)));
  }
  EXPECT_TRUE(is_within_bounds({kAccessEdca.pole, {2, 7, 7}}));
  EXPECT_FALSE(is_within_bounds({kAccessEdca.pole, {1, 7, 7}}));
  EXPECT_FALSE(is_within_bounds({kAccessEdca.pole, {2, 3, 7}}));
}

TEST(AccessEdca, AppliesOnlyToAccessRadios) {
  RateSite site({10});
  site.start_network();
  const auto get_table = [&](NodeIndex node, FaceId face) {
    return &static_cast<const Radio&>(site.get_port(node, face)).access.get_parameters();
  };
  EXPECT_EQ(get_table(0, 0), &kDefaultEdca);
  EXPECT_EQ(get_table(0, 1), &kAccessEdcaTables.pole);
  EXPECT_EQ(get_table(1, 0), &kAccessEdcaTables.phone);
}

TEST(AccessEdca, AnEtsiSiteHasNoSecondVideoQueue) {
  RateSite site({10});
  site.plan.settings.access.has_etsi_minimums = true;
  site.start_network();
  const auto get_table = [&](NodeIndex node, FaceId face) {
    return static_cast<const Radio&>(site.get_port(node, face)).access.get_parameters();
  };
  EXPECT_THAT(get_table(0, 1), ElementsAre(FieldsAre(1, 7, 15), FieldsAre(3, 15, 1023),
                                           FieldsAre(7, 15, 1023), FieldsAre(2, 15, 15)));
  EXPECT_THAT(get_table(1, 0)[kBestEffortQueue], FieldsAre(3, 63, 1023));
}

TEST(AccessEdca, SetsTheIdleWaitAndBothWindows) {
  static constexpr EdcaTable kTable{{{}, {3, 63, 127}}};
  ChannelAccess access;
  access.set_parameters(kTable);
  ModelRandom random(1);
  const auto measure_range = [&] {
    std::vector<RadioTime> ends(10'000);
    for (RadioTime& end : ends) {
      access.start_countdown(kBestEffortQueue, 0s, random);
      end = access.get_countdown_end(kBestEffortQueue);
    }
    return std::ranges::minmax(ends);
  };
  EXPECT_THAT(measure_range(), FieldsAre(43us, 43us + 63 * 9us));
  access.double_window(kBestEffortQueue);
  access.double_window(kBestEffortQueue);
  EXPECT_THAT(measure_range(), FieldsAre(43us, 43us + 127 * 9us));
}

}  // namespace
}  // namespace ridgecast::testbed
