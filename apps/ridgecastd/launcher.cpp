#include "launcher.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "daemon/config_file.hpp"
#include "daemon/daemon.hpp"
#include "daemon/disk_release_host.hpp"
#include "daemon/release_config.hpp"
#include "daemon/site_binding.hpp"
#include "runtime/disk_storage.hpp"
#include "runtime/failure.hpp"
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

/// Leaves only releases of the configured site selectable. Opens the store only if the data
/// directory is not bound to that site yet, since a release may change its format.
void verify_release_site(EventLoop& loop, const LauncherConfig& config) {
  if (!has_boot_state(config.data_directory) ||
      is_bound_to_site(config.data_directory, *config.site_certificate))
    return;
  DiskStorage storage(loop, config.data_directory);
  SystemRandom random;
  NodeObserver observer;
  Environment environment{loop.get_scheduler(), random, storage, observer};
  bind_to_site(config.data_directory, environment, *config.site_certificate);
}

/// Undoes the launcher's count of this start, so that it selects the same release again.
void uncount_start(DiskReleaseHost& host) {
  fleet::BootState state = host.load_boot_state();
  if (state.start_count == 0) return;
  --state.start_count;
  std::ignore = host.save_boot_state(state);  // It logs a failure.
}

/// Throws if neither this program nor a selectable release accepts the pole's own configuration.
/// No other release would help then, so the start must not count against the selected one.
void check_pole_config(DiskReleaseHost& host, const std::filesystem::path& config_path) {
  try {
    load_config(config_path);
  } catch (const Failure& failure) {
    std::string message = failure.what();
    const fleet::BootState state = host.load_boot_state();
    for (const fleet::ReleaseId release : std::set{state.confirmed, state.attempt.release}) {
      if (!host.is_staged(release)) continue;
      const ProgramResult check = host.check_release(host.get_release_directory(release));
      if (check.has_succeeded) return;
      // This program may have stopped at a key that the release knows.
      if (!check.output.empty()) message = check.output;
    }
    throw Failure(failure.get_code(), message);
  }
}

}  // namespace

void launch_daemon(LaunchOptions options) {
  const LauncherConfig launcher_config = load_launcher_config(options.config_path);
  EventLoop loop;
  DiskReleaseHost host(loop, options.config_path, launcher_config.data_directory);
  const bool is_launched_release = !options.launcher_path.empty();
  // An earlier launcher executes a release whichever site key has signed it.
  try {
    verify_release_site(loop, launcher_config);
  } catch (const Failure& failure) {
    // It would otherwise fall back to its own daemon, which opens any site's store.
    if (is_launched_release && failure.get_code() == ErrorCode::invalid_input) uncount_start(host);
    throw;
  }
  if (is_launched_release &&
      (!has_boot_state(launcher_config.data_directory) || !exists(options.release_directory)))
    execute_daemon(options.launcher_path, options);
  if (options.release_directory.empty()) {
    options.launcher_path = std::filesystem::read_symlink("/proc/self/exe");
    host.remove_damaged_releases();
    if (has_boot_state(launcher_config.data_directory))
      check_pole_config(host, options.config_path);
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
