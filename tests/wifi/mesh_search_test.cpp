#include "wifi/mesh_search.hpp"

#include <gmock/gmock.h>

#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

/// Returns the times, in seconds, at which scans are due in one hour of the same observation.
std::vector<int> list_scan_times(MeshSearchSchedule schedule, bool has_peer,
                                 std::optional<bool> has_majority) {
  std::vector<int> times;
  schedule.restart(TimePoint());
  for (int time_s = 5; time_s <= 3600; time_s += 5) {
    const TimePoint now = TimePoint() + std::chrono::seconds(time_s);
    if (!schedule.update(now, has_peer, has_majority)) continue;
    times.push_back(time_s);
    schedule.restart(now);
  }
  return times;
}

TEST(MeshSearchSchedule, APoleInTheMajorityOrWithoutADaemonNeverScans) {
  EXPECT_THAT(list_scan_times({}, true, true), testing::IsEmpty());
  EXPECT_THAT(list_scan_times({}, true, std::nullopt), testing::IsEmpty());
}

TEST(MeshSearchSchedule, APoleWithoutPeersScansEveryTwentySeconds) {
  EXPECT_EQ(list_scan_times({}, false, false).size(), 180);
  EXPECT_EQ(list_scan_times({}, false, std::nullopt).size(), 180);
}

TEST(MeshSearchSchedule, AMinorityBacksOffAndWaitsLongerAfterAPartition) {
  EXPECT_THAT(list_scan_times({}, true, false), testing::ElementsAre(90, 270, 630, 1350, 2790));
  MeshSearchSchedule schedule;
  schedule.update(TimePoint(), true, true);
  EXPECT_THAT(list_scan_times(schedule, true, false), testing::ElementsAre(600, 1800));
}

TEST(MeshSearchSchedule, APoleOnAnUnplannedChannelScansSoonAfterTheMeshHasLeft) {
  for (const bool has_peer : {false, true}) {
    MeshSearchSchedule schedule;
    schedule.restart(TimePoint(), /*is_planned_channel=*/false, /*jitter=*/15s);
    EXPECT_FALSE(schedule.update(TimePoint(5s), true, true));
    EXPECT_FALSE(schedule.update(TimePoint(10s), has_peer, false));
    EXPECT_TRUE(schedule.update(TimePoint(15s), has_peer, false));
  }
}

TEST(MeshSearch, PrefersTheMostCommonOtherChannel) {
  const WifiChannel configured{100, 80}, current{100, 40}, other{132, 40};
  EXPECT_EQ(select_mesh_channel({current, current, current, configured, other, other}, current,
                                configured),
            other);
  EXPECT_EQ(select_mesh_channel({current}, current, configured), current);
  EXPECT_EQ(select_mesh_channel({}, current, configured), configured);
}

TEST(MeshSearch, ReadsTheChannelOfItsOwnMeshOnly) {
  const Bytes beacon{114, 2, 'i', 'd', 61, 2, 100, 1, 192, 2, 1, 106};
  const auto parse_prefix = [&](std::size_t size) {
    return parse_mesh_beacon(ByteSpan(beacon).first(size), "id");
  };
  EXPECT_EQ(parse_prefix(12), (WifiChannel{100, 80}));
  EXPECT_EQ(parse_prefix(11), (WifiChannel{100, 40}));
  EXPECT_EQ(parse_prefix(7), std::nullopt);
  EXPECT_EQ(parse_mesh_beacon(Bytes{61, 2, 36, 0, 114, 1, 'x'}, "x"), (WifiChannel{36, 20}));
  EXPECT_EQ(parse_mesh_beacon(beacon, "i"), std::nullopt);
}

TEST(WifiChannelText, NeedsANumberAndAKnownWidth) {
  EXPECT_EQ(format_wifi_channel(parse_wifi_channel("149/40")), "149/40");
  for (const char* text : {"", "100", "100/160", "100/80,", "-36/20"}) {
    EXPECT_THROW(parse_wifi_channel(text), Failure) << text;
  }
}

}  // namespace
}  // namespace ridgecast
