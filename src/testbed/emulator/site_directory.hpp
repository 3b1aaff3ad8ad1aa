#pragma once

#include "testbed/emulator/process_list.hpp"
#include "testbed/radio/site_network.hpp"

/// The files of an emulated site: nodes.json, nodes/LABEL/ for each daemon, and nodes/.crowds/N/.
namespace ridgecast::testbed {

inline constexpr const char* kFaultSocketFile = "faults.sock";
/// In a node's directory.
inline constexpr const char* kDataDirectory = "data";

/// Replaces the files of an earlier run with those of this host's share of `processes`.
void create_site_directory(const SitePlan& plan, const SiteNetwork& network,
                           const std::vector<ProcessSpec>& processes, const RunOptions& options,
                           const EmulatorOptions& emulator_options,
                           const std::string& multicast_releases_path);

}  // namespace ridgecast::testbed
