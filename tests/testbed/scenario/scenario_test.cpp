#include <gmock/gmock.h>

#include <fstream>

#include "testbed/scenario/site_plan.hpp"

namespace ridgecast::testbed {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;

auto get_link_settings(const RadioSettings& radio) {
  return std::tie(radio.range_m, radio.interference_range_m, radio.broadcast_mbps,
                  radio.unicast_mbps, radio.aggregation_frames, radio.retry_limit,
                  radio.queue_frames, radio.mtu, radio.delay, radio.loss);
}

auto get_profile_settings(const RadioSettings& radio) {
  return std::tie(radio.rts_threshold, radio.has_access_categories, radio.has_transmit_status,
                  radio.dtim, radio.dtim_frames, radio.max_stations, radio.phone_links,
                  radio.beacon_loss, radio.retune, radio.doze, radio.obey_ratio);
}

TEST(Scenario, HasTheSpecifiedDefaults) {
  const Scenario scenario = parse_scenario("profile = 'lab'\n[uplink]");
  const SiteSettings& settings = scenario.settings;
  const auto loss = FieldsAre(0.05, 0.4, 30s, 20ms);
  EXPECT_THAT(scenario.grid, FieldsAre(20, 20, 50, 10));
  EXPECT_THAT(
      std::tie(settings.seed, settings.duration, settings.profile, settings.relay_cache_bytes,
               settings.relay_custody_bytes, settings.phone_cache_bytes, settings.pending_limit,
               settings.size_jitter, settings.access_channel_count,
               settings.backbone_channel_count),
      FieldsAre(1, 120s, Profile::lab, 256 << 20, 32768ULL << 20, 64 << 20, 4096, 0.15, 12, 1));
  EXPECT_THAT(settings.layer_kbps, ElementsAre(300, 450, 750, 1500));
  EXPECT_THAT(settings.rendition_kbps, ElementsAre(255, 465, 1160, 2430));
  EXPECT_EQ(settings.thinned_kbps, 200);
  EXPECT_EQ(settings.backbone.capture_ratio, 0);
  EXPECT_EQ(settings.backbone.capture_miss, 0.1);
  EXPECT_TRUE(settings.access.rate_steps.empty());
  EXPECT_FALSE(settings.power);
  EXPECT_THAT(get_link_settings(settings.backbone),
              FieldsAre(90, 130, 54, 400, 64, 7, 256, 1500, 1ms, loss));
  EXPECT_THAT(get_profile_settings(settings.backbone),
              FieldsAre(0, false, true, 0ms, _, _, _, _, _, _, _));
  EXPECT_THAT(get_link_settings(settings.access),
              FieldsAre(50, 70, 54, 150, 32, 7, 256, 1500, 1ms, loss));
  EXPECT_THAT(get_profile_settings(settings.access),
              FieldsAre(0, false, true, 0ms, 128, 0, PhoneLinks::direct, 0ms, 200ms, 0ms, 0.8));
  EXPECT_THAT(settings.uplink, testing::Optional(FieldsAre(Position{}, 10, 40ms)));
}

TEST(Scenario, TakesDefaultsFromTheProfileUnlessAKeyIsSet) {
  EXPECT_EQ(parse_scenario("").settings.profile, Profile::field);
  const SiteSettings settings =
      parse_scenario("profile = 'lab'\nradio.access = { max_stations = 9, tx_status = false }", "",
                     {.profile = Profile::field})
          .settings;
  EXPECT_THAT(get_profile_settings(settings.backbone),
              FieldsAre(3200, true, true, 0ms, _, _, _, _, _, _, _));
  EXPECT_THAT(
      get_profile_settings(settings.access),
      FieldsAre(9000, true, false, 102'400us, 128, 9, PhoneLinks::pole, 1s, 500ms, 200ms, 0.5));
  EXPECT_EQ(settings.access_channel_count, 9);
  EXPECT_EQ(settings.backbone.capture_ratio, 1);
}

TEST(Scenario, ReadsCaptureRateStepsAndTheThinnedRate) {
  const SiteSettings settings = parse_scenario(R"(
    media.thinned_kbps = 220
    radio.backbone = { capture_ratio = 0.75, capture_miss = 0 }
    radio.access.rate_steps = [[20, 2], [50, 0.67]])")
                                    .settings;
  EXPECT_EQ(settings.thinned_kbps, 220);
  EXPECT_EQ(settings.backbone.capture_ratio, 0.75);
  EXPECT_EQ(settings.backbone.capture_miss, 0);
  EXPECT_THAT(settings.access.rate_steps, ElementsAre(FieldsAre(20, 2), FieldsAre(50, 0.67)));
  EXPECT_EQ(parse_scenario("media.layer_kbps = [30]").settings.thinned_kbps, 20);
}

TEST(Scenario, LimitsLayersAndRenditionsTogether) {
  const SiteSettings settings =
      parse_scenario("media.layer_kbps = [600, 900, 100]", "", {.max_layer_count = 2}).settings;
  EXPECT_THAT(settings.layer_kbps, ElementsAre(600, 900));
  EXPECT_THAT(settings.rendition_kbps, ElementsAre(510, 930));
}

TEST(Scenario, AppliesTheDefaultClientToOnSiteGroupsThatNameNone) {
  const SitePlan plan = build_site_plan(parse_scenario(R"(
    audience = [{ name = "default", count = 5 }, { name = "nodes", count = 5, client = "node" },
                { name = "remote", count = 5, area = "offsite" }]
    [uplink]
    [[faults]]
    at_s = 1
    action = "flood"
    rate = 10
    target = { role = "phone", audience = "default", count = 2 })",
                                                       "", {.client = ClientType::browser}));
  std::map<std::string, int> browser_counts;
  for (const PlannedNode& node : plan.nodes) {
    if (node.is_browser) ++browser_counts[node.group];
  }
  EXPECT_THAT(browser_counts, ElementsAre(FieldsAre("default", 3)));
}

TEST(Scenario, TakesTheClientFromTheProfileUnlessItIsOverridden) {
  for (const auto& [text, expected] : {std::pair("", ClientType::browser),
                                       {"profile = 'lab'", ClientType::node},
                                       {"radio.access.channels = 0", ClientType::node}}) {
    EXPECT_EQ(parse_scenario(text, "", {.client = std::nullopt}).default_client, expected) << text;
  }
}

TEST(Scenario, ReadsEachPolesChannelFromTheSurvey) {
  const std::string path = testing::TempDir() + "channels-" + std::to_string(getpid()) + ".csv";
  const auto parse_channels = [&](std::string_view last_cell) {
    std::ofstream(path) << "x,y,channel\n0,0,149\n50,0,36\n100,0," << last_cell << '\n';
    return parse_scenario("radio.access.channels = 2\nrelays.csv = '" + path + "'").pole_channels;
  };
  EXPECT_THAT(parse_channels("149"), ElementsAre(2, 1, 2));
  for (const auto& [cell, expected] : {std::pair("40", "has 3 different channels (36, 40, 149)"),
                                       {"", R"(has channel "" for "pole-2")"},
                                       {"36a", "expected a whole number"}}) {
    EXPECT_THAT(std::bind_front(parse_channels, cell),
                testing::ThrowsMessage<Failure>(testing::HasSubstr(expected)));
  }
  std::filesystem::remove(path);
}

TEST(Scenario, OnlyThe2GhzChannelsHaveTheirOwnRate) {
  const std::string text = "radio.access.channels_2ghz = 1\n";
  EXPECT_EQ(parse_scenario(text).settings.get_radio(1).unicast_mbps, 150);
  const SiteSettings settings =
      parse_scenario(text + "radio.access.unicast_mbps_2ghz = 72").settings;
  EXPECT_EQ(settings.get_radio(1).unicast_mbps, 72);
  EXPECT_EQ(settings.get_radio(2).unicast_mbps, 150);
}

TEST(Scenario, UsesTheBackboneSettingsForASingleRadio) {
  const Scenario scenario =
      parse_scenario("radio.backbone.unicast_mbps = 54\nradio.access.channels = 0");
  EXPECT_EQ(scenario.settings.access.unicast_mbps, 54);
  EXPECT_EQ(scenario.settings.access.range_m, 90);
}

TEST(Scenario, NamesTheKeyAndLineOfEachError) {
  for (const auto& [text, expected] : std::vector<std::pair<const char*, const char*>>{
           {"seed = 1\nduraton_s = 5", "line 2: 'duraton_s' is an unknown key"},
           {"[radio.access]\n\nloss = { mn = 0 }", "line 3: 'radio.access.loss.mn' is an unknown"},
           {"[[audience]]\ncount = 1\nspeed = 1", "line 3: 'audience.speed' is an unknown key"},
           {"\nseed = = 1", "line 2: "},
           {"duration_s = \"5\"", "'duration_s' must be a number"},
           {"duration_s = nan", "'duration_s' must be between"},
           {"relays.pending_limit = 1.5", "must be an integer"},
           {"relays.grid = { columns = 5000, rows = 5000 }", "has 25000000 poles"},
           {"[relays]\ngrid = {}\npositions = [[0, 0]]", "cannot be used with 'grid'"},
           {"relays.positions = [[0]]", "must be an array of two numbers"},
           {"relays.positions = [[51.15, -2.5], [51.151, -2.5]]", "all poles within 1 m"},
           {"relays.csv = \"absent.csv\"", "absent.csv: No such file"},
           {"radio.backbone.loss.min = 0.5", "has min = 0.5 above max = 0.4"},
           {"media.layer_kbps = [20000, 20000]", "at most 35000 kbps in total"},
           {"media.rendition_kbps = [200]", "must list a rate for each of the 4 layers"},
           {"media.thinned_kbps = 301", "'media.thinned_kbps' must be between 1 and 300"},
           {"media.part_count = 3", "'media.part_count' must be 1, 2 or 4"},
           {"radio.backbone.capture_ratio = 2", "'radio.backbone.capture_ratio' must be between"},
           {"radio.access.capture_ratio = 1", "'radio.access.capture_ratio' is an unknown key"},
           {"radio.access.rate_steps = [[20, 0]]", "has the factor 0, expected 0.01 to 100"},
           {"radio.access.rate_steps = [[20, 1], [20, 2]]", "expected ascending distances"},
           {"radio.access.rate_steps = [20, 1]", "must be an array of two numbers"},
           {"profile = 'ideal'", R"(must be "field" or "lab", not "ideal")"},
           {"radio.access.tx_status = 1", "'radio.access.tx_status' must be true or false"},
           {"radio.backbone.max_stations = 1", "'radio.backbone.max_stations' is an unknown key"},
           {"radio.backbone.channels = 2\nradio.access.channels = 0", "must be 1, because"},
           {"[cameras]", "write [[cameras]]"},
           {"\n[[cameras]]\nname = \"/a\"", "line 2: 'cameras.position' is required"},
           {"[[cameras]]\nname = \"/a\"\nposition = \"offsite\"", "needs an [uplink] table"},
           {"[[audience]]\ncount = 1\nwatch = [\"/a\"]", "matches no camera or clip: /a"},
           {"[[audience]]\ncount = 1\nstart_s = [5, 2]", "must be ascending"},
           {"[[faults]]\naction = \"burn\"", "not \"burn\""},
           {"[[faults]]\naction = \"jam\"\nat_s = 1", "'faults.rate' is required"},
       }) {
    EXPECT_THAT([text = text] { parse_scenario(text); },
                testing::ThrowsMessage<Failure>(testing::HasSubstr(expected)));
  }
}

TEST(Scenario, MatchesNamesAndPrefixes) {
  for (const char* pattern :
       {"/site/live/main", "/site/live/*", "/site/live", "/site/live/", "/"}) {
    EXPECT_TRUE(matches_pattern(pattern, "/site/live/main")) << pattern;
  }
  EXPECT_FALSE(matches_pattern("/site/live/main", "/site/live/main2"));
  EXPECT_FALSE(matches_pattern("/site/live/*", "/site/lively"));
}

TEST(Scenario, ExpandsEveryBundledFile) {
  std::map<std::string, std::size_t> node_counts;
  for (const auto& entry : std::filesystem::directory_iterator(RIDGECAST_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    const SitePlan plan = build_site_plan(load_scenario(entry.path()));
    node_counts[plan.settings.name] = plan.nodes.size();
  }
  EXPECT_EQ(node_counts["festival-1000"], 1000);
  EXPECT_EQ(node_counts["peak-faults"], 1000);
  EXPECT_EQ(node_counts["festival-full"], 30'410);
}

}  // namespace
}  // namespace ridgecast::testbed
