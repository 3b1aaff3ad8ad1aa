#include <fmt/format.h>

#include <charconv>
#include <numeric>
#include <set>

#include "survey/rts_threshold.hpp"
#include "survey/survey.hpp"
#include "testbed/scenario/sections.hpp"

namespace ridgecast::testbed {
namespace {

constexpr NumberRange kRateRange{0.001, 1e6};
constexpr NumberRange kRateFactorRange{0.01, 100};
/// Keeps a segment within the size that one manifest can list.
constexpr double kMaxTotalKbps = 35'000;

void read_megabytes(const TomlValue& value, std::uint64_t& byte_count) {
  if (value) byte_count = static_cast<std::uint64_t>(value.get_number({0, 1e9}) * (1 << 20));
}

void parse_loss(const TomlValue& table, LossSettings& loss) {
  table.check_keys({"min", "max", "drift_s", "burst_ms"});
  table["min"].read_number(loss.min, kFractionRange);
  table["max"].read_number(loss.max, kFractionRange);
  table["drift_s"].read_duration(loss.drift, {0.001, 1e9});
  table["burst_ms"].read_duration(loss.burst, {0, 1e6});
  if (loss.min > loss.max) {
    table.throw_error(fmt::format("has min = {} above max = {}", loss.min, loss.max));
  }
}

void parse_radio(const TomlValue& table, std::vector<std::string_view> keys, RadioSettings& radio) {
  keys.insert(keys.end(), {"range_m", "interference_range_m", "broadcast_mbps", "unicast_mbps",
                           "aggregation_frames", "retry_limit", "queue_frames", "mtu", "delay_ms",
                           "loss", "rts_threshold", "access_categories", "tx_status"});
  table.check_keys(keys);
  table["range_m"].read_number(radio.range_m, {1, kDistanceRange.max});
  table["interference_range_m"].read_number(radio.interference_range_m, {1, kDistanceRange.max});
  table["broadcast_mbps"].read_number(radio.broadcast_mbps, kRateRange);
  table["unicast_mbps"].read_number(radio.unicast_mbps, kRateRange);
  table["aggregation_frames"].read_integer(radio.aggregation_frames, {1, 1024});
  table["retry_limit"].read_integer(radio.retry_limit, {0, 255});
  table["queue_frames"].read_integer(radio.queue_frames, {1, 65536});
  table["mtu"].read_integer(radio.mtu, {256, 65535});
  table["delay_ms"].read_duration(radio.delay, {0, 10'000});
  table["rts_threshold"].read_integer(radio.rts_threshold, {0, 1e9});
  table["access_categories"].read_boolean(radio.has_access_categories);
  table["tx_status"].read_boolean(radio.has_transmit_status);
  parse_loss(table["loss"], radio.loss);
}

void apply_field_profile(SiteSettings& settings) {
  settings.access.rts_threshold = 9000;
  settings.backbone.has_access_categories = true;
  settings.backbone.capture_ratio = 1;
  RadioSettings& access = settings.access;
  access.has_access_categories = true;
  access.dtim = 102'400us;
  access.doze = 200ms;
  access.obey_ratio = 0.5;
  settings.access_channel_count = 9;
  access.max_stations = 512;
  access.phone_links = PhoneLinks::pole;
  access.beacon_loss = 1s;
  access.retune = 500ms;
}

std::vector<RateStep> parse_rate_steps(const TomlValue& value) {
  std::vector<RateStep> steps;
  for (const TomlValue& element : value.get_elements()) {
    const auto [distance_m, factor] = element.get_pair(kDistanceRange);
    if (factor < kRateFactorRange.min || factor > kRateFactorRange.max) {
      element.throw_error(fmt::format("has the factor {}, expected {} to {}", factor,
                                      kRateFactorRange.min, kRateFactorRange.max));
    }
    if (!steps.empty() && distance_m <= steps.back().distance_m) {
      element.throw_error(fmt::format("has the distance {} after {}, expected ascending distances",
                                      distance_m, steps.back().distance_m));
    }
    steps.push_back({distance_m, factor});
  }
  return steps;
}

void parse_access_radio(const TomlValue& table, RadioSettings& radio) {
  parse_radio(table,
              {"channels", "channels_2ghz", "unicast_mbps_2ghz", "dtim_ms", "dtim_frames",
               "max_stations", "phone_links", "beacon_loss_ms", "retune_ms", "doze_ms",
               "obey_ratio", "inactivity_s", "rate_steps", "etsi_minimums"},
              radio);
  radio.rate_steps = parse_rate_steps(table["rate_steps"]);
  table["dtim_ms"].read_duration(radio.dtim, {0, 10'000});
  table["dtim_frames"].read_integer(radio.dtim_frames, {1, 65536});
  table["max_stations"].read_integer(radio.max_stations, {0, 1e6});
  if (const TomlValue links = table["phone_links"]) {
    radio.phone_links = links.get_enumerator<PhoneLinks>();
  }
  table["beacon_loss_ms"].read_duration(radio.beacon_loss, {0, 600'000});
  table["retune_ms"].read_duration(radio.retune, {0, 600'000});
  table["doze_ms"].read_duration(radio.doze, {0, 600'000});
  table["obey_ratio"].read_number(radio.obey_ratio, kFractionRange);
  table["inactivity_s"].read_duration(radio.inactivity, {0, 1e6});
  table["etsi_minimums"].read_boolean(radio.has_etsi_minimums);
}

void parse_radios(const TomlValue& table, SiteSettings& settings) {
  if (settings.profile == Profile::field) apply_field_profile(settings);
  table.check_keys({"backbone", "access"});
  parse_radio(table["backbone"], {"channels", "capture_ratio", "capture_miss"}, settings.backbone);
  table["backbone"]["capture_ratio"].read_number(settings.backbone.capture_ratio, kFractionRange);
  table["backbone"]["capture_miss"].read_number(settings.backbone.capture_miss, kFractionRange);
  if (settings.profile == Profile::field && !table["backbone"]["rts_threshold"])
    settings.backbone.rts_threshold =
        compute_backbone_rts_threshold(settings.backbone.unicast_mbps);
  parse_access_radio(table["access"], settings.access);
  table["access"]["channels"].read_integer(settings.access_channel_count, {0, 255});
  table["access"]["channels_2ghz"].read_integer(
      settings.access_2ghz_channel_count, {0, static_cast<double>(settings.access_channel_count)});
  table["access"]["unicast_mbps_2ghz"].read_number(settings.access_2ghz_unicast_mbps, kRateRange);
  const TomlValue backbone_channels = table["backbone"]["channels"];
  backbone_channels.read_integer(settings.backbone_channel_count, {1, 2});
  if (settings.access_channel_count > 0) return;
  settings.access = settings.backbone;
  if (settings.backbone_channel_count > 1)
    backbone_channels.throw_error("must be 1, because radio.access.channels = 0 means one radio");
}

std::vector<std::uint32_t> parse_rates(const TomlValue& value) {
  std::vector<std::uint32_t> rates;
  for (const TomlValue& rate : value.get_elements()) {
    rates.push_back(std::lround(rate.get_number({1, kMaxTotalKbps})));
  }
  return rates;
}

/// Returns renditions that save the same share of `layer_kbps` as the default ones do of the
/// default layers.
std::vector<std::uint32_t> derive_rendition_rates(const std::vector<std::uint32_t>& layer_kbps) {
  const SiteSettings defaults;
  std::vector<std::uint32_t> rates;
  double total_kbps = 0;
  double default_total_kbps = 0;
  for (std::size_t layer = 0; layer < layer_kbps.size(); ++layer) {
    total_kbps += layer_kbps[layer];
    default_total_kbps += defaults.layer_kbps[layer];
    rates.push_back(std::lround(defaults.rendition_kbps[layer] * total_kbps / default_total_kbps));
  }
  return rates;
}

void parse_media(const TomlValue& table, std::size_t max_layer_count, SiteSettings& settings) {
  table.check_keys({"layer_kbps", "rendition_kbps", "thinned_kbps", "part_count", "size_jitter"});
  if (const TomlValue part_count = table["part_count"]) {
    const double count = part_count.get_number({1, 4});
    if (count != 1 && count != 2 && count != 4) part_count.throw_error("must be 1, 2 or 4");
    settings.part_count = static_cast<unsigned>(count);
  }
  table["size_jitter"].read_number(settings.size_jitter, kFractionRange);
  std::vector<std::uint32_t>& layer_kbps = settings.layer_kbps;
  if (const TomlValue rates = table["layer_kbps"]) {
    layer_kbps = parse_rates(rates);
    if (layer_kbps.empty() || layer_kbps.size() > kMaxMediaLayerCount ||
        std::reduce(layer_kbps.begin(), layer_kbps.end()) > kMaxTotalKbps) {
      rates.throw_error(
          fmt::format("must list 1 to 4 layers of at most {} kbps in total", kMaxTotalKbps));
    }
  }
  const SiteSettings defaults;
  const TomlValue thinned = table["thinned_kbps"];
  settings.thinned_kbps =
      std::lround(thinned ? thinned.get_number({1, static_cast<double>(layer_kbps[0])})
                          : 1.0 * layer_kbps[0] * defaults.thinned_kbps / defaults.layer_kbps[0]);
  const TomlValue renditions = table["rendition_kbps"];
  settings.rendition_kbps =
      renditions ? parse_rates(renditions) : derive_rendition_rates(layer_kbps);
  if (settings.rendition_kbps.size() < layer_kbps.size()) {
    renditions.throw_error(
        fmt::format("must list a rate for each of the {} layers", layer_kbps.size()));
  }
  layer_kbps.resize(std::min(layer_kbps.size(), max_layer_count));
  settings.rendition_kbps.resize(layer_kbps.size());
}

PowerSettings parse_power(const TomlValue& table) {
  table.check_keys({"panel_w", "battery_wh", "idle_w", "transmit_w", "sun_hours", "night_hours",
                    "load_hours", "nights", "sleep_w", "sleep_hours"});
  constexpr NumberRange kPowerRange{0, 1e5};
  constexpr NumberRange kHourRange{0, 24};
  PowerSettings power{.panel_w = table["panel_w"].get_number(kPowerRange),
                      .battery_wh = table["battery_wh"].get_number({1, 1e6}),
                      .idle_w = table["idle_w"].get_number({0.01, kPowerRange.max}),
                      .transmit_w = table["transmit_w"].get_number(kPowerRange)};
  table["sun_hours"].read_number(power.sun_hours, kHourRange);
  table["night_hours"].read_number(power.night_hours, kHourRange);
  table["load_hours"].read_number(power.load_hours, kHourRange);
  table["nights"].read_integer(power.night_count, {1, 366});
  if (table["sleep_w"] || table["sleep_hours"]) {
    power.sleep_w = table["sleep_w"].get_number({0, power.idle_w});
    power.sleep_hours = table["sleep_hours"].get_number({0, power.night_hours});
  }
  if (power.sun_hours + power.night_hours > kHourRange.max) {
    table.throw_error(fmt::format("has sun_hours = {} and night_hours = {}, more than 24 in total",
                                  power.sun_hours, power.night_hours));
  }
  return power;
}

PoleGrid parse_grid(const TomlValue& table) {
  table.check_keys({"columns", "rows", "spacing_m", "jitter_m"});
  PoleGrid grid;
  table["columns"].read_integer(grid.columns, {1, kMaxSurveyPoleCount});
  table["rows"].read_integer(grid.rows, {1, kMaxSurveyPoleCount});
  table["spacing_m"].read_number(grid.spacing_m, kDistanceRange);
  table["jitter_m"].read_number(grid.jitter_m, kDistanceRange);
  return grid;
}

void check_pole_count(const TomlValue& value, std::size_t pole_count) {
  if (pole_count >= 1 && pole_count <= kMaxSurveyPoleCount) return;
  value.throw_error(fmt::format("has {} poles, expected 1 to {}", pole_count, kMaxSurveyPoleCount));
}

void check_positions_are_metres(const TomlValue& value, const std::vector<ListedPole>& poles) {
  double radius_m = 0;
  for (const ListedPole& pole : poles) {
    radius_m = std::max(radius_m, compute_distance(poles[0].position, pole.position));
  }
  if (radius_m == 0 || radius_m >= 1) return;
  value.throw_error("puts all poles within 1 m; for degrees, use a surveyor's file in 'csv'");
}

/// Numbers the distinct channels of `survey` from 1, in ascending order.
std::vector<std::uint16_t> number_pole_channels(const TomlValue& csv, const Survey& survey,
                                                unsigned channel_count) {
  std::vector<std::uint16_t> channels;
  for (const std::string& cell : survey.channel_cells) {
    const std::string& label = survey.poles[channels.size()].label;
    const auto [end, error] =
        std::from_chars(cell.data(), cell.data() + cell.size(), channels.emplace_back());
    if (error != std::errc() || end != cell.data() + cell.size()) {
      csv.throw_error(
          fmt::format(R"(has channel "{:.80}" for "{}", expected a whole number)", cell, label));
    }
  }
  const std::set<std::uint16_t> distinct(channels.begin(), channels.end());
  if (distinct.size() > channel_count) {
    csv.throw_error(fmt::format("has {} different channels ({}), but radio.access.channels is {}",
                                distinct.size(), fmt::join(distinct, ", "), channel_count));
  }
  for (std::uint16_t& channel : channels)
    channel = 1 + std::distance(distinct.begin(), distinct.find(channel));
  return channels;
}

}  // namespace

Position parse_position(const TomlValue& value, const Scenario& scenario) {
  const auto [first, second] = value.get_pair({-1e8, 1e8});
  if (!scenario.survey) return {first, second};
  const Result<SurveyPoint> point = convert_site_position(*scenario.survey, first, second);
  if (!point) value.throw_error(point.error().message);
  return {point->x, point->y};
}

std::size_t parse_pole_label(const TomlValue& value, const Scenario& scenario) {
  const std::string label = value.get_string();
  const bool is_grid = scenario.poles.empty();
  const auto get_label = [&](std::size_t index) {
    return is_grid ? fmt::format("pole-{}", index) : scenario.poles[index].label;
  };
  const std::size_t pole_count =
      is_grid ? std::size_t{scenario.grid.columns} * scenario.grid.rows : scenario.poles.size();
  for (std::size_t index = 0; index < pole_count; ++index) {
    if (get_label(index) == label) return index;
  }
  value.throw_error(fmt::format(R"(names no pole: "{}"; the labels run from "{}" to "{}")", label,
                                get_label(0), get_label(pole_count - 1)));
}

UplinkSettings parse_uplink(const TomlValue& table, const Scenario& scenario) {
  table.check_keys({"position", "mbps", "delay_ms"});
  UplinkSettings uplink;
  if (table["position"]) uplink.position = parse_position(table["position"], scenario);
  table["mbps"].read_number(uplink.mbps, kRateRange);
  table["delay_ms"].read_duration(uplink.delay, {0, 10'000});
  return uplink;
}

SiteSettings parse_settings(const TomlValue& root, const ScenarioOverrides& overrides) {
  SiteSettings settings;
  root["seed"].read_integer(settings.seed, {0, 0x1p63});
  root["duration_s"].read_duration(settings.duration, kPositiveTimeRange);
  const TomlValue profile = root["profile"];
  settings.profile =
      overrides.profile.value_or(profile ? profile.get_enumerator<Profile>() : Profile::field);
  const TomlValue relays = root["relays"];
  relays.check_keys({"grid", "positions", "csv", "cache_mb", "custody_mb", "pending_limit",
                     "cpu_percent", "adaptive_delay"});
  read_megabytes(relays["cache_mb"], settings.relay_cache_bytes);
  read_megabytes(relays["custody_mb"], settings.relay_custody_bytes);
  relays["pending_limit"].read_integer(settings.pending_limit, {1, 1e7});
  relays["adaptive_delay"].read_boolean(settings.has_adaptive_delay);
  relays["cpu_percent"].read_number(settings.relay_cpu_percent, {0.1, 1e4});
  root["phones"].check_keys({"cache_mb"});
  read_megabytes(root["phones"]["cache_mb"], settings.phone_cache_bytes);
  parse_media(root["media"], overrides.max_layer_count, settings);
  parse_radios(root["radio"], settings);
  if (root["power"]) settings.power = parse_power(root["power"]);
  return settings;
}

void parse_poles(const TomlValue& relays, const std::filesystem::path& base_directory,
                 Scenario& scenario) {
  relays.check_exclusive_keys({"grid", "positions", "csv"});
  scenario.grid = parse_grid(relays["grid"]);
  check_pole_count(relays["grid"], scenario.grid.columns * scenario.grid.rows);
  if (const TomlValue positions = relays["positions"]) {
    for (const TomlValue& position : positions.get_elements()) {
      scenario.poles.push_back(
          {fmt::format("pole-{}", scenario.poles.size()), parse_position(position, scenario)});
    }
    check_pole_count(positions, scenario.poles.size());
    check_positions_are_metres(positions, scenario.poles);
  }
  if (const TomlValue csv = relays["csv"]) {
    const auto survey = load_survey(base_directory / csv.get_string());
    if (!survey) csv.throw_error("cannot be loaded: " + survey.error().message);
    scenario.survey = *survey;
    if (const unsigned channel_count = scenario.settings.access_channel_count)
      scenario.pole_channels = number_pole_channels(csv, *survey, channel_count);
    for (const auto& [label, position] : survey->poles) {
      scenario.poles.push_back({label, {position.x, position.y}});
    }
  }
}

bool is_offsite(const TomlValue& value, const Scenario& scenario) {
  if (!value.is_string()) return false;
  value.get_choice({"offsite"});
  if (!scenario.settings.uplink) value.throw_error("is \"offsite\", which needs an [uplink] table");
  return true;
}

std::optional<Circle> parse_area(const TomlValue& value, const Scenario& scenario) {
  if (!value || value.is_string()) return std::nullopt;
  value.check_keys({"center", "radius_m"});
  return parse_circle(value, scenario);
}

}  // namespace ridgecast::testbed
