#include "night/sleep_controller.hpp"

#include <gtest/gtest.h>

#include "directory/announcement.hpp"
#include "directory/records.hpp"
#include "night/sleep_forecast.hpp"
#include "support/test_mesh.hpp"
#include "telemetry/telemetry_service.hpp"

namespace ridgecast::night {
namespace {

constexpr std::size_t kColumnCount = 4;
constexpr std::size_t kPoleCount = 12;
constexpr std::size_t kPublisher = kPoleCount;
constexpr double kSpacing = 50;
constexpr std::uint16_t kRange = 75;
constexpr Duration kTurnLength = 4min;
/// All poles have decided by then.
constexpr Duration kDecisionTime = 110s;

SitePosition get_grid_position(std::size_t pole) {
  const std::size_t row = pole / kColumnCount;
  return {kSpacing * static_cast<double>(pole % kColumnCount), kSpacing * static_cast<double>(row)};
}

double measure_distance(SitePosition first, SitePosition second) {
  return std::hypot(first.x - second.x, first.y - second.y);
}

/// A grid with diagonal links that lose a tenth of their frames, and a publisher at its last pole.
/// Pole 0 has mains power.
class SleepTest : public testing::Test {
 protected:
  SleepTest() {
    for (std::size_t pole = 0; pole < kPoleCount; ++pole) {
      mesh.add_node(NodeRole::relay, {.position = get_grid_position(pole)});
      for (std::size_t other = 0; other < pole; ++other) {
        if (measure_distance(get_grid_position(pole), get_grid_position(other)) < 1.5 * kSpacing)
          mesh.set_link(pole, other, 0.1);
      }
      if (pole > 0) mesh.get_node(pole).set_battery_level(0.5);
    }
    mesh.add_node(NodeRole::publisher);
    mesh.set_link(kPublisher, kPoleCount - 1);
    mesh.set_link(kPublisher, kPoleCount - 2);
    for (std::size_t node = 0; node <= kPublisher; ++node)
      services.try_emplace(node, mesh.get_node(node), telemetry::PoleDetails{});
    mesh.run_for(15s);
  }

  Result<> publish_schedule(int turn_count, const Identity& signer) {
    night_start = mesh.scheduler.now();
    const Schedule schedule{
        1000h, kTurnLength, kRange, {{1000h, 1000h + turn_count * kTurnLength}}};
    return sign_show_document(ShowKind::night, mesh.site.certificate->prefix, 1,
                              encode_schedule(schedule), signer)
        .and_then([&](const std::vector<Buffer>& records) {
          return mesh.get_node(0).get_directory().publish_record(records.front(),
                                                                 signer.certificate->packet);
        });
  }

  void run_until_night_time(Duration time) { mesh.scheduler.run_until(night_start + time); }
  NodeId get_id(std::size_t node) { return mesh.get_config(node).identity->get_id(); }
  bool is_asleep(std::size_t pole) {
    return mesh.get_node(pole).get_sleep_controller().is_asleep();
  }

  std::vector<std::size_t> list_poles(bool are_asleep) {
    std::vector<std::size_t> poles;
    for (std::size_t pole = 0; pole < kPoleCount; ++pole) {
      if (is_asleep(pole) == are_asleep) poles.push_back(pole);
    }
    return poles;
  }

  std::vector<std::size_t> list_custodians() {
    std::vector<std::size_t> poles;
    for (std::size_t pole = 0; pole < kPoleCount; ++pole) {
      if (mesh.get_node(pole).get_custody_used_bytes() > 0) poles.push_back(pole);
    }
    return poles;
  }

  bool is_safe_to_leave() {
    return mesh.get_node(kPublisher).get_producer()->list_publications().at(0).is_safe_to_leave;
  }

  StreamPtr publish_safe_clip() {
    StreamPtr clip = mesh.publish_clip(kPublisher, "/site/clip", {test::make_payloads(0)});
    EXPECT_TRUE(mesh.run_until([this] { return is_safe_to_leave(); }));
    mesh.run_for(30s);
    return clip;
  }

  void expect_coverage() {
    const std::vector<std::size_t> awake = list_poles(false);
    for (int x = 0; x <= 150; x += 10) {
      for (int y = 0; y <= 100; y += 10) {
        // The poles sample their ground at 1/16 of the range.
        ASSERT_TRUE(std::ranges::any_of(awake,
                                        [&](std::size_t pole) {
                                          return measure_distance({1.0 * x, 1.0 * y},
                                                                  get_grid_position(pole)) <=
                                                 kRange * 17.0 / 16;
                                        }))
            << x << ' ' << y;
      }
    }
  }

  test::TestMesh mesh;
  std::map<std::size_t, telemetry::TelemetryService> services;
  TimePoint night_start;
};

TEST_F(SleepTest, TurnsKeepCoverageRoutesAndOneCopyAndMakeNoFurtherCopy) {
  const StreamPtr clip = publish_safe_clip();
  const std::vector<std::size_t> custodians = list_custodians();
  // The custodians are the first to decide, and would all sleep if they could.
  for (const std::size_t pole : custodians) mesh.get_node(pole).set_battery_level(0.35);
  std::map<std::size_t, bool> was_asleep;
  const auto has_slept_for_a_second = [&](std::size_t pole) {
    return std::exchange(was_asleep[pole], is_asleep(pole)) && is_asleep(pole);
  };
  ASSERT_TRUE(publish_schedule(2, mesh.site));
  for (int turn = 0; turn < 2; ++turn) {
    for (Duration time = 0s; time < kTurnLength; time += 1s) {
      run_until_night_time(turn * kTurnLength + time);
      expect_coverage();
      ASSERT_FALSE(
          std::ranges::all_of(custodians, [this](std::size_t pole) { return is_asleep(pole); }));
      if (std::ranges::count_if(custodians, has_slept_for_a_second) > 0) {
        ASSERT_FALSE(is_safe_to_leave());
      }
      if (time != kDecisionTime + 30s) continue;
      EXPECT_GE(list_poles(true).size(), kPoleCount / 3);
      EXPECT_TRUE(
          std::ranges::any_of(custodians, [this](std::size_t pole) { return is_asleep(pole); }));
      for (const std::size_t pole : list_poles(false))
        EXPECT_TRUE(mesh.get_node(pole).get_router().find_route(get_id(kPublisher))) << pole;
      for (const std::size_t pole : list_poles(true))
        EXPECT_FALSE(mesh.get_node(0).get_router().find_route(get_id(pole))) << pole;
      EXPECT_TRUE(mesh.fetch_segment(0, {.stream = clip, .layer_count = 1}));
    }
  }
  run_until_night_time(2 * kTurnLength + 90s);
  EXPECT_TRUE(list_poles(true).empty());
  EXPECT_TRUE(is_safe_to_leave());
  EXPECT_EQ(list_custodians(), custodians);
}

TEST_F(SleepTest, TheEmptiestBatterySleepsFirstAndItsFullerNeighborsStayAwake) {
  mesh.get_node(5).set_battery_level(0.25);
  mesh.get_node(6).set_battery_level(0.9);
  ASSERT_TRUE(publish_schedule(2, mesh.site));
  run_until_night_time(kDecisionTime);
  EXPECT_TRUE(is_asleep(5));
  EXPECT_FALSE(is_asleep(6));
  mesh.get_node(5).set_battery_level(0.9);
  mesh.get_node(6).set_battery_level(0.25);
  run_until_night_time(kTurnLength + kDecisionTime);
  EXPECT_FALSE(is_asleep(5));
  EXPECT_TRUE(is_asleep(6));
}

TEST_F(SleepTest, ARestartedPoleStaysAwakeForTheRestOfTheTurn) {
  ASSERT_TRUE(publish_schedule(1, mesh.site));
  run_until_night_time(kDecisionTime);
  const std::size_t pole = list_poles(true).at(0);
  services.erase(pole);
  mesh.kill_node(pole);
  mesh.start_node(pole);
  mesh.get_node(pole).set_battery_level(0.3);
  run_until_night_time(kTurnLength - 1s);
  EXPECT_FALSE(is_asleep(pole));
  EXPECT_TRUE(mesh.get_node(0).get_router().find_route(get_id(pole)));
}

TEST_F(SleepTest, AnAnnouncementReachesEveryAwakePoleAndThenKeepsAllAwake) {
  ASSERT_TRUE(publish_schedule(2, mesh.site));
  run_until_night_time(kDecisionTime);
  ASSERT_FALSE(list_poles(true).empty());
  const Buffer record = sign_announcement({AnnouncementId{1}, 1000h, "Storm"}, mesh.site).value();
  ASSERT_TRUE(
      mesh.get_node(0).get_directory().publish_record(record, mesh.site.certificate->packet));
  for (const Duration time : {kDecisionTime + 5s, kTurnLength + kDecisionTime}) {
    run_until_night_time(time);
    for (const std::size_t pole : list_poles(false))
      EXPECT_EQ(mesh.get_node(pole).get_announcements().get_current().size(), 1) << pole;
  }
  EXPECT_TRUE(list_poles(true).empty());
}

TEST_F(SleepTest, AnAnnouncementOnASleepingPoleWakesItAndReachesTheOthers) {
  ASSERT_TRUE(publish_schedule(1, mesh.site));
  run_until_night_time(kDecisionTime);
  const Buffer record = sign_announcement({AnnouncementId{1}, 1000h, "Storm"}, mesh.site).value();
  ASSERT_TRUE(mesh.get_node(list_poles(true).at(0))
                  .get_directory()
                  .publish_record(record, mesh.site.certificate->packet));
  run_until_night_time(kDecisionTime + 40s);
  EXPECT_EQ(mesh.get_node(0).get_announcements().get_current().size(), 1);
}

TEST_F(SleepTest, CrewCallsWakeAPoleAndKeepItAwake) {
  mesh.get_node(5).set_battery_level(0.25);
  ASSERT_TRUE(publish_schedule(3, mesh.site));
  run_until_night_time(kDecisionTime);
  ASSERT_TRUE(is_asleep(5));
  for (Duration time = kDecisionTime; time < kTurnLength + kDecisionTime; time += 3s) {
    mesh.get_node(5).get_sleep_controller().record_crew_call();
    run_until_night_time(time + 3s);
    ASSERT_FALSE(is_asleep(5));
  }
  run_until_night_time(2 * kTurnLength + kDecisionTime);
  EXPECT_TRUE(is_asleep(5));
}

TEST_F(SleepTest, OnlyTheSiteKeySignsASchedule) {
  EXPECT_FALSE(publish_schedule(1, mesh.create_publisher()));
  run_until_night_time(kDecisionTime);
  EXPECT_TRUE(list_poles(true).empty());
}

TEST_F(SleepTest, APoleThatDoesNotWakeIsDeadAndReplacedOnlyOnceItIsOverdue) {
  publish_safe_clip();
  const std::vector<std::size_t> custodians = list_custodians();
  for (const std::size_t pole : custodians) mesh.get_node(pole).set_battery_level(0.35);
  const auto watch_map = [&](Duration end) {
    std::vector<telemetry::Alert> alerts;
    while (alerts.empty() && mesh.scheduler.now() < night_start + end) {
      mesh.run_for(1s);
      alerts = find_alerts(services.at(0).get_collector().list_nodes(), 0s);
    }
    return alerts;
  };
  ASSERT_TRUE(publish_schedule(1, mesh.site));
  for (const telemetry::Alert& alert : watch_map(kDecisionTime))
    ADD_FAILURE() << to_seconds(mesh.scheduler.now() - night_start) << " s: " << alert.message;
  const auto sleeper =
      std::ranges::find_if(custodians, [this](std::size_t pole) { return is_asleep(pole); });
  ASSERT_NE(sleeper, custodians.end());
  const NodeId id = get_id(*sleeper);
  services.erase(*sleeper);
  mesh.kill_node(*sleeper);
  const auto count_copies = [&] {
    return std::ranges::count_if(services, [&](const auto& item) {
      return item.first != kPublisher && mesh.get_node(item.first).get_custody_used_bytes() > 0;
    });
  };
  for (const telemetry::Alert& alert : watch_map(kTurnLength + kWakeGracePeriod - 5s))
    ADD_FAILURE() << to_seconds(mesh.scheduler.now() - night_start) << " s: " << alert.message;
  EXPECT_EQ(count_copies(), 2);
  watch_map(kTurnLength + kWakeGracePeriod + 20s);
  const auto is_dead = [&] {
    const auto poles = services.at(0).get_collector().list_poles();
    return std::ranges::find(poles, id, &telemetry::PoleStatus::id)->is_dead;
  };
  EXPECT_TRUE(mesh.run_until(is_dead));
  EXPECT_TRUE(mesh.run_until([&] { return count_copies() >= 3; }, 2min));
}

TEST(GuardianTest, APoleThatAloneJoinsTwoOthersOrHoldsASegmentHasNoGuardians) {
  std::vector<Candidate> candidates{{.id = NodeId{1}}, {.id = NodeId{2}}};
  Duties duties{.neighbors = {NodeId{1}, NodeId{2}}};
  EXPECT_TRUE(select_guardians(duties, candidates).empty());
  candidates[0].links = {NodeId{2}};
  candidates[1].links = {NodeId{1}};
  duties.holder_groups = {{NodeId{1}, NodeId{3}}};
  EXPECT_EQ(select_guardians(duties, candidates), std::vector{NodeId{1}});
  duties.holder_groups.push_back({NodeId{3}});
  EXPECT_TRUE(select_guardians(duties, candidates).empty());
}

TEST(SleepForecastTest, PolesSleepOnlyIfTheirNeighborsReachTheirPhones) {
  std::vector<SitePosition> positions;
  for (std::size_t pole = 0; pole < kPoleCount; ++pole)
    positions.push_back(get_grid_position(pole));
  EXPECT_EQ(forecast_sleep_ratios(positions, 75, 40), std::vector<double>(kPoleCount));
  for (const double ratio : forecast_sleep_ratios(positions, 75, kRange)) {
    EXPECT_GT(ratio, 0.2);
    EXPECT_LT(ratio, 0.85);
  }
}

TEST(DischargeMeterTest, TheHoursLeftFollowTheRecentRateAndEndWithCharging) {
  telemetry::DischargeMeter meter;
  TimePoint now;
  for (int minute = 0; minute <= 300; ++minute)
    meter.add_sample(now += 1min, std::ceil(90 - minute / 6.0) / 100);
  EXPECT_NEAR(to_seconds(meter.estimate_time_left().value()) / 3600, 4, 0.25);
  meter.add_sample(now += 1min, 0.43);
  EXPECT_EQ(meter.estimate_time_left(), std::nullopt);
}

}  // namespace
}  // namespace ridgecast::night
