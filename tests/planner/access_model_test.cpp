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
