#include "provision/channel_plan.hpp"

#include <gmock/gmock.h>

#include "base/wire.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::provision {
namespace {

using testing::ElementsAre;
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

/// Returns a regulatory.db whose only country is `country`.
Bytes encode_database(std::uint8_t region, const std::vector<Rule>& rules,
                      std::string_view country = "US") {
  constexpr std::size_t kRulesOffset = 64;
  Bytes bytes{'R', 'G', 'D', 'B', 0, 0, 0, 20, 0, 0, 0, 4, 0, 0, 0, 0};
  std::ranges::copy(country, bytes.begin() + 8);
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

std::vector<LegalChannel> list_european_channels() {
  return list_outdoor_channels(
      encode_database(
          kEtsi,
          {{5150, 5350, 80, 23, kIndoor}, {5470, 5730, 160, 27, kRadar}, {5725, 5875, 80, 14}},
          "GB"),
      "GB");
}

/// The rules are those of the US, which state no restriction outdoors.
std::vector<LegalChannel> list_american_channels(std::string_view country = "US",
                                                 std::uint8_t region = kFcc) {
  return list_outdoor_channels(
      encode_database(region,
                      {{5150, 5250, 80, 23}, {5250, 5730, 80, 24, kRadar}, {5730, 5850, 80, 30}},
                      country),
      country);
}

std::vector<int> list_numbers(const std::vector<LegalChannel>& channels, int width_mhz) {
  std::vector<int> numbers;
  for (const LegalChannel& channel : channels) {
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

TEST(RegulatoryDatabase, OmitsIndoorAndLowPowerChannelsAndMarksTheWeatherRadarBand) {
  const auto channels = list_european_channels();
  EXPECT_THAT(list_numbers(channels, 20),
              ElementsAre(100, 104, 108, 112, 116, 120, 124, 128, 132, 136, 140));
  EXPECT_THAT(list_numbers(channels, 40), ElementsAre(100, 108, 116, 124, 132, 140));
  EXPECT_THAT(list_numbers(channels, 80), ElementsAre(100, 116, 132));
  for (const LegalChannel& channel : channels) {
    const bool is_weather = channel.get_end_mhz() > 5600 && channel.get_start_mhz() < 5650;
    EXPECT_EQ(channel.radar_check, is_weather ? RadarCheck::weather : RadarCheck::standard);
    EXPECT_EQ(channel.max_eirp_dbm, 27);
  }
}

TEST(RegulatoryDatabase, OmitsBandsThatTheDatabaseWronglyPermits) {
  EXPECT_THAT(list_numbers(list_american_channels("CA"), 40),
              ElementsAre(36, 44, 52, 60, 100, 108, 132, 140, 149, 157));
  EXPECT_THAT(list_numbers(list_american_channels("JP", 3), 40),
              ElementsAre(100, 108, 116, 124, 132, 140, 149, 157));
  EXPECT_THAT(list_numbers(list_american_channels("MX"), 40),
              ElementsAre(100, 108, 132, 140, 149, 157));
  EXPECT_THAT(list_numbers(list_american_channels("IN", 0), 40), ElementsAre(36, 44, 149, 157));
}

TEST(RegulatoryDatabase, ObeysBandEdgesMaximumWidthsAndPassiveBands) {
  const Bytes database =
      encode_database(kFcc, {{5150, 5250, 80, 23, kPassive}, {5740, 5800, 20, 30}});
  const auto channels = list_outdoor_channels(database, "US");
  EXPECT_EQ(channels.size(), 2);
  EXPECT_THAT(list_numbers(channels, 20), ElementsAre(153, 157));
}

TEST(RegulatoryDatabase, RefusesAnUnknownCountryAndEveryTruncation) {
  const Bytes database = encode_database(kFcc, {{5150, 5250, 80, 23}});
  EXPECT_THAT([&] { list_outdoor_channels(database, "UK"); },
              ThrowsMessage<Failure>(HasSubstr("\"UK\" is not in the regulatory database")));
  for (std::size_t size = 0; size < database.size(); ++size) {
    EXPECT_THROW(list_outdoor_channels(ByteSpan(database).first(size), "US"), Failure);
  }
}

TEST(ChannelPlan, ChoosesTheWidestChannelsThatFit) {
  const ChannelPlan american = plan_channels(list_american_channels(), create_grid(50), {});
  EXPECT_THAT(list_numbers(american.backbone_channels, 80), ElementsAre(36));
  EXPECT_THAT(list_numbers(american.access_channels, 40),
              ElementsAre(149, 157, 52, 60, 100, 108, 116, 124, 132));
  const ChannelPlan european = plan_channels(list_european_channels(), create_grid(50), {});
  EXPECT_THAT(list_numbers(european.backbone_channels, 80), ElementsAre(100));
  EXPECT_THAT(list_numbers(european.access_channels, 20),
              ElementsAre(116, 132, 136, 140, 120, 124, 128));
  EXPECT_EQ(european.get_backbone_mbps(), 400);
  EXPECT_EQ(get_access_mbps(european.access_channels[0]), 72);
}

TEST(ChannelPlan, NarrowsTheBackboneUntilNeighborsHaveDifferentChannels) {
  std::vector<SurveyedPole> poles = create_grid(8);
  poles.resize(20);  // One row, in which any 9 consecutive poles hear each other.
  const ChannelPlan plan = plan_channels(list_european_channels(), poles, {});
  EXPECT_EQ(plan.backbone_channels[0].width_mhz, 40);
  for (std::size_t first = 0; first < poles.size(); ++first) {
    for (std::size_t second = first + 1; second < std::min(first + 9, poles.size()); ++second) {
      EXPECT_FALSE(plan.get_access_channel(first).overlaps(plan.get_access_channel(second)));
    }
  }
}

TEST(ChannelPlan, KeepsTheWideBackboneIfFewPolesShareAChannel) {
  std::vector<SurveyedPole> poles = create_grid(200);
  for (const double x : {5, 10, 15, 20, 25, 30, 35}) poles.push_back({"extra", {x, 0}});
  const ChannelPlan plan = plan_channels(list_european_channels(), poles, {});
  EXPECT_EQ(plan.backbone_channels[0].width_mhz, 80);
  EXPECT_EQ(plan.count_sharing_poles(), 2);
}

TEST(ChannelPlan, GivesASecondBackboneRadioAChannelThatIsNotAdjacent) {
  const auto plan_two_radios = [](const std::vector<LegalChannel>& channels) {
    return plan_channels(channels, create_grid(50), {.backbone_count = 2});
  };
  const ChannelPlan american = plan_two_radios(list_american_channels());
  EXPECT_THAT(list_numbers(american.backbone_channels, 80), ElementsAre(36, 149));
  EXPECT_EQ(list_numbers(american.access_channels, 40).size(), 7);
  const ChannelPlan european = plan_two_radios(list_european_channels());
  EXPECT_THAT(list_numbers(european.backbone_channels, 40), ElementsAre(100, 132));
}

TEST(ChannelPlan, KeepsTheChannelsOfInstalledPolesWhileTheyAreLegal) {
  std::vector<SurveyedPole> poles = create_grid(50);
  poles.resize(3);
  ChannelRequest request{80, 20, 1, {{"P0", 140}, {"P1", 116}}};
  const auto list_assigned_numbers = [&] {
    const ChannelPlan plan = plan_channels(list_european_channels(), poles, request);
    return std::vector{plan.get_access_channel(0).number, plan.get_access_channel(1).number,
                       plan.get_access_channel(2).number};
  };
  EXPECT_THAT(list_assigned_numbers(), ElementsAre(140, 116, 132));
  request.access_numbers["P1"] = 100;  // No plan has both 100 and 140.
  EXPECT_THAT(list_assigned_numbers(), ElementsAre(116, 132, 136));
}

TEST(ChannelPlan, Assigns2GhzOnlyOnRequestAndNeverToTheBackbone) {
  const auto channels = list_outdoor_channels(
      encode_database(kEtsi, {{2400, 2483, 40, 20}, {5470, 5550, 20, 27, kRadar}}, "GB"), "GB");
  std::vector<SurveyedPole> poles = create_grid(50);
  poles.resize(6);
  const ChannelPlan plan = plan_channels(channels, poles, {20, 20, 1, {{"P2", 6}}});
  EXPECT_THAT(list_numbers(plan.backbone_channels, 20), ElementsAre(100));
  EXPECT_THAT(list_numbers(plan.access_channels, 20), ElementsAre(104, 108, 1, 6, 11));
  EXPECT_THAT(list_numbers(plan.list_active_access_channels(), 20), ElementsAre(104, 108, 6));
  for (std::size_t pole = 0; pole < poles.size(); ++pole)
    EXPECT_EQ(plan.get_access_channel(pole).is_2ghz(), pole == 2);
}

std::vector<LegalChannel> list_dual_band_channels(std::uint32_t end_2ghz_mhz) {
  return list_outdoor_channels(
      encode_database(kEtsi, {{2400, end_2ghz_mhz, 40, 20}, {5470, 5730, 160, 27, kRadar}}, "GB"),
      "GB");
}

TEST(ChannelPlan, TheExtendedSpectrumHasChannel144ForTheBackboneAndFourChannelsAt2Ghz) {
  const ChannelRequest request{
      .backbone_mhz = 80, .access_mhz = 40, .uses_extended_spectrum = true};
  const ChannelPlan plan =
      list_channel_plans(list_dual_band_channels(2483), create_grid(50), request)[0];
  EXPECT_THAT(list_numbers(plan.backbone_channels, 80), ElementsAre(132));
  EXPECT_THAT(list_numbers(plan.access_channels, 40), ElementsAre(100, 108, 116, 124));
  EXPECT_THAT(list_numbers(plan.access_channels, 20), ElementsAre(1, 5, 9, 13));
  const ChannelPlan without_13 =
      list_channel_plans(list_dual_band_channels(2472), create_grid(50), request)[0];
  EXPECT_THAT(list_numbers(without_13.access_channels, 20), ElementsAre(1, 6, 11));
  const ChannelPlan american =
      list_channel_plans(list_american_channels(), create_grid(50), request)[0];
  EXPECT_THAT(list_numbers(american.access_channels, 40), testing::Not(testing::Contains(140)));
}

TEST(ChannelPlan, ExtendsTheSpectrumOnlyIfAPolesChannelNeedsIt) {
  const auto get_backbone_number = [](int access_number) {
    const ChannelPlan plan = plan_channels(list_dual_band_channels(2483), create_grid(50),
                                           {80, 20, 1, {{"P0", access_number}}});
    EXPECT_EQ(plan.get_access_channel(0).number, access_number);
    return plan.backbone_channels[0].number;
  };
  EXPECT_EQ(get_backbone_number(116), 100);
  EXPECT_EQ(get_backbone_number(6), 100);
  EXPECT_EQ(get_backbone_number(104), 132);
  EXPECT_EQ(get_backbone_number(13), 132);
}

TEST(ChannelPlan, RefusesAPlanThatDoesNotFit) {
  EXPECT_THAT(
      [] {
        plan_channels(list_european_channels(), create_grid(25), {80, 40});
      },
      ThrowsMessage<Failure>(HasSubstr("would share one 35 m apart")));
  EXPECT_THAT([] { plan_channels(list_european_channels(), create_grid(15), {}); },
              ThrowsMessage<Failure>(HasSubstr("leaves 10 access channels of 20 MHz")));
  EXPECT_THAT([] { plan_channels({}, create_grid(50), {}); },
              ThrowsMessage<Failure>(HasSubstr("0 usable outdoor channels")));
}

}  // namespace
}  // namespace ridgecast::provision
