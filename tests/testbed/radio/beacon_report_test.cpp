// Rule 17.

#include <gmock/gmock.h>

#include "testbed/radio/test_site.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr NodeIndex kPhone = 5;

/// Phones at x = 4, which are 4, 25, 34, 46 and 56 m from poles on channels 1, 2, 3, 2 and 2.
struct ReportSite : TestSite {
  explicit ReportSite(std::size_t phone_count = 1) : TestSite({0, 29, -30, 50, 60}) {
    plan.pole_channels = {1, 2, 3, 2, 2};
    plan.settings.access.phone_links = PhoneLinks::pole;
    plan.settings.access.obey_ratio = 1;
    for (std::size_t index = 0; index < phone_count; ++index)
      add_node(DeviceRole::phone, {{0s, {4, 0}}});
  }

  void request_report(std::vector<std::uint16_t> channel_ids, NodeIndex phone = kPhone) {
    send_command(0, phone,
                 {.type = StationCommand::Type::measure, .channel_ids = std::move(channel_ids)});
  }
  std::vector<Notification> list_reports() const {
    std::vector<Notification> reports = station_events;
    std::erase_if(reports, [](const Notification& event) {
      return event.type != Notification::Type::beacon_reported;
    });
    return reports;
  }
  std::vector<HeardAccessPoint> get_last_report() const {
    const std::vector<Notification> reports = list_reports();
    return decode_beacon_report(*reports.at(reports.size() - 1).frames->at(0).contents);
  }
};

HeardAccessPoint create_entry(NodeIndex pole, std::uint16_t channel, std::uint16_t distance_m) {
  return {{to_link_address(pole), channel}, distance_m};
}

TEST(BeaconReport, ListsThePolesInRangeOnTheNamedChannelsWithRoundedDistances) {
  ReportSite site;
  site.start_idle_network();
  site.request_report({2});
  site.run_for(1s);
  EXPECT_THAT(site.get_last_report(), ElementsAre(create_entry(1, 2, 30), create_entry(3, 2, 50)));
  site.request_report({3, 1});
  site.run_for(1s);
  EXPECT_THAT(site.get_last_report(), ElementsAre(create_entry(0, 1, 0), create_entry(2, 3, 30)));
  site.network->set_power_state(1, PowerState::killed);
  site.network->start_fault(0, {{FaultAction::partition}, {3}});
  site.request_report({2});
  site.run_for(1s);
  EXPECT_THAT(site.get_last_report(), ElementsAre());
  EXPECT_TRUE(site.receptions.empty());
}

TEST(BeaconReport, ArrivesAfter110MillisecondsForEachChannelAndCostsControlAirtime) {
  ReportSite site;
  site.start_idle_network();
  site.request_report({2, 3, 4});
  site.run_for(1s);
  const Notification report = site.list_reports().at(0);
  EXPECT_EQ(std::tie(report.node, report.face, report.sender), std::tuple(0, 1, kPhone));
  // The request starts at 1 ms, and `delay` takes 1 ms. Both frames take under 365 µs, and the
  // phone backs off once.
  EXPECT_GE(report.time, 332ms);
  EXPECT_LT(report.time, 332365us + kAccessEdca.phone.min_window * kSlotTime);
  // 62 and 99 bytes, with 64 of headers at 150 Mbit/s.
  EXPECT_EQ(site.list_events<AirtimeSample>(0).at(0).control, 80us + 7us);
  EXPECT_EQ(site.list_events<AirtimeSample>(kPhone).at(0).control, 80us + 9us);
}

TEST(BeaconReport, HoldsTheFramesOfBothSidesWhileThePhoneIsAway) {
  for (const Duration dtim : {0ms, 100ms}) {
    ReportSite site(2);
    site.plan.settings.access.dtim = dtim;
    site.plan.settings.access.doze = 200ms;
    site.start_network();
    site.run_for(101ms);
    site.request_report({2, 3});
    site.run_for(1ms);
    site.send_frames(0, kPhone, 3, 1);
    site.send_frames(kPhone, 0, 2);
    site.send_frames(0, kPhone + 1, 1, 1);
    site.send_frames(0, kAllNodes, 1, 1);
    site.run_for(219ms);
    EXPECT_THAT(site.received_counts, ElementsAre(0, 0, 0, 0, 0, 0, 2));
    site.run_for(5ms);
    // The broadcast is lost, and no unicast was attempted in vain.
    EXPECT_THAT(site.received_counts, ElementsAre(2, 0, 0, 0, 0, 3, 2));
    EXPECT_EQ(site.list_reports().size(), 1);
    site.run_for(100ms);
    EXPECT_THAT(site.get_port(0, 1).statistics.stations.at(0),
                FieldsAre(to_link_address(kPhone), 4, 0, testing::_));
  }
}

TEST(BeaconReport, ComesFromExactlyThePhonesThatObeyARequestToMove) {
  ReportSite site(40);
  site.plan.settings.access.obey_ratio = 0.5;
  site.start_idle_network();
  for (NodeIndex phone = kPhone; phone < site.plan.nodes.size(); ++phone)
    site.request_report({2}, phone);
  site.run_for(1s);
  std::set<NodeIndex> reporting_phones;
  for (const Notification& report : site.list_reports()) reporting_phones.insert(report.sender);
  for (NodeIndex phone = kPhone; phone < site.plan.nodes.size(); ++phone)
    site.send_command(0, phone, {StationCommand::Type::move, {{to_link_address(1), 2}}});
  site.run_for(1s);
  EXPECT_NEAR(reporting_phones.size(), 20, 12);
  for (NodeIndex phone = kPhone; phone < site.plan.nodes.size(); ++phone)
    EXPECT_EQ(site.get_port(phone).device.associated_pole == 1, reporting_phones.contains(phone));
}

TEST(BeaconReport, IsAbandonedByAPhoneThatRetunes) {
  ReportSite site;
  site.start_network();
  site.run_for(150ms);
  site.request_report({1, 2, 3, 4, 5, 6});
  site.run_for(10ms);
  site.send_command(0, kPhone, {StationCommand::Type::disassociate});
  site.run_for(300ms);
  site.send_frames(1, kPhone, 1, 1);
  site.run_for(10ms);
  EXPECT_EQ(site.received_counts[kPhone], 1);
  site.run_for(1s);
  EXPECT_TRUE(site.list_reports().empty());
}

}  // namespace
}  // namespace ridgecast::testbed
