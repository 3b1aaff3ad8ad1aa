#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace ridgecast::provision {

/// The operator's choices for the Wi-Fi network. An empty or zero member has not been chosen.
struct WifiSettings {
  std::string country;
  std::string ssid;
  std::string password;  ///< Empty: the network is open.
  std::string host_name;
  /// PEM files of a certificate chain that phones trust, and of its private key.
  std::string certificate_path;
  std::string certificate_key_path;
  /// A radio's name ("phy0"), or the name of its default interface ("wlp1s0").
  std::string backbone_radio;
  std::string second_backbone_radio;  ///< Empty: each pole has one backbone radio.
  std::string access_radio;
  int backbone_width_mhz = 0;
  int access_width_mhz = 0;
  int antenna_gain_dbi = 0;
  /// The size of the access radio's station table.
  int max_station_count = 0;
  /// What a backbone link loses on top of free space.
  int obstacle_loss_db = 0;
  std::vector<int> excluded_channels;
  /// Access radios may use the channels that need a 10-minute radar check.
  bool allows_weather_channels = false;
  /// Every pole so far. Its index determines its DHCP range and its BSSID, and is never reused.
  std::vector<std::string> numbered_labels;
  /// The access channel of each pole so far, which it keeps while that channel is in the plan.
  std::map<std::string, int> access_channels_by_label;

  bool operator==(const WifiSettings&) const = default;
};

/// Returns `requested`, completed with what save_wifi_settings() wrote to `path`, if that exists.
/// The `given_members` replace the saved ones even if they are empty or zero.
/// Throws Failure for an invalid value.
WifiSettings merge_wifi_settings(WifiSettings requested, const std::set<std::string>& given_members,
                                 const std::filesystem::path& path);
void save_wifi_settings(const WifiSettings& settings, const std::filesystem::path& path);

}  // namespace ridgecast::provision
