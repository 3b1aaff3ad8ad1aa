#include "cell/station_links.hpp"

#include <gmock/gmock.h>

namespace ridgecast::cell {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LinkAddress kStation{1};

class StationLinksTest : public testing::Test {
 protected:
  /// Adds to the counters of kStation, and returns the failing stations of that sample.
  std::vector<LinkAddress> add_sample(std::uint64_t attempt_count, std::uint64_t failure_count) {
    totals.attempt_count += attempt_count;
    totals.failure_count += failure_count;
    return links.record_statistics({&totals, 1});
  }

  LinkStatistics::Station totals{kStation};
  StationLinks links;
};

TEST_F(StationLinksTest, ALinkFailsAfterFourFailedSamplesWithAnyIdleOnesBetween) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_THAT(add_sample(100, 90), IsEmpty());
    EXPECT_THAT(add_sample(0, 0), IsEmpty());
  }
  EXPECT_THAT(add_sample(8, 8), ElementsAre(kStation));
  links.clear_failures(kStation);
  EXPECT_THAT(add_sample(8, 8), IsEmpty());
}

TEST_F(StationLinksTest, FadesOnALossyLinkAreNoFailure) {
  for (int index = 0; index < 100; ++index)
    EXPECT_THAT(index % 4 == 0 ? add_sample(100, 60) : add_sample(8, 8), IsEmpty());
}

TEST_F(StationLinksTest, RestartedCountersAreNoFailure) {
  for (int index = 0; index < 3; ++index) add_sample(100, 90);
  totals = {kStation};
  EXPECT_THAT(add_sample(200, 200), IsEmpty());
  EXPECT_THAT(add_sample(8, 8), IsEmpty());
}

TEST_F(StationLinksTest, ComparesAStationsAirtimeWithThatAtTheEdge) {
  std::vector<LinkStatistics::Station> samples;
  for (const double link_mbps : {0, 6, 100, 100, 150, 200, 300, 400})
    samples.push_back({.address = LinkAddress{samples.size()}, .link_mbps = link_mbps});
  links.record_statistics(samples);
  std::vector<double> ratios;
  for (const std::uint64_t address : {0, 1, 2, 5, 7, 99})
    ratios.push_back(links.get_airtime_ratio(LinkAddress{address}));
  EXPECT_THAT(ratios, ElementsAre(1, 1, 1, 0.5, 0.25, 1));
}

}  // namespace
}  // namespace ridgecast::cell
