#include "provision/wifi_files.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <bit>
#include <boost/asio/ip/address_v4.hpp>

#include "link/access_edca.hpp"
#include "link/access_tcp.hpp"
#include "provision/access_network.hpp"
#include "provision/templates.hpp"
#include "survey/rts_threshold.hpp"

namespace ridgecast::provision {
namespace {

std::string format_address(std::uint32_t offset) {
  return boost::asio::ip::address_v4(kSubnetAddress + offset).to_string();
}

/// Returns half of `pole_count`, rounded up to three significant bits so that adding a pole rarely
/// changes the files of the others.
std::size_t compute_min_route_count(std::size_t pole_count) {
  const std::size_t step = std::max<std::size_t>(std::bit_floor(pole_count / 2) / 4, 1);
  return (pole_count / 2 + step - 1) / step * step;
}

std::string format_backbone_settings(const WifiPlan& plan, std::size_t radio_index) {
  // The fleet updates a second radio through the first, and a lone pole has no mesh to find.
  const bool does_search = radio_index == 0 && plan.poles.size() > 1;
  std::vector<std::string> search_channels;
  const std::vector<LegalChannel> usable_channels = list_backbone_channels(plan.outdoor_channels);
  for (const LegalChannel& channel : usable_channels) {
    if (does_search) search_channels.push_back(format_wifi_channel(channel));
  }
  const LegalChannel& channel = plan.channels.backbone_channels[radio_index];
  const MeshPower power = plan.backbone.power;
  const MeshPower search_power =
      get_search_power(power, usable_channels, plan.settings.antenna_gain_dbi);
  return fill_template(
      "backbone-settings.conf",
      {{"interface", fmt::format("mesh{}", radio_index)},
       {"channel", format_wifi_channel(channel)},
       {"radar_check_minutes", fmt::to_string(fmt::underlying(channel.radar_check))},
       {"power_dbm", fmt::to_string(power.transmit_dbm)},
       {"threshold_dbm", fmt::to_string(power.peering_threshold_dbm)},
       {"rts_threshold",
        fmt::to_string(compute_backbone_rts_threshold(plan.channels.get_backbone_mbps()))},
       {"search_channels", fmt::to_string(fmt::join(search_channels, ","))},
       {"search_power_dbm", fmt::to_string(search_power.transmit_dbm)},
       {"search_threshold_dbm", fmt::to_string(search_power.peering_threshold_dbm)},
       {"min_route_count",
        fmt::to_string(does_search ? compute_min_route_count(plan.poles.size()) : 0)}});
}

/// Lists the 20 MHz channels of the 5 GHz access channels that need no 10-minute check.
std::string format_fallback_channels(const WifiPlan& plan) {
  std::vector<int> numbers;
  for (const LegalChannel& channel : plan.channels.access_channels) {
    if (channel.is_2ghz() || channel.radar_check == RadarCheck::weather) continue;
    for (int index = 0; index < channel.width_mhz / 20; ++index)
      numbers.push_back(channel.number + 4 * index);
  }
  return fmt::to_string(fmt::join(numbers, ","));
}

/// Returns the WPA2 key of `password` in hexadecimal (IEEE 802.11, annex J.4), if it is not empty.
std::string derive_shared_key(const std::string& password, ByteSpan ssid) {
  constexpr int kIterationCount = 4096;
  if (password.empty()) return {};
  std::array<std::uint8_t, 32> key{};
  PKCS5_PBKDF2_HMAC_SHA1(password.data(), password.size(), ssid.data(), ssid.size(),
                         kIterationCount, key.size(), key.data());
  return fmt::format("{:02x}", fmt::join(key, ""));
}

std::string format_radio_settings(const WifiPlan& plan, const LegalChannel& channel) {
  std::string backbone_settings;
  for (std::size_t index = 0; index < plan.channels.backbone_channels.size(); ++index)
    backbone_settings += format_backbone_settings(plan, index);
  const Bytes ssid(plan.settings.ssid.begin(), plan.settings.ssid.end());
  return fill_template(
      "radio.conf",
      {{"backbone_settings", backbone_settings},
       {"channel", format_wifi_channel(channel)},
       {"radar_check_minutes", fmt::to_string(fmt::underlying(channel.radar_check))},
       {"fallback_channels", channel.is_2ghz() ? "" : format_fallback_channels(plan)},
       {"power_dbm", fmt::to_string(plan_access_power(channel, plan.settings.antenna_gain_dbi))},
       {"ssid_hex", fmt::format("{:02x}", fmt::join(ssid, ""))},
       {"key_hex", derive_shared_key(plan.settings.password, ssid)}});
}

std::string format_edca_settings(const AccessEdca& edca) {
  std::string text;
  // hostapd's queue 0 is voice.
  for (unsigned number = 1; const EdcaParameters& queue : edca.pole) {
    text += fmt::format("{0}_aifs={1}\n{0}_cwmin={2}\n{0}_cwmax={3}\n{0}_burst=0\n",
                        fmt::format("tx_queue_data{}", number++), queue.aifs_slot_count,
                        queue.min_window, queue.max_window);
  }
  const EdcaParameters& phone = edca.phone;
  return text + fmt::format("{0}_aifs={1}\n{0}_cwmin={2}\n{0}_cwmax={3}\n{0}_txop_limit=0",
                            "wmm_ac_be", phone.aifs_slot_count, std::bit_width(phone.min_window),
                            std::bit_width(phone.max_window));
}

TemplateValues list_address_values(const WifiPlan& plan, std::size_t address_block) {
  const std::uint32_t block_offset = address_block * kAddressBlockSize;
  const std::string portal_option =
      fmt::format("dhcp-option=114,\"{}api/captive-portal\"", plan.player_url);
  return {{"subnet_address", format_address(0)},
          {"gateway_address", format_address(1)},
          {"gateway_mac_address", kGatewayMacAddress},
          {"service_address", kServiceAddress},
          {"first_pole_address", format_address(block_offset + 1)},
          {"last_pole_address", format_address(block_offset + kAddressBlockSize - 2)},
          {"first_site_address", format_address(kAddressBlockSize + 1)},
          {"last_site_address", format_address((kAddressBlockCount + 1) * kAddressBlockSize - 2)},
          {"portal_option", plan.public_pem.empty() ? "" : portal_option}};
}

}  // namespace

std::map<std::string, std::string> format_wifi_files(const WifiPlan& plan,
                                                     const std::string& label) {
  const PlannedAccessPoint& access_point = plan.access_points_by_label.at(label);
  const WifiSettings& settings = plan.settings;
  TemplateValues values{
      {"country", settings.country},
      {"bssid", access_point.bssid},
      {"edca_settings", format_edca_settings(get_access_edca(plan.has_etsi_minimums))},
      {"initial_window", fmt::to_string(kAccessInitialWindowFrames)},
      {"max_station_count", fmt::to_string(settings.max_station_count)},
      {"mesh_id", plan.mesh_id},
      {"backbone_radio", settings.backbone_radio},
      {"second_backbone_radio", settings.second_backbone_radio},
      {"access_radio", settings.access_radio}};
  values.merge(list_address_values(plan, access_point.address_block));
  const auto format_backbone_unit = [](const char* interface) {
    return fill_template("ridgecast-backbone.service", {{"interface", interface}});
  };
  std::map<std::string, std::string> files{
      {"radio.conf", format_radio_settings(plan, access_point.channel)},
      {"ridgecast-backbone.service", format_backbone_unit("mesh0")},
      {"ridgecast-backbone2.service",
       settings.second_backbone_radio.empty() ? "" : format_backbone_unit("mesh1")},
      {"mesh.conf", ""}};
  for (const char* name : {"wifi.sh", "hostapd.conf", "dnsmasq.conf", "sysctl.conf",
                           "ridgecast-access.service", "ridgecast-dhcp.service"}) {
    files[name] = fill_template(name, values);
  }
  return files;
}

}  // namespace ridgecast::provision
