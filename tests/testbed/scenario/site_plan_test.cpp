#include <gmock/gmock.h>

#include "testbed/scenario/pole_index.hpp"
#include "testbed/scenario/session_schedule.hpp"

namespace ridgecast::testbed {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

SitePlan build_plan(const std::string& text, double audience_scale = 1) {
  return build_site_plan(parse_scenario(text + R"(
    [[cameras]]
    name = "/site/live"
    position = [0, 0])"),
                         audience_scale);
}

TEST(SitePlan, DependsOnlyOnTheSeed) {
  const auto get_last_position = [](const std::string& seed) {
    return build_plan(seed + "\naudience = [{ count = 3, speed_mps = 1 }]")
        .nodes.back()
        .get_position(60s);
  };
  EXPECT_EQ(get_last_position("seed = 5"), get_last_position("seed = 5"));
  EXPECT_NE(get_last_position("seed = 5"), get_last_position("seed = 6"));
}

TEST(SitePlan, ScalesOnlyWatchingGroups) {
  const std::string text = R"(audience = [{ name = "a", count = 10, watch = ["/site/*"] },
                                          { name = "b", count = 10 }])";
  const SitePlan plan = build_plan(text, 2.5);
  EXPECT_EQ(std::ranges::count(plan.nodes, "a", &PlannedNode::group), 25);
  EXPECT_EQ(std::ranges::count(plan.nodes, "b", &PlannedNode::group), 10);
  EXPECT_THROW(build_plan(text, 1e9), Failure);
}

TEST(SitePlan, KeepsWalkersInRangeOfAPoleAndWithinTheirSpeed) {
  const SitePlan plan = build_plan(R"(relays.positions = [[0, 0], [80, 0], [80, 80], [400, 0]]
                                      audience = [{ count = 50, speed_mps = 2 }])");
  const PoleIndex coverage(plan, 50.5);
  for (const PlannedNode& node : plan.nodes) {
    for (Duration time = 0s; time < plan.settings.duration; time += 1s) {
      ASSERT_FALSE(coverage.find_poles(node.get_position(time)).empty());
      ASSERT_LE(compute_distance(node.get_position(time), node.get_position(time + 1s)), 2.001);
    }
  }
  EXPECT_NE(plan.nodes.back().get_position(0s), plan.nodes.back().get_position(9s));
}

TEST(SitePlan, MovesAStandingGroupAtWalkingSpeed) {
  const PlannedNode phone = build_plan(R"([[audience]]
    count = 1
    area = { center = [0, 0], radius_m = 0 }
    move_to = { at_s = 10, center = [70, 0], radius_m = 0 })")
                                .nodes.back();
  EXPECT_EQ(phone.get_position(10s).x, 0);
  EXPECT_NEAR(phone.get_position(20s).x, 14, 1e-6);
  EXPECT_EQ(phone.get_position(100s).x, 70);
}

TEST(SitePlan, NarrowsFaultTargets) {
  const SitePlan plan = build_plan(R"(faults = [
    { at_s = 1, action = "kill", target = { role = "relay", fraction = 0.1 } },
    { at_s = 1, action = "kill", target = { role = "relay", area = { center = [50, 0], radius_m = 20 }, count = 5 } },
    { at_s = 9, action = "kill", target = { role = "publisher", content = "/site/live" } }])");
  EXPECT_EQ(plan.faults[0].targets.size(), 40);
  EXPECT_THAT(plan.faults[1].targets, ElementsAre(1));
  EXPECT_THAT(plan.faults[2].targets, ElementsAre(400));
}

TEST(SitePlan, ResolvesPoleLabels) {
  const SitePlan plan = build_plan(R"(
    clips = [{ name = "/site/c", pole = "pole-21" }]
    faults = [{ at_s = 1, action = "kill", target.poles = ["pole-399", "pole-7"] }])");
  EXPECT_EQ(plan.nodes[400].get_position(), plan.nodes[21].get_position());
  EXPECT_THAT(plan.faults[0].targets, ElementsAre(7, 399));
  EXPECT_THAT([] { build_plan(R"(clips = [{ name = "/site/c", pole = "pole-400" }])"); },
              testing::ThrowsMessage<Failure>(testing::HasSubstr(R"(names no pole: "pole-400")")));
}

TEST(SitePlan, GivesEachClipNameOneCrewAndDefersClipsDuringItsOutage) {
  const SitePlan plan = build_plan(R"(
    clips = [{ name = "/site/c", position = [0, 0], publish_at_s = 10, count = 2, interval_s = 20 },
             { name = "/site/c", position = [0, 0], publish_at_s = 60, count = 2, version = 2 }]
    faults = [{ at_s = 25, for_s = 10, action = "kill", target = { content = "/site/c" } }]
    audience = [{ count = 0, watch = ["/site/c"] }])");
  EXPECT_EQ(plan.nodes.size(), 402);
  EXPECT_EQ(plan.publications.size(), 5);
  EXPECT_THAT(plan.groups[0].choices, ElementsAre(FieldsAre("/site/c/0", 10s, 20s, std::nullopt),
                                                  FieldsAre("/site/c/1", 35s, 20s, 30s)));
}

TEST(SessionSchedule, TapsOnScheduleEvenIfAnOutagePreventsThePublication) {
  const SitePlan plan = build_plan(R"(
    clips = [{ name = "/site/c", position = [0, 0], publish_at_s = 40 }]
    faults = [{ at_s = 0, action = "kill", target = { content = "/site/c" } }]
    audience = [{ count = 0, watch = ["/site/c"] }, { count = 0, watch = ["/site"], start_s = [50, 60] }])");
  EXPECT_EQ(SessionSchedule(plan.groups.at(0), 1).draw_first_session().period.start, 40s);
  for (std::uint64_t seed = 0; seed < 20; ++seed)
    EXPECT_NE(SessionSchedule(plan.groups[1], seed).draw_first_session().choice->name, "/site/c");
}

TEST(SessionSchedule, PicksPublishedNamesByZipfRank) {
  const PlannedGroup group{.choices = {{"/a", 0s}, {"/later", 50s}, {"/b", 0s}, {"/c", 0s}},
                           .start_range = {10s, 20s}};
  std::map<std::string, int> counts;
  for (std::uint64_t seed = 0; seed < 11'000; ++seed) {
    const ScheduledSession session = SessionSchedule(group, seed).draw_first_session();
    ASSERT_TRUE(group.start_range.contains(session.period.start));
    ++counts[session.choice->name];
  }
  EXPECT_NEAR(counts["/a"], 6000, 200);
  EXPECT_NEAR(counts["/b"], 3000, 200);
  EXPECT_EQ(counts["/later"], 0);
}

TEST(SessionSchedule, WaitsForTheFirstPublicationAndRepeatsOnlyWithAWatchLength) {
  PlannedGroup group{.choices = {{"/a", 30s}}};
  EXPECT_THAT(SessionSchedule(group, 1).draw_first_session().period, FieldsAre(30s, kNever));
  EXPECT_FALSE(SessionSchedule(group, 1).draw_next_session(40s));
  group.watch_range = {5s, 5s};
  EXPECT_THAT(SessionSchedule(group, 1).draw_next_session(40s)->period, FieldsAre(40s, 45s));
}

}  // namespace
}  // namespace ridgecast::testbed
