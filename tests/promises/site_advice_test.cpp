#include "testbed/report/site_advice.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation.hpp"

namespace ridgecast::testbed {
namespace {

class SiteAdviceTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(output_directory); }

  /// Simulates a camera that only pole 0 reaches, and four viewers `viewer_x` metres east of it.
  void simulate_site(std::string_view positions, int viewer_x) {
    const std::string text = fmt::format(R"(
      duration_s = 24
      relays.positions = [{}]
      power = {{ panel_w = 50, battery_wh = 80, idle_w = 5, transmit_w = 100 }}
      cameras = [{{ name = "/site/live", position = [-60, 0] }}]
      [[audience]]
      count = 4
      watch = ["/site/live"]
      start_s = [8, 9]
      area = {{ center = [{}, 0], radius_m = 5 }})",
                                         positions, viewer_x);
    run_simulation(
        build_test_plan(parse_scenario(text)),
        {.output_directory = output_directory, .is_audit_enabled = false, .thread_count = 1});
    const History history = load_history(output_directory);
    const RunIndex run(history);
    const std::vector<Session> sessions = check_run(run).sessions;
    good_count = std::ranges::count_if(sessions, &Session::is_good);
    advice = compute_site_advice(run, sessions);
  }

  std::filesystem::path output_directory =
      testing::TempDir() + "ridgecast-advice-" + std::to_string(getpid());
  SiteAdvice advice;
  std::ptrdiff_t good_count = 0;
};

TEST_F(SiteAdviceTest, ListsOnlyThePolesThatHaveNoAlternative) {
  using testing::ElementsAre, testing::FieldsAre, testing::IsEmpty;
  simulate_site("[0, 0], [70, 30], [70, -30], [140, 0], [220, 0]", 220);
  EXPECT_THAT(advice.single_points_of_failure,
              ElementsAre(FieldsAre(3, "pole-3", 4, 1, IsEmpty()),
                          FieldsAre(0, "pole-0", 4, 0, ElementsAre("/site/live")),
                          FieldsAre(4, "pole-4", 4, 0, IsEmpty())));
  EXPECT_EQ(advice.next_pole.at(0).benefit, PoleBenefit::redundancy);
  EXPECT_EQ(advice.next_pole.at(0).nearest_pole, "pole-3");
  EXPECT_EQ(advice.batteries.value().front().pole, "pole-4");
  EXPECT_EQ(advice.batteries.value().front().failing_night, 1);
}

TEST_F(SiteAdviceTest, TheSuggestedPoleServesViewersWhoHadNoPath) {
  for (const auto& [positions, viewer_x] :
       {std::pair("[0, 0], [70, 0]", 180), std::pair("[0, 0], [70, 0], [230, 0]", 250)}) {
    simulate_site(positions, viewer_x);
    EXPECT_EQ(good_count, 0);
    const PoleSuggestion best = advice.next_pole.at(0);
    EXPECT_EQ(best.benefit, PoleBenefit::coverage);
    EXPECT_EQ(best.session_count, 4);
    simulate_site(fmt::format("{}, [{}, {}]", positions, best.position.x, best.position.y),
                  viewer_x);
    EXPECT_EQ(good_count, 4);
  }
}

TEST(BatteryForecastTest, ADailyDeficitEmptiesTheBatteryInALaterNight) {
  PowerSettings power{
      .panel_w = 60, .battery_wh = 100, .idle_w = 5, .transmit_w = 4, .load_hours = 5};
  EXPECT_THAT(forecast_battery(power, 0.5), testing::FieldsAre("", 7, 70, 0.3, std::nullopt, 0));
  // A day yields 111 Wh and takes 130 Wh, so the dawns have 30, 11 and -8 Wh.
  power.panel_w = 37;
  EXPECT_THAT(forecast_battery(power, 0.5), testing::FieldsAre("", 7, 70, 0, 3, 0));
}

}  // namespace
}  // namespace ridgecast::testbed
