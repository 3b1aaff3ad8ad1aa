#include "provision/link_budget.hpp"

#include <gmock/gmock.h>

namespace ridgecast::provision {
namespace {

using testing::FieldsAre;

constexpr LegalChannel kChannel{{100, 80}, RadarCheck::standard, 26};

std::vector<SurveyPoint> create_row(double spacing_m) {
  std::vector<SurveyPoint> poles;
  while (poles.size() < 20) poles.push_back({spacing_m * poles.size(), 0});
  return poles;
}

TEST(LinkBudget, PowerFollowsTheSpacingAndRangesFollowThePower) {
  // 90 m of free space lose 86.4 dB, and two antennas gain 6 dB.
  const BackboneBudget budget = plan_backbone_budget(create_row(50), kChannel, {});
  EXPECT_THAT(budget.power, FieldsAre(8, -73));
  EXPECT_NEAR(budget.range_m, 96.5, 0.5);
  EXPECT_NEAR(budget.interference_range_m, 136.5, 0.5);
  EXPECT_THAT(plan_backbone_budget(create_row(100), kChannel, {}).power, FieldsAre(14, -73));
  EXPECT_THAT(plan_backbone_budget(create_row(50), {{100, 20}, {}, 26}, {}).power,
              FieldsAre(2, -79));
  const BackboneBudget obstructed = plan_backbone_budget(create_row(50), kChannel, {3, 10});
  EXPECT_EQ(obstructed.power.transmit_dbm, 18);
  EXPECT_DOUBLE_EQ(obstructed.range_m, budget.range_m);
}

TEST(LinkBudget, ReachesADistantPoleOnlyIfThatIsLegal) {
  std::vector<SurveyPoint> poles = create_row(50);
  poles.push_back({0, 200});
  EXPECT_GE(plan_backbone_budget(poles, kChannel, {}).range_m, 250);
  poles.back().y = 1000;
  EXPECT_EQ(plan_backbone_budget(poles, kChannel, {}).power.transmit_dbm, 8);
}

TEST(LinkBudget, PowerPlusAntennaGainStaysLegal) {
  const MeshPower power = plan_backbone_budget(create_row(400), kChannel, {}).power;
  EXPECT_EQ(power.transmit_dbm, 23);
  const LegalChannel channels[] = {kChannel, {{36, 20}, RadarCheck::none, 20}};
  EXPECT_THAT(get_search_power(power, channels, 3), FieldsAre(17, -79));
  EXPECT_EQ(plan_access_power(kChannel, 3), 15);
}

}  // namespace
}  // namespace ridgecast::provision
