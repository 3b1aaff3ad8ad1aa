#pragma once

#include "testbed/emulator/emulator.hpp"
#include "testbed/radio/site_network.hpp"

/// The files of an emulated site: nodes.json, and nodes/LABEL/ for each node.
namespace ridgecast::testbed {

inline constexpr const char* kFaultSocketFile = "faults.sock";
// In a node's directory.
inline constexpr const char* kConfigFile = "ridgecastd.toml";
inline constexpr const char* kSettingsFile = "emulation.json";
inline constexpr const char* kDataDirectory = "data";
inline constexpr const char* kLogFile = "ridgecastd.log";
inline constexpr const char* kProcessIdFile = "ridgecastd.pid";

/// Replaces the files of an earlier run, and returns each node's directory.
std::vector<std::filesystem::path> create_site_directory(
    const SitePlan& plan, const SiteNetwork& network, const RunOptions& options,
    const EmulatorOptions& emulator_options, const std::string& multicast_releases_path);

}  // namespace ridgecast::testbed
