#pragma once

#include <filesystem>

namespace ridgecast {

struct LaunchOptions {
  std::filesystem::path config_path = "/etc/ridgecast/ridgecastd.toml";
  std::string log_level = "info";
  /// The installed program passes these two to the program of a fleet release.
  std::filesystem::path release_directory;
  std::filesystem::path launcher_path;
};

/// Runs the daemon of the pole's fleet release, or else the installed one, until a signal arrives.
/// A change of release executes the installed program again, so the process keeps its identifier.
void launch_daemon(LaunchOptions options);

}  // namespace ridgecast
