// No failure may sustain itself: once the radios are back, the viewers play again.

#include <fmt/format.h>

#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

constexpr Duration kFaultStart = 20s;
constexpr Duration kRecoveryTimeout = 10s;
/// Playback must then go on for this long, which exceeds what a buffer holds.
constexpr Duration kObservationTime = 10s;

struct RecoveryCase {
  const char* name;
  const char* fault;
  Duration duration;
};

/// The second parameter is the backbone's range in metres. At 200 m, all 25 poles share one channel
/// and most hear each other.
class RecoveryTest : public testing::TestWithParam<std::tuple<RecoveryCase, int>> {};

TEST_P(RecoveryTest, AllViewersPlayWithin10Seconds) {
  const auto [recovery_case, range_m] = GetParam();
  const Duration recovered_at = kFaultStart + recovery_case.duration + kRecoveryTimeout;
  const std::string scenario =
      fmt::format(R"(
    duration_s = {}
    relays.grid = {{ columns = 5, rows = 5, spacing_m = 50, jitter_m = 5 }}
    radio.backbone = {{ range_m = {}, interference_range_m = {} }}
    media.layer_kbps = [150, 150]
    cameras = [{{ name = "/site/west", position = [-20, 0] }},
               {{ name = "/site/east", position = [220, 200] }}]
    faults = [{{ at_s = {}, for_s = {}, {} }}]
    [[audience]]
    name = "browsers"
    count = 16
    client = "browser"
    watch = ["/site/*"]
    start_s = [8, 12]
    [[audience]]
    name = "nodes"
    count = 8
    client = "node"
    watch = ["/site/*"]
    start_s = [8, 12]
  )",
                  (recovered_at + kObservationTime + 1s) / 1s, range_m, range_m * 3 / 2,
                  kFaultStart / 1s, recovery_case.duration / 1s, recovery_case.fault);
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(scenario)));

  EXPECT_TRUE(result.has_passed());
  ASSERT_EQ(result.sessions.size(), 24);
  unsigned interrupted_count = 0;
  for (const Session& session : result.sessions) {
    const std::vector<Interval> stalls = session.list_stalls();
    interrupted_count += stalls.empty() ? 0 : 1;
    for (Duration time = recovered_at; time < recovered_at + kObservationTime; time += 250ms) {
      ASSERT_GT(session.get_layer_count(time), 0)
          << "node " << session.node << " at " << to_seconds(time) << " s";
    }
  }
  EXPECT_GT(interrupted_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, RecoveryTest,
    testing::Combine(
        testing::Values(RecoveryCase{"Restart", R"(action = "kill", target.role = "relay")", 6s},
                        RecoveryCase{"Jam", R"(action = "jam", rate = 1, target.role = "relay")",
                                     20s},
                        RecoveryCase{"Partition",
                                     R"(action = "partition", target.role = "relay", )"
                                     R"(target.area = { center = [0, 0], radius_m = 160 })",
                                     30s}),
        testing::Values(90, 200)),
    [](const auto& info) {
      return fmt::format("{}With{}mRange", std::get<0>(info.param).name, std::get<1>(info.param));
    });

/// All phones return to the first pole, which has room for 200. Only `outer` hears another. Returns
/// how many play `kRecoveryTimeout` after the outage.
std::ptrdiff_t count_recovered_viewers(int inner_count, int outer_count, std::uint64_t seed = 1) {
  Scenario scenario = parse_scenario(R"(
    duration_s = 91
    relays.positions = [[0, 0], [70, 0]]
    cameras = [{ name = "/site/live", position = [35, 20] }]
    faults = [{ at_s = 25, for_s = 55, action = "partition", target.role = "relay" }]
    [[audience]]
    name = "inner"
    count = 1
    client = "browser"
    area = { center = [0, 0], radius_m = 15 }
    watch = ["/site/live"]
    start_s = [10, 20]
    [[audience]]
    name = "outer"
    count = 1
    client = "browser"
    area = { center = [28, 0], radius_m = 6 }
    watch = ["/site/live"]
    start_s = [10, 20]
  )");
  scenario.settings.seed = seed;
  scenario.audience.at(0).count = inner_count;
  scenario.audience.at(1).count = outer_count;
  const CheckResult result = simulate_and_check(build_test_plan(scenario));

  EXPECT_TRUE(result.has_passed());
  const auto is_playing = [](const Session& session) {
    return session.get_layer_count(80s + kRecoveryTimeout) > 0;
  };
  return std::ranges::count_if(result.sessions, is_playing);
}

TEST(CrowdRecoveryTest, AFullPoleKeepsThePhonesThatHaveNoOtherPole) {
  EXPECT_GE(count_recovered_viewers(120, 140), 258);
}

TEST(CrowdRecoveryTest, TwoNearlyFullPolesResumeAllTheirViewers) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    ASSERT_GE(count_recovered_viewers(170, 170, seed), 337) << "seed " << seed;
}

}  // namespace
}  // namespace ridgecast::testbed
