#include <fmt/format.h>

#include "promises/simulation.hpp"

namespace ridgecast::testbed {
namespace {

/// All browsers start within 10 s, nearest to the first of `poles`.
CheckResult simulate_browser_crowd(int count, std::string_view poles = "[0, 0]",
                                   int max_stations = 512) {
  return simulate_and_check(
      build_test_plan(parse_scenario(fmt::format(R"(
    duration_s = 60
    relays.positions = [{}]
    radio.access.max_stations = {}
    cameras = [{{ name = "/site/live", position = [20, 0] }}]
    [[audience]]
    count = {}
    client = "browser"
    area = {{ center = [0, 0], radius_m = 15 }}
    watch = ["/site/live"]
    start_s = [10, 20]
  )",
                                                 poles, max_stations, count))));
}

std::ptrdiff_t count_good_sessions(const CheckResult& result) {
  return std::ranges::count_if(result.sessions, &Session::is_good);
}

std::ptrdiff_t count_fewest_playing(const CheckResult& result, Duration start) {
  std::ptrdiff_t count = std::ssize(result.sessions);
  for (Duration time = start; time < 60s; time += 250ms) {
    const auto is_playing = [&](const Session& session) {
      return session.get_layer_count(time) > 0;
    };
    count = std::min(count, std::ranges::count_if(result.sessions, is_playing));
  }
  return count;
}

TEST(BrowserAdmissionTest, OnePoleServes200Browsers) {
  EXPECT_GE(count_good_sessions(simulate_browser_crowd(200)), 198);
}

TEST(BrowserAdmissionTest, OnePoleSends205BrowsersWholeBaseLayers) {
  double playback_count = 0;
  double thinned_count = 0;
  for (const Session& session : simulate_browser_crowd(205).sessions) {
    playback_count += static_cast<double>(session.playbacks.size());
    thinned_count +=
        static_cast<double>(std::ranges::count_if(session.playbacks, &Playback::is_thinned));
  }
  EXPECT_LT(thinned_count / playback_count, 0.03);
}

TEST(BrowserAdmissionTest, ACrowdSpreadsLongBeforeItsPoleIsFull) {
  const CheckResult result = simulate_browser_crowd(60, "[0, 0], [35, 0], [-35, 0]");
  const auto has_three_layers = [](const Session& session) {
    return session.get_layer_count(55s) >= 3;
  };
  EXPECT_GE(std::ranges::count_if(result.sessions, has_three_layers), 54);
  EXPECT_GE(count_good_sessions(result), 59);
}

TEST(BrowserAdmissionTest, AtLeast180PlayHoweverManyAsk) {
  for (const int count : {400, 800})
    EXPECT_GE(count_fewest_playing(simulate_browser_crowd(count), 20s), 180) << count;
}

// The connections and refusals of 80 phones a second take a third of the airtime while they last.
TEST(BrowserAdmissionTest, ALargeAccessPointRecoversFromAnArrivalStorm) {
  const CheckResult result = simulate_browser_crowd(800, "[0, 0]", /*max_stations=*/1024);
  EXPECT_GE(count_fewest_playing(result, 15s), 100);
  EXPECT_GE(count_fewest_playing(result, 26s), 180);
}

TEST(BrowserAdmissionTest, AdmittedViewersKeepPlayingAsTheyWalkBetweenFullPoles) {
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 160
    relays.positions = [[0, 0], [50, 0]]
    cameras = [{ name = "/site/live", pole = "pole-0" }]
    [[audience]]
    count = 700
    client = "browser"
    area = { center = [25, 0], radius_m = 50 }
    speed_mps = 0.8
    watch = ["/site/live"]
    start_s = [12, 32]
  )")));
  const auto admitted_count = std::ranges::count_if(result.sessions, &Session::was_admitted);
  EXPECT_GE(count_good_sessions(result), 330);
  EXPECT_GE(count_good_sessions(result), 0.9 * static_cast<double>(admitted_count));
}

TEST(BrowserAdmissionTest, IdlePagesDisplaceNoViewerWhoFits) {
  const CheckResult result = simulate_and_check(build_test_plan(parse_scenario(R"(
    duration_s = 150
    relays.grid = { columns = 2, rows = 2, spacing_m = 50, jitter_m = 5 }
    cameras = [{ name = "/site/live", pole = "pole-0" }]
    clips = [{ name = "/site/clip", position = [20, 20], publish_at_s = 5, length_s = 4 }]
    [[audience]]
    count = 600
    client = "browser"
    area = { center = [25, 25], radius_m = 50 }
    speed_mps = 0.8
    watch = ["/site/clip"]
    start_s = [12, 60]
    [[audience]]
    count = 740
    client = "browser"
    area = { center = [25, 25], radius_m = 50 }
    speed_mps = 0.8
    watch = ["/site/live"]
    start_s = [75, 130]
  )")));
  EXPECT_LE(std::ranges::count_if(result.sessions, &Session::was_refused), 7);
}

TEST(BrowserAdmissionTest, TheExcessMovesToNeighboringPoles) {
  EXPECT_GE(count_good_sessions(simulate_browser_crowd(350, "[0, 0], [35, 0], [-35, 0]")), 346);
}

}  // namespace
}  // namespace ridgecast::testbed
