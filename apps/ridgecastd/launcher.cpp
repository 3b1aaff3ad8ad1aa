#include "launcher.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "daemon/config_file.hpp"
#include "daemon/daemon.hpp"
#include "daemon/disk_release_host.hpp"
#include "daemon/fallback_store.hpp"
#include "daemon/release_config.hpp"
#include "daemon/site_binding.hpp"
#include "runtime/disk_storage.hpp"
#include "runtime/failure.hpp"
#include "runtime/subprocess.hpp"
#include "runtime/system_random.hpp"

namespace ridgecast {
namespace {

[[noreturn]] void execute_launcher(const LaunchOptions& options) {
  execute_program(
      {options.launcher_path, "--config", options.config_path, "--log-level", options.log_level});
}

std::vector<std::string> build_release_arguments(const std::filesystem::path& release_directory,
                                                 const LaunchOptions& options) {
  return {release_directory / kReleaseProgram,
          "--config",
          options.config_path,
          "--log-level",
          options.log_level,
          "--release",
          release_directory,
          "--launcher",
          options.launcher_path};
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

/// Runs the latest attempt's program, if it has one, to its end. Returns true after a stop signal.
bool run_last_resort(DiskReleaseHost& host, const LaunchOptions& options) {
  const fleet::Attempt attempt = host.load_boot_state().attempt;
  const std::filesystem::path directory = host.get_release_directory(attempt.release);
  return exists(directory / kReleaseProgram) &&
         supervise_program(build_release_arguments(directory, options), 2 * attempt.rejoin_timeout);
}

void run_daemon(EventLoop& loop, DiskReleaseHost& host, const DaemonConfig& config) {
  const CertificatePtr& site = config.node.site_certificate;
  DaemonOverrides overrides{.release_host = &host};
  if (host.has_fallback_store()) {
    apply_fallback_seed(config.data_directory, site);
    overrides.store_directory = get_fallback_directory(config.data_directory);
  } else {
    merge_fallback_store(config.data_directory, site);
  }
  Daemon daemon(loop, config, overrides);
  apply_radio_settings(config);
  spdlog::info("ridgecastd {} is running as {} on {}", RIDGECAST_VERSION,
               config.node.identity ? config.node.identity->certificate->label : "a phone",
               config.node.site_certificate->prefix.to_uri());
  run_until_signal(loop);
  spdlog::info(host.is_restart_requested() ? "fleet: restarting to change release" : "stopping");
  // Only the confirmed release runs on a fallback store, so the seed must have its format.
  if (host.is_restart_requested() && host.load_boot_state().confirmed == host.get_running_release())
    save_fallback_seed(config.data_directory, daemon.get_node().get_environment(), site);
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
    execute_launcher(options);
  if (options.release_directory.empty()) {
    options.launcher_path = std::filesystem::read_symlink("/proc/self/exe");
    host.remove_damaged_releases();
    if (has_boot_state(launcher_config.data_directory))
      check_pole_config(host, options.config_path);
    if (const auto release = fleet::select_release(host); release != fleet::kInstalledRelease) {
      const auto& directory = options.release_directory = host.get_release_directory(release);
      if (exists(directory / kReleaseProgram))
        execute_program(build_release_arguments(directory, options));
    }
  }
  if (!options.release_directory.empty()) {
    host.set_running_release(options.release_directory);
    spdlog::info("fleet: starting release {}", get_release_number(host.get_running_release()));
  }
  DaemonConfig config = load_release_config(options.config_path, options.release_directory);
  try {
    run_daemon(loop, host, config);
  } catch (const UnsupportedStoreFormat& failure) {
    using enum fleet::FormatRecovery;
    const auto select_recovery = [&] {
      return select_format_recovery(host.load_boot_state(), host.get_running_release());
    };
    for (unsigned start_count = 0;
         start_count < fleet::kStartsPerRelease && select_recovery() == supervise_last_resort;
         ++start_count) {
      if (run_last_resort(host, options)) return;
    }
    if (select_recovery() == exit) throw;
    spdlog::error("fleet: {}, and the release that changed it fails; running without custody",
                  failure.what());
    host.enable_fallback_store();
    config.node.custody_bytes = 0;
    config.node.has_fallback_store = true;
    run_daemon(loop, host, config);
  }
  if (host.is_restart_requested()) execute_launcher(options);
}

}  // namespace ridgecast
