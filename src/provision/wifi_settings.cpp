#include "provision/wifi_settings.hpp"

#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <nlohmann/json.hpp>
#include <regex>

#include "runtime/failure.hpp"
#include "runtime/files.hpp"

namespace ridgecast::provision {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    WifiSettings, country, ssid, host_name, certificate_path, certificate_key_path, backbone_radio,
    access_radio, backbone_width_mhz, access_width_mhz, excluded_channels, numbered_labels,
    password, second_backbone_radio, antenna_gain_dbi, obstacle_loss_db, access_channels_by_label,
    allows_weather_channels, max_station_count)

namespace {

constexpr std::size_t kMaxSsidSize = 32;
/// It tells an option that the operator has deleted from one that an earlier version did not have.
constexpr const char* kVersionKey = "format_version";

/// These values are inserted into scripts and configuration files.
void check_wifi_settings(const WifiSettings& settings) {
  const std::string& ssid = settings.ssid;
  if (ssid.size() > kMaxSsidSize || std::ranges::any_of(ssid, boost::is_cntrl()) ||
      boost::locale::conv::utf_to_utf<char>(ssid) != ssid) {
    throw_invalid_input("--ssid {:?} must have at most {} bytes of UTF-8 and no control character",
                        ssid, kMaxSsidSize);
  }
  const std::string& password = settings.password;
  if (!password.empty() && (password.size() < 8 || password.size() > 63 ||
                            !std::ranges::all_of(password, boost::is_from_range(' ', '~')))) {
    throw_invalid_input("--wifi-password must have 8 to 63 printable ASCII characters");
  }
  const auto check_syntax = [](const char* option, const std::string& value, const char* pattern,
                               const char* example) {
    constexpr std::size_t kMaxValueSize = 253;
    if (value.empty()) return;
    if (value.size() <= kMaxValueSize && std::regex_match(value, std::regex(pattern))) return;
    throw_invalid_input("{} {:?} is invalid; expected a value such as {}", option, value, example);
  };
  check_syntax("--host-name", settings.host_name, R"(([a-z0-9-]{1,63}\.)+[a-z][a-z0-9-]*)",
               "watch.example.org");
  check_syntax("--backbone-radio", settings.backbone_radio, R"(\w[\w.-]*)", "phy0");
  check_syntax("--second-backbone-radio", settings.second_backbone_radio, R"(\w[\w.-]*)", "phy2");
  check_syntax("--access-radio", settings.access_radio, R"(\w[\w.-]*)", "phy1");
}

}  // namespace

WifiSettings merge_wifi_settings(WifiSettings requested, const std::set<std::string>& given_members,
                                 const std::filesystem::path& path) {
  boost::to_upper(requested.country);
  boost::to_lower(requested.host_name);
  for (std::string* pem_path : {&requested.certificate_path, &requested.certificate_key_path}) {
    if (!pem_path->empty()) *pem_path = std::filesystem::absolute(*pem_path);
  }
  if (requested.certificate_key_path.empty()) {
    requested.certificate_key_path = requested.certificate_path;
  }
  if (exists(path)) {
    try {
      auto merged = nlohmann::json::parse(read_small_file(path));
      // Earlier versions allowed these channels. Without them, even the backbone's could change.
      if (!merged.contains(kVersionKey)) merged.emplace("allows_weather_channels", true);
      const nlohmann::json requested_values = requested;
      const nlohmann::json unset_values = WifiSettings();
      for (const auto& [key, value] : requested_values.items()) {
        const bool is_set = value != unset_values[key] || given_members.contains(key);
        if (!is_set || value == merged[key]) continue;
        merged[key] = value;
        // These change the set of access channels, so the poles get theirs anew.
        if (key.ends_with("_width_mhz") || key == "country" || key == "excluded_channels" ||
            key == "allows_weather_channels")
          merged.erase("access_channels_by_label");
      }
      merged.get_to(requested);
    } catch (const nlohmann::json::exception& error) {
      throw_invalid_input("{}: {}", path.string(), error.what());
    }
  }
  check_wifi_settings(requested);
  return requested;
}

void save_wifi_settings(const WifiSettings& settings, const std::filesystem::path& path) {
  nlohmann::json json = settings;
  json[kVersionKey] = 2;
  update_file(path, json.dump(2) + '\n', FileAccess::owner_only);
}

}  // namespace ridgecast::provision
