#pragma once

#include "testbed/emulator/emulator.hpp"

namespace ridgecast::testbed {

/// A node's index, or a crowd process's, which follow the nodes.
using ProcessIndex = NodeIndex;

inline constexpr const char* kConfigFile = "ridgecastd.toml";
inline constexpr const char* kSettingsFile = "emulation.json";

struct ProcessSpec {
  /// An index into EmulatorOptions::host_addresses. A page has that of its crowd process.
  std::size_t host = 0;
  std::string label;
  std::filesystem::path directory;
  /// The program and its arguments; empty for a phone that has no process of its own.
  std::vector<std::string> arguments;
  /// The phones whose pages a crowd process runs.
  std::vector<NodeIndex> pages;

  bool has_program() const { return !arguments.empty(); }
  /// Returns the path of the file in `directory` that has the program's name and `extension`.
  std::filesystem::path get_file(std::string_view extension) const {
    return directory / std::filesystem::path(arguments.front()).filename().concat(extension);
  }
};

/// Returns the host of each node. Of several hosts, the first has no node, and each other has a
/// compact area with an equal share of the load.
std::vector<std::size_t> assign_hosts(const SitePlan& plan, std::size_t host_count);

/// Returns an element for each node, and then one for each crowd process.
std::vector<ProcessSpec> list_processes(const SitePlan& plan,
                                        const std::filesystem::path& output_directory,
                                        const EmulatorOptions& options);

inline std::size_t count_programs(const std::vector<ProcessSpec>& processes, std::size_t host) {
  return std::ranges::count_if(processes, [&](const ProcessSpec& process) {
    return process.has_program() && process.host == host;
  });
}

}  // namespace ridgecast::testbed
