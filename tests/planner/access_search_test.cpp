#include "planner/access_search.hpp"

#include <gmock/gmock.h>

#include <set>

namespace ridgecast::planner {
namespace {

using testing::ElementsAre;

AccessLimits create_limits(std::size_t channel_count, double range_m) {
  return {std::vector(channel_count, AccessChannel{100}), range_m, 70};
}

TEST(AccessSearch, BusyPolesGetChannelsOfTheirOwnAndIdleOnesShare) {
  // All five hear each other. With a range of 10 m, only the last three have viewers.
  const AccessModel model =
      choose_channels({{0, 0}, {15, 0}, {30, 0}, {45, 0}, {60, 0}},
                      {{{30, 0}, 90}, {{45, 0}, 90}, {{60, 0}, 90}}, create_limits(4, 10));
  const std::vector<std::size_t>& channels = model.get_channels();
  EXPECT_EQ(std::set(channels.begin() + 1, channels.end()).size(), 4);
  EXPECT_EQ(channels[0], channels[1]);
}

TEST(AccessSearch, Uses2GhzOnlyToAvoidSharing) {
  const auto choose_pair_channels = [](double distance_m) {
    return choose_channels({{0, 0}, {distance_m, 0}}, {{{0, 0}, 70}, {{distance_m, 0}, 70}},
                           {{{100}, {100, /*is_2ghz=*/true}}, 10, 70})
        .get_channels();
  };
  EXPECT_THAT(choose_pair_channels(130), ElementsAre(0, 0));
  EXPECT_THAT(choose_pair_channels(60), testing::UnorderedElementsAre(0, 1));
}

TEST(AccessSearch, TheBusiestPoleGetsTheWideChannel) {
  const AccessModel model = choose_channels({{0, 0}, {30, 0}}, {{{0, 0}, 70}, {{30, 0}, 160}},
                                            {{{200}, {100, /*is_2ghz=*/true}}, 10, 70});
  EXPECT_THAT(model.get_channels(), ElementsAre(1, 0));
}

TEST(AccessSearch, AddedPolesServeTheCrowdAndTheOthersStay) {
  AccessModel model =
      choose_channels({{0, 0}}, {{{-20, 0}, 110}, {{20, 0}, 110}}, create_limits(3, 50));
  EXPECT_GT(model.estimate_overload_ratio(), 0.5);
  add_poles(2, /*first_movable_pole=*/1, model);
  EXPECT_EQ(model.estimate_overload_ratio(), 0);
  EXPECT_THAT(model.get_channels(), testing::UnorderedElementsAre(0, 1, 2));
  EXPECT_EQ(compute_distance(model.get_poles()[0], {0, 0}), 0);
}

TEST(AccessSearch, PlansASiteWithNoViewers) {
  const AccessModel model = choose_channels({{0, 0}, {30, 0}}, {}, create_limits(2, 50));
  EXPECT_THAT(model.get_channels(), testing::UnorderedElementsAre(0, 1));
  EXPECT_EQ(model.estimate_overload_ratio(), 0);
}

}  // namespace
}  // namespace ridgecast::planner
