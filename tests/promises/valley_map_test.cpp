#include <fmt/format.h>
#include <gmock/gmock.h>

#include "alert_log.hpp"
#include "simulation.hpp"

namespace ridgecast::testbed {
namespace {

using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

/// A camera stands at pole 2 and the operator at pole 0. The fault starts 5 s after the map opens.
class ValleyMapTest : public testing::Test {
 protected:
  static constexpr Duration kFaultTime = 15s;

  /// Returns "LABEL CAUSE" for each alert that appeared, and checks that it did so within 10 s.
  std::vector<std::string> list_alerts(int column_count, int row_count, std::string_view fault) {
    const std::string text = fmt::format(R"(
      duration_s = 30
      relays.grid = {{ columns = {}, rows = {}, spacing_m = 60, jitter_m = 2 }}
      cameras = [{{ name = "/site/live", pole = "pole-2" }}]
      audience = [{{ count = 6, watch = ["/site/live"], start_s = [5, 8] }}]
      faults = [{{ at_s = {}, {} }}])",
                                         column_count, row_count, kFaultTime / 1s, fault);
    simulate_and_check(build_test_plan(parse_scenario(text)), create_telemetry_factory(log));
    std::vector<std::string> alerts;
    for (const auto& [label, alert, period] : log.alerts) {
      alerts.push_back(label + " " + boost::describe::enum_to_string(alert.cause, ""));
      EXPECT_GT(period.start / 1s, kFaultTime / 1s) << alerts.back();
      EXPECT_LE(period.start / 1s, kFaultTime / 1s + 10) << alerts.back();
    }
    return alerts;
  }

  AlertLog log{.pole = 0, .start = 10s};
};

TEST_F(ValleyMapTest, NamesAJammedPoleBeforeItsTurnToReport) {
  EXPECT_THAT(list_alerts(20, 5, R"(action = "jam", rate = 0.5, target.poles = ["pole-55"])"),
              ElementsAre("pole-55 interference"));
}

TEST_F(ValleyMapTest, NamesALossyPoleAndNotItsNeighbors) {
  EXPECT_THAT(list_alerts(6, 3, R"(action = "loss", rate = 0.7, target.poles = ["pole-10"])"),
              ElementsAre("pole-10 loss"));
}

TEST_F(ValleyMapTest, OrdinaryLossRaisesNoAlert) {
  EXPECT_THAT(list_alerts(6, 3, R"(action = "loss", rate = 0.3, target.role = "relay")"),
              IsEmpty());
}

TEST_F(ValleyMapTest, TellsDeadPolesFromThoseThatTheyCutOff) {
  EXPECT_THAT(
      list_alerts(6, 3, R"(action = "kill", target.poles = ["pole-3", "pole-9", "pole-15"])"),
      UnorderedElementsAre("pole-3 dead_pole", "pole-9 dead_pole", "pole-15 dead_pole",
                           EndsWith(" cut_off")));
  EXPECT_EQ(std::ranges::count_if(log.last_nodes, &telemetry::PoleStatus::is_cut_off), 6);
}

TEST_F(ValleyMapTest, NamesThePoleThatRefusesViewers) {
  simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 30
    relays.positions = [[0, 0], [70, 0], [140, 0]]
    radio.access = { unicast_mbps = 2, broadcast_mbps = 2 }
    media.layer_kbps = [300]
    clips = [{ name = "/site/clip", pole = "pole-0", count = 12, publish_at_s = 3, length_s = 20 }]
    [[audience]]
    count = 20
    zipf = 0
    watch = ["/site/clip"]
    start_s = [10, 22]
    area = { center = [140, 0], radius_m = 5 })")),
                     create_telemetry_factory(log));
  std::erase_if(log.alerts, [](const LoggedAlert& logged) {
    return logged.alert.cause != telemetry::AlertCause::refused_viewers;
  });
  EXPECT_THAT(log.alerts, ElementsAre(testing::Field(&LoggedAlert::label, "pole-2")));
}

TEST_F(ValleyMapTest, NamesADeadCamera) {
  EXPECT_THAT(list_alerts(6, 3, R"(action = "kill", target.content = "/site/live")"),
              ElementsAre("camera-0 dead_camera"));
}

TEST_F(ValleyMapTest, ACameraBehindADeadPoleIsOnlyCutOff) {
  EXPECT_THAT(list_alerts(3, 1, R"(action = "kill", target.poles = ["pole-1"])"),
              UnorderedElementsAre("pole-1 dead_pole", "pole-2 cut_off", "camera-0 cut_off"));
}

TEST_F(ValleyMapTest, NamesDeadPolesSoonAfterItsOwnPoleRestarts) {
  simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 60
    relays.grid = { columns = 20, rows = 10, spacing_m = 60, jitter_m = 2 }
    faults = [{ at_s = 25, action = "kill", target.poles = ["pole-110", "pole-199"] },
              { at_s = 40, for_s = 3, action = "kill", target.poles = ["pole-0"] }])")),
                     create_telemetry_factory(log));
  std::vector<std::string> labels;
  for (const auto& [label, alert, period] : log.alerts) {
    if (period.start < 43s) continue;
    labels.push_back(label);
    EXPECT_EQ(alert.cause, telemetry::AlertCause::dead_pole) << label;
    EXPECT_LE(period.start / 1s, 53) << label;
  }
  EXPECT_THAT(labels, UnorderedElementsAre("pole-110", "pole-199"));
}

}  // namespace
}  // namespace ridgecast::testbed
