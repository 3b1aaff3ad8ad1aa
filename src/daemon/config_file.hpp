#pragma once

#include "runtime/config.hpp"

namespace ridgecast {

/// Loads a ridgecastd.toml and the keys that it names. Relative paths start at its directory.
/// Throws Failure (invalid_input) with the offending key and its line.
DaemonConfig load_config(const std::filesystem::path& path);
/// Loads `path` as if it were in `directory`.
DaemonConfig load_config(const std::filesystem::path& path, const std::filesystem::path& directory);

/// The file in a fleet release's directory whose keys override those of the pole.
inline constexpr const char* kReleaseConfig = "fleet.toml";
/// Loads `path` with the overrides of the release in `release_directory`, unless that is empty.
DaemonConfig load_release_config(const std::filesystem::path& path,
                                 const std::filesystem::path& release_directory);
/// Returns the text of a kReleaseConfig. Throws unless it is TOML with no key of one pole's own.
std::string read_fleet_config(const std::filesystem::path& path);

}  // namespace ridgecast
