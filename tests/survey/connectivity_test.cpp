#include "survey/connectivity.hpp"

#include <gmock/gmock.h>

namespace ridgecast {
namespace {

using testing::ElementsAre;

TEST(Connectivity, ReportsNothingForAChainOrASinglePole) {
  EXPECT_THAT(describe_isolated_poles({{"A", {0, 0}}, {"C", {180, 0}}, {"B", {90, 0}}}, 90),
              ElementsAre());
  EXPECT_THAT(describe_isolated_poles({{"A", {0, 0}}}, 90), ElementsAre());
}

TEST(Connectivity, NamesEachPoleAndGroupOutsideTheLargestGroup) {
  const std::vector<SurveyedPole> poles{{"Lake", {0, 1000}}, {"A", {0, 0}},   {"B", {50, 0}},
                                        {"C", {100, 0}},     {"D", {350, 0}}, {"E", {300, 0}}};
  EXPECT_THAT(
      describe_isolated_poles(poles, 90),
      ElementsAre(
          "Lake has no neighbour within 90 m: the nearest pole, A, is 1000 m away",
          "2 poles (D, E) have no neighbour within 90 m outside their group: E is 200 m from C"));
}

TEST(Connectivity, SuspectsFeetIfThereIsNoLink) {
  EXPECT_THAT(describe_isolated_poles({{"A", {0, 0}}, {"B", {200, 0}}, {"C", {364, 0}}}, 90),
              ElementsAre("no pole is in range of another (90 m): the closest, B and C, are 164 m "
                          "apart; check that the coordinates are not in feet"));
}

TEST(Connectivity, SuspectsFeetIfOnlyOnePairHasALink) {
  const std::vector<SurveyedPole> poles{
      {"A", {0, 0}}, {"B", {80, 0}}, {"C", {244, 0}}, {"D", {408, 0}}, {"E", {572, 0}}};
  EXPECT_THAT(describe_isolated_poles(poles, 90),
              testing::Contains(testing::HasSubstr("not in feet")));
}

}  // namespace
}  // namespace ridgecast
