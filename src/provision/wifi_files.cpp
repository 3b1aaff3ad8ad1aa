#include "provision/wifi_files.hpp"

#include <fmt/format.h>

#include <boost/asio/ip/address_v4.hpp>

#include "provision/access_network.hpp"
#include "provision/templates.hpp"

namespace ridgecast::provision {
namespace {

std::string format_address(std::uint32_t offset) {
  return boost::asio::ip::address_v4(kSubnetAddress + offset).to_string();
}

/// Lists the 20 MHz channels of `plan` inside or outside the backbone's channel.
std::string format_channel_list(const WifiPlan& plan, bool is_backbone, const char* separator) {
  std::vector<int> numbers;
  for (const WifiChannel& channel : plan.outdoor_channels) {
    if (channel.width_mhz == 20 && channel.overlaps(plan.channels.backbone) == is_backbone) {
      numbers.push_back(channel.number);
    }
  }
  return fmt::to_string(fmt::join(numbers, separator));
}

TemplateValues list_backbone_values(const WifiPlan& plan) {
  const WifiChannel& channel = plan.channels.backbone;
  return {{"backbone_radio", plan.settings.backbone_radio},
          {"mesh_id", plan.mesh_id},
          {"backbone_frequency", fmt::to_string(channel.get_frequency_mhz())},
          {"is_backbone_20_mhz", channel.width_mhz == 20 ? "1" : "0"},
          {"is_backbone_80_mhz", channel.width_mhz == 80 ? "1" : "0"},
          {"backbone_channel", fmt::to_string(channel.number)},
          {"backbone_channel_pattern", format_channel_list(plan, /*is_backbone=*/true, "|")}};
}

TemplateValues list_access_values(const WifiPlan& plan, const WifiChannel& channel) {
  return {{"access_radio", plan.settings.access_radio},
          {"ssid", plan.settings.ssid},
          {"access_channel", fmt::to_string(channel.number)},
          {"access_center_channel", fmt::to_string(channel.get_center_number())},
          {"ht_capabilities", channel.width_mhz == 20 ? "" : "[HT40+]"},
          {"is_access_80_mhz", channel.width_mhz == 80 ? "1" : "0"},
          {"access_channels", format_channel_list(plan, /*is_backbone=*/false, " ")}};
}

TemplateValues list_address_values(const WifiPlan& plan, std::size_t address_block) {
  const std::uint32_t block_offset = address_block * kAddressBlockSize;
  const std::string portal_option =
      fmt::format("dhcp-option=114,\"{}api/captive-portal\"", plan.player_url);
  return {{"gateway_address", format_address(1)},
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
  TemplateValues values{{"country", plan.settings.country}, {"bssid", access_point.bssid}};
  values.merge(list_backbone_values(plan));
  values.merge(list_access_values(plan, access_point.channel));
  values.merge(list_address_values(plan, access_point.address_block));
  std::map<std::string, std::string> files;
  for (const char* name :
       {"wifi.sh", "mesh.conf", "hostapd.conf", "dnsmasq.conf", "sysctl.conf",
        "ridgecast-backbone.service", "ridgecast-access.service", "ridgecast-dhcp.service"}) {
    files[name] = fill_template(name, values);
  }
  return files;
}

std::string format_plan_scenario(const WifiPlan& plan, const std::string& survey_file) {
  constexpr std::size_t kViewersPerPole = 2;
  const std::vector<SurveyPoint> positions = list_positions(plan.poles);
  const SurveyPoint central_pole = std::ranges::min(
      positions, {}, std::bind_front(compute_distance, compute_median_point(positions)));
  return fill_template(
      "plan.toml",
      {{"survey_file", survey_file},
       {"backbone_mbps", fmt::to_string(plan.channels.get_backbone_mbps())},
       {"access_mbps", fmt::to_string(plan.channels.get_access_mbps())},
       {"access_channel_count", fmt::to_string(plan.channels.access_channels.size())},
       {"camera_position", fmt::format("[{:.0f}, {:.0f}]", central_pole.x, central_pole.y)},
       {"viewer_count", fmt::to_string(kViewersPerPole * positions.size())}});
}

}  // namespace ridgecast::provision
