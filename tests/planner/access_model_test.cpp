#include "planner/access_model.hpp"

#include <gmock/gmock.h>

#include <set>

namespace ridgecast::planner {
namespace {

AccessLimits create_limits(std::size_t channel_count) { return {channel_count, 100, 50, 70}; }

TEST(AccessModel, PolesThatHearEachOtherShareOneChannel) {
  const std::vector<SurveyPoint> poles{{0, 0}, {40, 0}};
  const std::vector<ViewerCluster> crowd{{{15, 0}, 100}, {{25, 0}, 100}};
  EXPECT_NEAR(AccessModel(poles, crowd, create_limits(1)).estimate_served_ratio(), 0.5, 0.01);
  EXPECT_NEAR(AccessModel(poles, crowd, create_limits(2)).estimate_served_ratio(), 1, 0.03);
}

TEST(AccessModel, BusyPolesGetChannelsOfTheirOwnAndIdleOnesShare) {
  // All five hear each other. With a range of 10 m, only the last three have viewers.
  const std::vector<SurveyPoint> poles{{0, 0}, {15, 0}, {30, 0}, {45, 0}, {60, 0}};
  const AccessModel model(poles, {{{30, 0}, 90}, {{45, 0}, 90}, {{60, 0}, 90}}, {4, 100, 10, 70});
  const std::vector<std::size_t>& channels = model.get_channels();
  EXPECT_EQ(std::set(channels.begin() + 1, channels.end()).size(), 4);
  EXPECT_EQ(channels[0], channels[1]);
}

TEST(AccessModel, Uses2GhzOnlyToAvoidSharingAndGivesItTwiceTheRange) {
  const auto create_model = [](const std::vector<SurveyPoint>& poles, std::size_t channel_count) {
    std::vector<ViewerCluster> crowd;
    crowd.reserve(poles.size());
    for (const SurveyPoint pole : poles) crowd.push_back({pole, 100});
    return AccessModel(poles, crowd, {channel_count, 100, 10, 70, /*channel_count_2ghz=*/1});
  };
  EXPECT_THAT(create_model({{0, 0}, {130, 0}}, 2).get_channels(), testing::ElementsAre(0, 0));
  EXPECT_THAT(create_model({{0, 0}, {60, 0}}, 2).get_channels(),
              testing::UnorderedElementsAre(0, 1));
  EXPECT_NEAR(create_model({{0, 0}, {130, 0}}, 1).estimate_served_ratio(), 0.5, 0.01);
}

TEST(AccessModel, AddsAPoleOnceASimulationHasShownLessCapacity) {
  AccessModel model({{0, 0}}, {{{10, 0}, 99}}, create_limits(3));
  model.calibrate_capacity(0.8);
  EXPECT_NEAR(model.estimate_served_ratio(), 0.79, 0.01);
  EXPECT_TRUE(model.add_best_pole());
}

TEST(AccessModel, AddsPolesUntilTheSpectrumIsTheLimit) {
  AccessModel model({{0, 0}}, {{{-20, 0}, 200}, {{20, 0}, 200}}, create_limits(3));
  while (model.add_best_pole()) {
  }
  const std::vector<std::size_t>& channels = model.get_channels();
  EXPECT_EQ(std::set(channels.begin(), channels.end()).size(), 3);
  EXPECT_LT(channels.size(), 8);
  EXPECT_GT(model.estimate_served_ratio(), 0.65);
}

TEST(AccessModel, AddsNoPoleForACrowdThatFits) {
  EXPECT_FALSE(AccessModel({{0, 0}}, {{{10, 0}, 99}}, create_limits(3)).add_best_pole());
  EXPECT_FALSE(AccessModel({{0, 0}}, {}, create_limits(3)).add_best_pole());
}

}  // namespace
}  // namespace ridgecast::planner
