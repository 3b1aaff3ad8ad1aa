#include "launcher.hpp"

#include <spdlog/spdlog.h>

#include "daemon/daemon.hpp"
#include "daemon/disk_release_host.hpp"
#include "daemon/release_config.hpp"
#include "runtime/subprocess.hpp"

namespace ridgecast {
namespace {

[[noreturn]] void execute_daemon(const std::filesystem::path& program, const LaunchOptions& options,
                                 const std::vector<std::string>& extra_arguments = {}) {
  std::vector<std::string> arguments{program, "--config", options.config_path, "--log-level",
                                     options.log_level};
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  execute_program(arguments);
}

}  // namespace

void launch_daemon(LaunchOptions options) {
  DaemonConfig config = load_release_config(options.config_path, options.release_directory);
  EventLoop loop;
  DiskReleaseHost host(loop, options.config_path, config.data_directory);
  if (options.release_directory.empty()) {
    options.launcher_path = std::filesystem::read_symlink("/proc/self/exe");
    host.remove_damaged_releases();
    if (const auto release = fleet::select_release(host); release != fleet::kInstalledRelease) {
      const auto& directory = options.release_directory = host.get_release_directory(release);
      if (exists(directory / kReleaseProgram)) {
        execute_daemon(directory / kReleaseProgram, options,
                       {"--release", directory, "--launcher", options.launcher_path});
      }
      config = load_release_config(options.config_path, directory);
    }
  }
  if (!options.release_directory.empty()) {
    host.set_running_release(options.release_directory);
    spdlog::info("fleet: starting release {}", get_release_number(host.get_running_release()));
  }
  {
    const Daemon daemon(loop, config, {.release_host = &host});
    apply_radio_settings(config);
    spdlog::info("ridgecastd {} is running as {} on {}", RIDGECAST_VERSION,
                 config.node.identity ? config.node.identity->certificate->label : "a phone",
                 config.node.site_certificate->prefix.to_uri());
    run_until_signal(loop);
    spdlog::info(host.is_restart_requested() ? "fleet: restarting to change release" : "stopping");
  }
  if (host.is_restart_requested()) execute_daemon(options.launcher_path, options);
}

}  // namespace ridgecast
