#include "provision/wifi_plan.hpp"

#include <fmt/format.h>

#include "provision/access_network.hpp"
#include "provision/x509.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast::provision {
namespace {

/// The station table that docs/hardware.md asks for at a stage.
constexpr int kDefaultMaxStationCount = 512;

void apply_defaults(WifiSettings& settings) {
  if (settings.country.empty()) throw_invalid_input("the Wi-Fi options need --country");
  if (settings.ssid.empty()) settings.ssid = "Ridgecast";
  if (settings.backbone_radio.empty()) settings.backbone_radio = "phy0";
  if (settings.access_radio.empty()) settings.access_radio = "phy1";
  if (settings.antenna_gain_dbi == 0) settings.antenna_gain_dbi = kDefaultAntennaGainDbi;
  if (settings.max_station_count == 0) settings.max_station_count = kDefaultMaxStationCount;
  if (settings.backbone_radio == settings.access_radio) {
    throw_invalid_input("--backbone-radio and --access-radio are both {}", settings.access_radio);
  }
  if (const std::string& radio = settings.second_backbone_radio;
      radio == settings.backbone_radio || radio == settings.access_radio) {
    throw_invalid_input("--second-backbone-radio {} is already in use", radio);
  }
}

/// Appends the new poles to `numbered_labels`, and returns all in that order. New poles are sorted
/// outwards from a corner, because a greedy assignment then needs the fewest channels.
std::vector<SurveyedPole> number_poles(std::vector<SurveyedPole> poles,
                                       std::vector<std::string>& numbered_labels) {
  const std::vector<SurveyPoint> positions = list_positions(poles);
  const SurveyPoint corner{std::ranges::min(positions, {}, &SurveyPoint::x).x,
                           std::ranges::min(positions, {}, &SurveyPoint::y).y};
  std::ranges::stable_sort(
      poles, {}, [&](const SurveyedPole& pole) { return compute_distance(corner, pole.position); });
  const auto find_label = [&](const SurveyedPole& pole) {
    return std::ranges::find(numbered_labels, pole.label);
  };
  for (const SurveyedPole& pole : poles) {
    if (find_label(pole) == numbered_labels.end()) numbered_labels.push_back(pole.label);
    if (numbered_labels.size() > kAddressBlockCount) {
      throw_invalid_input("the address plan does not fit: it has DHCP ranges for {} poles",
                          kAddressBlockCount);
    }
  }
  std::ranges::sort(poles, {}, find_label);
  return poles;
}

PlannedAccessPoint plan_access_point(const WifiPlan& plan, std::size_t pole_index) {
  const SurveyedPole& pole = plan.poles[pole_index];
  const std::vector<std::string>& labels = plan.settings.numbered_labels;
  const std::size_t block = std::ranges::find(labels, pole.label) - labels.begin() + 1;
  return {block, fmt::format("{}:{:02x}:{:02x}", kBssidPrefix, block >> 8, block & 0xff),
          plan.channels.get_access_channel(pole_index)};
}

Bytes load_database(const std::filesystem::path& database_path) {
  if (!exists(database_path)) {
    throw_invalid_input("{} does not exist; install wireless-regdb or pass --regulatory-database",
                        database_path.string());
  }
  const std::string text = read_small_file(database_path);
  return {text.begin(), text.end()};
}

std::vector<LegalChannel> list_usable_channels(const WifiSettings& settings, ByteSpan database) {
  auto channels = list_outdoor_channels(database, settings.country);
  for (const int number : settings.excluded_channels) {
    std::erase_if(channels, std::bind_front(&WifiChannel::overlaps, WifiChannel{number}));
  }
  // Linux cannot run one check of 10 minutes, and a regulator may reject a series of short ones.
  if (!settings.allows_weather_channels) {
    std::erase_if(channels, [](const LegalChannel& channel) {
      return channel.radar_check == RadarCheck::weather;
    });
  }
  return channels;
}

}  // namespace

WifiPlan prepare_wifi_plan(const WifiSettings& settings, const std::filesystem::path& database_path,
                           const std::vector<SurveyedPole>& poles, const Certificate& site,
                           SiteTime now) {
  WifiPlan plan{settings};
  apply_defaults(plan.settings);
  plan.poles = number_poles(poles, plan.settings.numbered_labels);
  const Bytes database = load_database(database_path);
  plan.outdoor_channels = list_usable_channels(settings, database);
  plan.has_etsi_minimums = has_etsi_minimums(database, settings.country);
  plan.mesh_id = fmt::format("ridgecast-{:016x}", fmt::underlying(site.public_key.get_id()));
  if (settings.certificate_path.empty()) {
    plan.player_url =
        fmt::format("http://{}/", settings.host_name.empty() ? kSiteHostName : settings.host_name);
  } else {
    const PublicCertificate certificate = load_public_certificate(
        settings.certificate_path, settings.certificate_key_path, settings.host_name, now);
    plan.player_url = fmt::format("https://{}/", certificate.host_name);
    plan.public_pem = certificate.pem;
  }
  return plan;
}

double WifiPlan::get_access_interference_range() const {
  // No obstacle makes it shorter than the radio model's.
  return std::max(
      kInterferenceRangeMetres,
      compute_access_interference_range(channels.access_channels.front(),
                                        {settings.antenna_gain_dbi, settings.obstacle_loss_db}));
}

ChannelRequest get_channel_request(const WifiSettings& settings) {
  return {settings.backbone_width_mhz, settings.access_width_mhz,
          settings.second_backbone_radio.empty() ? 1U : 2U, settings.access_channels_by_label};
}

void apply_channels(ChannelPlan channels, WifiPlan& plan) {
  WifiSettings& settings = plan.settings;
  plan.channels = std::move(channels);
  plan.backbone = plan_backbone_budget(
      list_positions(plan.poles),
      std::ranges::min(plan.channels.backbone_channels, {}, &LegalChannel::max_eirp_dbm),
      {settings.antenna_gain_dbi, settings.obstacle_loss_db});
  // A later run keeps these widths and channels, so that one more pole retunes no installed one.
  settings.backbone_width_mhz = plan.channels.backbone_channels[0].width_mhz;
  settings.access_width_mhz = plan.channels.access_channels[0].width_mhz;
  // A pole that this survey omits keeps its channel too.
  std::erase_if(settings.access_channels_by_label, [&](const auto& entry) {
    return std::ranges::count(plan.channels.access_channels, entry.second, &LegalChannel::number) ==
           0;
  });
  for (std::size_t index = 0; index < plan.poles.size(); ++index) {
    const std::string& label = plan.poles[index].label;
    plan.access_points_by_label[label] = plan_access_point(plan, index);
    settings.access_channels_by_label[label] = plan.channels.get_access_channel(index).number;
  }
}

}  // namespace ridgecast::provision
