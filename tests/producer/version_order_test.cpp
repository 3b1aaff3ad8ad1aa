#include <gtest/gtest.h>

#include "directory/records.hpp"
#include "producer/version.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::test {
namespace {

class VersionOrderTest : public testing::Test {
 protected:
  static constexpr std::chrono::seconds kNow{1'800'000'000};
  static constexpr std::array<std::chrono::seconds, 7> kClockTimes{
      0s, kNow - 8760h, kNow, kNow + 8760h, 3'660'000'000s, 9'000'000'000s, -1s};

  std::uint64_t choose_version(std::uint64_t highest_known, bool is_isolated,
                               std::chrono::seconds unix_time) {
    return producer::choose_version(highest_known, is_isolated, unix_time, random).value();
  }

  SeededRandom random{get_test_seed()};
};

TEST_F(VersionOrderTest, LaterPublicationWinsAcrossAPartition) {
  for (const std::uint64_t shared : {std::uint64_t{0}, choose_version(0, true, kNow - 1h)}) {
    std::uint64_t earlier = shared;
    for (int index = 0; index < 10; ++index)
      earlier = choose_version(earlier, false, kNow + index * 1s);
    EXPECT_GT(choose_version(shared, false, kNow + 10s), earlier);
  }
}

TEST_F(VersionOrderTest, RapidOrIsolatedPublicationsLeaveTheOrderToTheClocks) {
  for (const bool is_isolated : {false, true}) {
    const std::uint64_t shared =
        choose_version(choose_version(0, is_isolated, kNow), is_isolated, kNow);
    const std::uint64_t earlier =
        choose_version(choose_version(shared, false, kNow + 5s), false, kNow + 6s);
    EXPECT_GT(choose_version(shared, false, kNow + 7s), earlier);
  }
}

TEST_F(VersionOrderTest, LaterOfTwoIsolatedPublishersWins) {
  for (int index = 0; index < 20; ++index)
    EXPECT_GT(choose_version(0, true, kNow + 1s), choose_version(0, true, kNow));
}

TEST_F(VersionOrderTest, KnownVersionIsPassedWhateverTheClocks) {
  for (const auto first_time : kClockTimes) {
    for (const auto second_time : kClockTimes) {
      std::uint64_t highest = 0;
      for (const bool is_isolated : {false, false, true, true, false, false}) {
        for (const auto time : {first_time, second_time}) {
          const std::uint64_t version = choose_version(highest, is_isolated, time);
          EXPECT_GT(version, highest);
          highest = version;
          EXPECT_LT(version, kMinImplausibleVersion);
        }
      }
    }
  }
}

TEST_F(VersionOrderTest, IsolatedPublisherPassesTheMeshWhateverTheClocks) {
  for (const auto mesh_time : kClockTimes) {
    std::uint64_t unseen = 0;
    for (int index = 0; index < 1000; ++index) unseen = choose_version(unseen, false, mesh_time);
    for (const auto time : kClockTimes) EXPECT_GT(choose_version(0, true, time), unseen);
  }
}

}  // namespace
}  // namespace ridgecast::test
