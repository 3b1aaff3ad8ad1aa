#include "producer/version.hpp"

#include <gtest/gtest.h>

#include <set>

namespace ridgecast::producer {
namespace {

TEST(VersionTest, RisesAndStaysExactInJavaScript) {
  SeededRandom random(1);
  std::uint64_t highest = 0;
  for (int index = 0; index < 10'000; ++index) {
    const std::uint64_t version = choose_version(highest, index % 2 == 0, 0s, random).value();
    ASSERT_GT(version, highest);
    highest = version;
  }
  EXPECT_LT(highest, std::uint64_t{1} << 53);
}

TEST(VersionTest, PartitionedPublishersChooseDistinctVersions) {
  std::set<std::uint64_t> versions;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SeededRandom random(seed);
    versions.insert(choose_version(0, false, 0s, random).value());
  }
  EXPECT_EQ(versions.size(), 100);
}

TEST(VersionTest, IsolatedPublisherGoesAboveAThousandUnseenVersions) {
  SeededRandom random(1);
  std::uint64_t unseen = 0;
  for (int index = 0; index < 1000; ++index)
    unseen = choose_version(unseen, false, 0s, random).value();
  EXPECT_GT(choose_version(0, true, 0s, random).value(), unseen);
}

TEST(VersionTest, RefusesToWrapAround) {
  SeededRandom random(1);
  EXPECT_FALSE(choose_version(std::numeric_limits<std::uint64_t>::max(), false, 0s, random));
}

}  // namespace
}  // namespace ridgecast::producer
