#pragma once

#include "runtime/config.hpp"
#include "toml/toml_value.hpp"

namespace ridgecast {

/// What the installed program needs to select a release, which may know more keys than it does.
struct LauncherConfig {
  std::filesystem::path data_directory;
  CertificatePtr site_certificate;
};

/// As load_config(), but it ignores all other keys.
LauncherConfig load_launcher_config(const std::filesystem::path& path);
/// Loads a ridgecastd.toml and the keys that it names. Relative paths start at its directory.
/// Throws Failure (invalid_input) with the offending key and its line.
DaemonConfig load_config(const std::filesystem::path& path);
/// Loads `path` as if it were in `directory`.
DaemonConfig load_config(const std::filesystem::path& path, const std::filesystem::path& directory);
/// The installed programs of the first versions refuse the kLaterWifiKeys, even if the pole runs a
/// later fleet release. A directory of such a version has them in this file instead.
inline constexpr const char* kLaterWifiKeysFile = "ridgecastd-wifi.toml";
inline constexpr std::array kLaterWifiKeys{"access_broadcast_mbps", "backbone_broadcast_mbps",
                                           "second_backbone_interface", "wifi_password"};
/// Returns true if `config` has a Wi-Fi plan's keys as those versions wrote them.
bool lacks_later_wifi_keys(const toml::table& config);
/// Reads the file at `path`, with the keys of a kLaterWifiKeysFile beside it.
toml::table load_config_table(const std::filesystem::path& path);
/// As load_config(), for a file that has been read.
DaemonConfig parse_config(const TomlValue& root, const std::filesystem::path& directory);

}  // namespace ridgecast
