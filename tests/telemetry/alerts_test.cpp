#include "telemetry/alerts.hpp"

#include <gmock/gmock.h>

namespace ridgecast::telemetry {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

auto match_alert(std::uint64_t id, AlertCause cause, bool is_critical, const std::string& text) {
  return testing::FieldsAre(NodeId{id}, cause, is_critical, testing::StartsWith(text));
}

/// Returns poles 0 to `count` - 1, each with `report` and linked to the next.
std::vector<PoleStatus> create_chain(std::uint64_t count, const PoleReport& report) {
  std::vector<PoleStatus> poles;
  for (std::uint64_t index = 0; index < count; ++index) {
    PoleReport linked = report;
    if (index > 0) linked.links.push_back({NodeId{index - 1}, report.loss_percent});
    if (index + 1 < count) linked.links.push_back({NodeId{index + 1}, report.loss_percent});
    poles.push_back({.id = NodeId{index}, .label = "p" + std::to_string(index), .report = linked});
  }
  return poles;
}

TEST(AlertsTest, NamesEachPoleWithAProblemAndPutsCriticalOnesFirst) {
  const std::vector<PoleStatus> poles{
      {.id = NodeId{1}, .report = PoleReport{.battery_percent = 20, .loss_percent = 40}},
      {.id = NodeId{2}, .report = PoleReport{.battery_percent = 19}},
      {.id = NodeId{3}, .report = PoleReport{.custody_used_bytes = 95, .custody_limit_bytes = 100}},
      {.id = NodeId{4},
       .report =
           PoleReport{
               .access_busy_percent = 97, .access_transmit_percent = 85, .refusal_count = 9}},
      {.id = NodeId{5}, .report = PoleReport{.battery_percent = 4}},
      {.id = NodeId{6}, .is_silent = true, .has_route = false, .is_dead = true},
      {.id = NodeId{7}, .report = PoleReport{.is_battery_unreadable = true}},
      {.id = NodeId{8}, .is_stale = true, .report = PoleReport{.battery_percent = 4}},
      {.id = NodeId{9}}};
  EXPECT_THAT(
      find_alerts(poles, 0s),
      ElementsAre(match_alert(6, AlertCause::dead_pole, true, "Silent"),
                  match_alert(5, AlertCause::battery, true, "Battery at 4%"),
                  match_alert(2, AlertCause::battery, false, "Battery at 19%"),
                  match_alert(3, AlertCause::custody_full, false, "Custody store 95%"),
                  match_alert(4, AlertCause::saturation, false, "Channel 97%"),
                  match_alert(4, AlertCause::refused_viewers, false, "Refused viewers: 9"),
                  match_alert(7, AlertCause::battery_unreadable, false, "Battery unreadable")));
}

TEST(AlertsTest, KeysThatExpireTogetherShareOneAlert) {
  std::vector<PoleStatus> poles = create_chain(8, {});
  for (PoleStatus& pole : poles) pole.key_expires_at = 72h;
  EXPECT_THAT(find_alerts(poles, 23h), IsEmpty());
  EXPECT_THAT(find_alerts(poles, 25h),
              ElementsAre(match_alert(
                  0, AlertCause::key_expiry, false,
                  "Key expires 1970-01-04 00:00 UTC, with p1, p2, p3, p4, p5 and 2 more.")));
  EXPECT_THAT(find_alerts(poles, 73h),
              ElementsAre(match_alert(0, AlertCause::key_expiry, true, "Key expired")));
}

TEST(AlertsTest, ABusyBackboneIsInterferenceUnlessThePolesOwnFramesExplainIt) {
  PoleReport report{.backbone_busy_percent = 60,
                    .backbone_sustained_percent = 60,
                    .backbone_transmit_percent = 2};
  EXPECT_THAT(
      find_alerts(create_chain(5, report), 0s),
      ElementsAre(match_alert(2, AlertCause::interference, false, "Interference on the backbone")));
  report.backbone_transmit_percent = 12;
  EXPECT_THAT(find_alerts(create_chain(5, report), 0s), IsEmpty());
}

TEST(AlertsTest, FartherPolesExplainLessOfABusyBackbone) {
  std::vector<PoleStatus> poles = create_chain(9, {.backbone_busy_percent = 80,
                                                   .backbone_sustained_percent = 80,
                                                   .backbone_transmit_percent = 12});
  // The middle poles' neighbours within two links would explain it, if all were sensed in turn.
  poles[0].report.value().backbone_transmit_percent =
      poles[8].report.value().backbone_transmit_percent = 40;
  EXPECT_THAT(find_alerts(poles, 0s),
              testing::Contains(testing::Field(&Alert::cause, AlertCause::interference)));

  poles = create_chain(7, {.backbone_busy_percent = 40, .backbone_sustained_percent = 40});
  poles[6].report.value().backbone_transmit_percent = 60;
  EXPECT_THAT(find_alerts(poles, 0s), IsEmpty());
}

TEST(AlertsTest, ANeighborOnTheSameAccessChannelIsNoInterference) {
  std::vector<PoleStatus> poles = create_chain(
      2, {.access_busy_percent = 60, .access_transmit_percent = 10, .access_channel_id = 5660});
  PoleReport& other = poles[1].report.value();
  other.access_busy_percent = 40;
  other.access_transmit_percent = 50;
  EXPECT_THAT(find_alerts(poles, 0s), IsEmpty());

  const auto is_interference =
      ElementsAre(match_alert(0, AlertCause::interference, false, "Interference"));
  other.access_channel_id = 5680;
  EXPECT_THAT(find_alerts(poles, 0s), is_interference);
  other.access_channel_id = 5660;
  poles[0].report.value().access_busy_percent = 85;
  EXPECT_THAT(find_alerts(poles, 0s), is_interference);
}

TEST(AlertsTest, LossIsAttributedToThePoleThatAllLossyLinksShare) {
  EXPECT_THAT(find_alerts(create_chain(3, {.loss_percent = 70, .has_high_loss = true}), 0s),
              ElementsAre(match_alert(1, AlertCause::loss, false, "Links lose 70%")));
}

}  // namespace
}  // namespace ridgecast::telemetry
