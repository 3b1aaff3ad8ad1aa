#include "provision/channel_plan.hpp"

#include <gmock/gmock.h>

#include "base/wire.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::provision {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Rule {
  std::uint32_t start_mhz;
  std::uint32_t end_mhz;
  std::uint32_t max_width_mhz;
  std::uint16_t power_dbm;
  std::uint8_t flags = 0;
};
constexpr std::uint8_t kIndoor = 2, kRadar = 4, kPassive = 8;
constexpr std::uint8_t kFcc = 1, kEtsi = 2;

/// Returns a regulatory.db whose only country is XX.
Bytes encode_database(std::uint8_t region, const std::vector<Rule>& rules) {
  constexpr std::size_t kRulesOffset = 64;
  Bytes bytes{'R', 'G', 'D', 'B', 0, 0, 0, 20, 'X', 'X', 0, 4, 0, 0, 0, 0};
  bytes.insert(bytes.end(), {3, static_cast<std::uint8_t>(rules.size()), region, 0});
  for (std::size_t index = 0; index < rules.size(); ++index) {
    ByteWriter(bytes).write_integer<std::uint16_t>(kRulesOffset / 4 + 4 * index);
  }
  bytes.resize(kRulesOffset);
  for (const Rule& rule : rules) {
    bytes.insert(bytes.end(), {16, rule.flags});
    ByteWriter(bytes).write_integer<std::uint16_t>(100 * rule.power_dbm);
    for (const std::uint32_t mhz : {rule.start_mhz, rule.end_mhz, rule.max_width_mhz}) {
      ByteWriter(bytes).write_integer<std::uint32_t>(1000 * mhz);
    }
  }
  return bytes;
}

std::vector<WifiChannel> list_european_channels() {
  return list_outdoor_channels(encode_database(kEtsi, {{5150, 5350, 80, 23, kIndoor},
                                                       {5470, 5730, 160, 27, kRadar},
                                                       {5725, 5875, 80, 14}}),
                               "XX");
}

std::vector<WifiChannel> list_american_channels() {
  return list_outdoor_channels(
      encode_database(kFcc,
                      {{5150, 5250, 80, 23}, {5250, 5730, 80, 24, kRadar}, {5730, 5850, 80, 30}}),
      "XX");
}

std::vector<int> list_numbers(const std::vector<WifiChannel>& channels, int width_mhz) {
  std::vector<int> numbers;
  for (const WifiChannel& channel : channels) {
    if (channel.width_mhz == width_mhz) numbers.push_back(channel.number);
  }
  return numbers;
}

std::vector<SurveyedPole> create_grid(double spacing_m) {
  std::vector<SurveyedPole> poles;
  for (int row = 0; row < 20; ++row) {
    for (int column = 0; column < 20; ++column) {
      poles.push_back({"P" + std::to_string(poles.size()), {column * spacing_m, row * spacing_m}});
    }
  }
  return poles;
}

TEST(RegulatoryDatabase, OmitsIndoorLowPowerAndWeatherRadarChannels) {
  const auto channels = list_european_channels();
  EXPECT_THAT(list_numbers(channels, 20), ElementsAre(100, 104, 108, 112, 116, 132, 136, 140));
  EXPECT_THAT(list_numbers(channels, 40), ElementsAre(100, 108, 132));
  EXPECT_THAT(list_numbers(channels, 80), ElementsAre(100));
  EXPECT_TRUE(std::ranges::all_of(channels, &WifiChannel::needs_radar_detection));
}

TEST(RegulatoryDatabase, ObeysBandEdgesMaximumWidthsAndPassiveBands) {
  const Bytes database =
      encode_database(kFcc, {{5150, 5250, 80, 23, kPassive}, {5740, 5800, 20, 30}});
  EXPECT_THAT(list_outdoor_channels(database, "XX"),
              ElementsAre(FieldsAre(153, 20, false), FieldsAre(157, 20, false)));
}

TEST(RegulatoryDatabase, RefusesAnUnknownCountryAndEveryTruncation) {
  const Bytes database = encode_database(kFcc, {{5150, 5250, 80, 23}});
  EXPECT_THAT([&] { list_outdoor_channels(database, "UK"); },
              ThrowsMessage<Failure>(HasSubstr("\"UK\" is not in the regulatory database")));
  for (std::size_t size = 0; size < database.size(); ++size) {
    EXPECT_THROW(list_outdoor_channels(ByteSpan(database).first(size), "XX"), Failure);
  }
}

TEST(ChannelPlan, ChoosesTheWidestChannelsThatFit) {
  const ChannelPlan american = plan_channels(list_american_channels(), create_grid(50), {});
  EXPECT_THAT(american.backbone, FieldsAre(36, 80, false));
  EXPECT_THAT(list_numbers(american.access_channels, 40),
              ElementsAre(149, 157, 52, 60, 100, 108, 116, 124, 132));
  const ChannelPlan european = plan_channels(list_european_channels(), create_grid(50), {});
  EXPECT_THAT(european.backbone, FieldsAre(100, 80, true));
  EXPECT_THAT(list_numbers(european.access_channels, 20), ElementsAre(116, 132, 136, 140));
  EXPECT_EQ(european.get_backbone_mbps(), 400);
  EXPECT_EQ(european.get_access_mbps(), 72);
}

TEST(ChannelPlan, NarrowsTheBackboneUntilNeighborsHaveDifferentChannels) {
  std::vector<SurveyedPole> poles = create_grid(13);
  poles.resize(20);  // One row, in which any 6 consecutive poles hear each other.
  const ChannelPlan plan = plan_channels(list_european_channels(), poles, {});
  EXPECT_EQ(plan.backbone.width_mhz, 40);
  for (std::size_t first = 0; first < poles.size(); ++first) {
    for (std::size_t second = first + 1; second < std::min(first + 6, poles.size()); ++second) {
      EXPECT_FALSE(plan.get_access_channel(first).overlaps(plan.get_access_channel(second)));
    }
  }
}

TEST(ChannelPlan, KeepsTheWideBackboneIfFewPolesShareAChannel) {
  std::vector<SurveyedPole> poles = create_grid(200);
  for (const double x : {10, 20, 30, 40}) poles.push_back({"extra", {x, 0}});
  const ChannelPlan plan = plan_channels(list_european_channels(), poles, {});
  EXPECT_EQ(plan.backbone.width_mhz, 80);
  EXPECT_EQ(plan.count_sharing_poles(), 2);
}

TEST(ChannelPlan, RefusesAPlanThatDoesNotFit) {
  EXPECT_THAT(
      [] {
        plan_channels(list_european_channels(), create_grid(50), {80, 40});
      },
      ThrowsMessage<Failure>(HasSubstr("\"P0\" and \"P1\" would share one 50 m apart")));
  EXPECT_THAT([] { plan_channels(list_european_channels(), create_grid(15), {}); },
              ThrowsMessage<Failure>(HasSubstr("leaves 7 access channels of 20 MHz")));
  EXPECT_THAT([] { plan_channels({}, create_grid(50), {}); },
              ThrowsMessage<Failure>(HasSubstr("0 usable outdoor channels")));
}

}  // namespace
}  // namespace ridgecast::provision
