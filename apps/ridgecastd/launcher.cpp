#include "launcher.hpp"

#include <spdlog/spdlog.h>

#include "daemon/config_file.hpp"
#include "daemon/daemon.hpp"
#include "daemon/disk_release_host.hpp"
#include "daemon/release_config.hpp"
#include "daemon/site_binding.hpp"
#include "runtime/disk_storage.hpp"
#include "runtime/subprocess.hpp"
#include "runtime/system_random.hpp"

namespace ridgecast {
namespace {

[[noreturn]] void execute_daemon(const std::filesystem::path& program, const LaunchOptions& options,
                                 const std::vector<std::string>& extra_arguments = {}) {
  std::vector<std::string> arguments{program, "--config", options.config_path, "--log-level",
                                     options.log_level};
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  execute_program(arguments);
}

/// Returns true if the boot state selects among releases of the configured site. Opens the store
/// only if the data directory is not bound to that site yet, since a release may change its format.
bool verify_release_site(EventLoop& loop, const LauncherConfig& config) {
  if (!has_boot_state(config.data_directory)) return false;
  if (is_bound_to_site(config.data_directory, *config.site_certificate)) return true;
  DiskStorage storage(loop, config.data_directory);
  SystemRandom random;
  NodeObserver observer;
  Environment environment{loop.get_scheduler(), random, storage, observer};
  bind_to_site(config.data_directory, environment, *config.site_certificate);
  return has_boot_state(config.data_directory);
}

}  // namespace

void launch_daemon(LaunchOptions options) {
  const LauncherConfig launcher_config = load_launcher_config(options.config_path);
  EventLoop loop;
  DiskReleaseHost host(loop, options.config_path, launcher_config.data_directory);
  // An earlier launcher executes a release whichever site key has signed it.
  if (!verify_release_site(loop, launcher_config) && !options.launcher_path.empty())
    execute_daemon(options.launcher_path, options);
  if (options.release_directory.empty()) {
    options.launcher_path = std::filesystem::read_symlink("/proc/self/exe");
    host.remove_damaged_releases();
    if (const auto release = fleet::select_release(host); release != fleet::kInstalledRelease) {
      const auto& directory = options.release_directory = host.get_release_directory(release);
      if (exists(directory / kReleaseProgram)) {
        execute_daemon(directory / kReleaseProgram, options,
                       {"--release", directory, "--launcher", options.launcher_path});
      }
    }
  }
  if (!options.release_directory.empty()) {
    host.set_running_release(options.release_directory);
    spdlog::info("fleet: starting release {}", get_release_number(host.get_running_release()));
  }
  {
    const DaemonConfig config = load_release_config(options.config_path, options.release_directory);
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
