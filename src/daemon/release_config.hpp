#pragma once

#include "runtime/config.hpp"

/// The configuration of a fleet release. The functions throw Failure (invalid_input).
namespace ridgecast {

/// The file in a release's directory. Its text is that of ReleaseConfig::join_parts().
inline constexpr const char* kReleaseConfig = "fleet.toml";
/// The file from which wifi.sh takes the radios' settings, if it is in the data directory.
inline constexpr const char* kRadioSettingsFile = "radio.conf";

/// Two pieces of TOML, which `ridgecast fleet send` replaces separately.
struct ReleaseConfig {
  /// The operator's keys, which override those of every pole.
  std::string overrides;
  /// Each pole's kRadioSettingsFile and Wi-Fi keys. Empty: the poles use their installed ones.
  std::string wifi_plan;

  static ReleaseConfig split_parts(std::string_view text);
  std::string join_parts() const;
  /// Returns the labels of the poles in `wifi_plan`.
  std::vector<std::string> list_wifi_poles() const;
};

/// Returns ReleaseConfig::overrides. Throws unless `path` is TOML with no key of one pole's own.
std::string read_overrides(const std::filesystem::path& path);
/// Returns ReleaseConfig::wifi_plan from the output directory of `ridgecast provision`.
std::string read_wifi_plan(const std::filesystem::path& directory, const Certificate& site);
/// Returns one line for each override that differs, and one for the poles whose Wi-Fi differs.
std::vector<std::string> list_config_changes(const ReleaseConfig& before,
                                             const ReleaseConfig& after);

/// Loads `path` with the configuration of the release in `release_directory`, unless that is empty.
DaemonConfig load_release_config(const std::filesystem::path& path,
                                 const std::filesystem::path& release_directory);
/// Returns true if apply_radio_settings() would change the file.
bool has_new_radio_settings(const DaemonConfig& config);
/// Makes the kRadioSettingsFile in the data directory equal to that of `config`, or removes it.
void apply_radio_settings(const DaemonConfig& config);

}  // namespace ridgecast
