#include "daemon/disk_release_host.hpp"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include <boost/algorithm/string/erase.hpp>
#include <boost/asio/post.hpp>
#include <thread>

#include "control/json.hpp"
#include "daemon/release_config.hpp"
#include "daemon/tree_digest.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"
#include "runtime/subprocess.hpp"

namespace ridgecast {
namespace fleet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Attempt, outcome, release, order_sequence, is_trial, route_count,
                                   rejoin_timeout)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BootState, confirmed, start_count, attempt)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Services, player_host, player_port, has_https,
                                   has_access_interface, radio_digest)

}  // namespace fleet
namespace {

constexpr const char* kReleasesDirectory = "releases";
constexpr const char* kBootStateFile = "boot.json";
/// Has the other members of the Attempt. An older launcher would drop them from kBootStateFile.
constexpr const char* kAttemptFile = "attempt.json";
/// Has BootState::rejected, which an older launcher would drop from both files above.
constexpr const char* kRejectedFile = "rejected.json";
/// Has BootState::kept_trial, for the same reason.
constexpr const char* kKeptTrialFile = "kept-trial.json";
/// A release has this name while it is being unpacked or removed.
constexpr const char* kPartialDirectory = "partial";

struct StagingThread final : Operation {
  Lifetime lifetime;
  std::jthread thread;
};

Result<> catch_errors(const std::function<void()>& action) {
  try {
    action();
    return {};
  } catch (const std::exception& error) {
    spdlog::error("fleet: {}", error.what());
    const bool is_final = dynamic_cast<const std::invalid_argument*>(&error) != nullptr;
    return make_error(is_final ? ErrorCode::invalid_input : ErrorCode::storage_failure,
                      error.what());
  }
}

/// The digest cannot cover modes, because installed launchers of earlier versions verify it.
bool has_lost_execute_bit(const std::filesystem::path& release_directory) {
  using std::filesystem::perms;
  const std::filesystem::file_status program = status(release_directory / kReleaseProgram);
  return exists(program) && (program.permissions() & perms::owner_exec) == perms::none;
}

void check_execution_allowed(const std::filesystem::path& directory) {
  struct statvfs status {};
  if (statvfs(directory.c_str(), &status) == 0 && (status.f_flag & ST_NOEXEC) != 0) {
    throw std::runtime_error(fmt::format(
        "{} is mounted noexec; list it in the systemd unit's ExecPaths=", directory.string()));
  }
}

void check_architecture(const std::filesystem::path& package_path) {
  const ProgramResult package = run_program({"dpkg-deb", "--field", package_path, "Architecture"});
  const ProgramResult host = run_program({"dpkg", "--print-architecture"});
  if (package.has_succeeded && host.has_succeeded && package.output != "all" &&
      package.output != host.output) {
    throw std::invalid_argument(
        fmt::format("the package is for {0}, but this pole is {1}; use 'scripts/package {1}'",
                    package.output, host.output));
  }
}

}  // namespace

bool has_boot_state(const std::filesystem::path& data_directory) {
  std::error_code error;
  return exists(data_directory / kReleasesDirectory / kBootStateFile, error);
}

void remove_boot_state(const std::filesystem::path& data_directory) {
  remove(data_directory / kReleasesDirectory / kBootStateFile);
  remove_all(data_directory / kReleasesDirectory);
}

void remove_staged_releases(const std::filesystem::path& data_directory,
                            const std::function<bool(fleet::ReleaseId)>& should_remove) {
  std::error_code error;
  const std::vector<std::filesystem::path> paths(
      std::filesystem::directory_iterator(data_directory / kReleasesDirectory, error), {});
  for (const std::filesystem::path& path : paths) {
    const fleet::ReleaseId release{std::strtoull(path.filename().c_str(), nullptr, 16)};
    if (is_directory(path) && should_remove(release)) remove_all(path);
  }
}

DiskReleaseHost::DiskReleaseHost(EventLoop& loop, std::filesystem::path config_path,
                                 const std::filesystem::path& data_directory)
    : loop_(loop),
      config_path_(std::move(config_path)),
      directory_(data_directory / kReleasesDirectory) {}

std::filesystem::path DiskReleaseHost::get_release_directory(fleet::ReleaseId release) const {
  return directory_ / fmt::format("{:x}", static_cast<std::uint64_t>(release));
}

void DiskReleaseHost::set_running_release(const std::filesystem::path& release_directory) {
  running_release_ = fleet::ReleaseId{std::stoull(release_directory.filename(), nullptr, 16)};
}

fleet::BootState DiskReleaseHost::load_boot_state() {
  fleet::BootState state;
  catch_errors([&] {
    if (exists(directory_ / kBootStateFile))
      state = Json::parse(read_small_file(directory_ / kBootStateFile));
    if (!exists(directory_ / kAttemptFile)) return;
    const Json json = Json::parse(read_small_file(directory_ / kAttemptFile));
    fleet::Attempt& attempt = state.attempt;
    if (json.at("release") != attempt.release ||
        json.at("order_sequence") != attempt.order_sequence)
      return;
    json.at("services").get_to(attempt.services);
    json.at("lost_service").get_to(attempt.lost_service);
    json.at("has_rolled_back").get_to(attempt.has_rolled_back);
  });
  catch_errors([&] {
    if (exists(directory_ / kRejectedFile))
      state.rejected = Json::parse(read_small_file(directory_ / kRejectedFile));
  });
  catch_errors([&] {
    if (exists(directory_ / kKeptTrialFile))
      state.kept_trial = Json::parse(read_small_file(directory_ / kKeptTrialFile));
  });
  return state;
}

Result<> DiskReleaseHost::save_boot_state(const fleet::BootState& state) {
  return catch_errors([&] {
    const fleet::Attempt& attempt = state.attempt;
    if (state.rejected != fleet::kInstalledRelease) save_json(kRejectedFile, state.rejected);
    if (state.kept_trial != fleet::kInstalledRelease) save_json(kKeptTrialFile, state.kept_trial);
    save_json(kAttemptFile, {{"release", attempt.release},
                             {"order_sequence", attempt.order_sequence},
                             {"services", attempt.services},
                             {"lost_service", attempt.lost_service},
                             {"has_rolled_back", attempt.has_rolled_back}});
    save_json(kBootStateFile, state);
  });
}

void DiskReleaseHost::save_json(const char* file_name, const Json& json) const {
  const std::filesystem::path temporary_path = directory_ / "boot.partial";
  remove(temporary_path);
  create_file(temporary_path, format_json(json), FileAccess::owner_only);
  rename_durably(temporary_path, directory_ / file_name);
}

void DiskReleaseHost::remove_damaged_releases() const {
  std::error_code error;
  const std::vector<std::filesystem::path> paths(
      std::filesystem::directory_iterator(directory_, error), {});
  for (const std::filesystem::path& path : paths) {
    catch_errors([&] {
      // Earlier versions staged releases with no digest.
      const bool has_changed = exists(path / kTreeDigestFile, error) &&
                               read_small_file(path / kTreeDigestFile) != compute_tree_digest(path);
      if (path.filename() == kPartialDirectory || (!has_changed && !has_lost_execute_bit(path)))
        return;
      spdlog::error("fleet: the files in {} are damaged; removing them", path.string());
      remove_release(path);
    });
  }
}

ProgramResult DiskReleaseHost::check_release(const std::filesystem::path& release_directory) const {
  std::filesystem::path program = release_directory / kReleaseProgram;
  if (!exists(program)) program = fmt::format("/proc/{}/exe", getpid());
  return run_program({"timeout", "60", program, "--check", "--config", config_path_, "--release",
                      release_directory});
}

bool DiskReleaseHost::is_staged(fleet::ReleaseId release) {
  std::error_code error;
  return is_directory(get_release_directory(release), error);
}

OperationHandle DiskReleaseHost::stage_release(fleet::ReleaseId release, fleet::ReleaseFiles files,
                                               std::vector<fleet::ReleaseId> retained,
                                               Callback<> on_done) {
  auto operation = std::make_unique<StagingThread>();
  operation->thread =
      std::jthread([this, release, files = std::move(files), retained = std::move(retained),
                    handler = loop_.bind_handler(operation->lifetime, std::move(on_done))] {
        const Result<> result = catch_errors([&] {
          remove_releases(retained);
          unpack_release(release, files);
        });
        // After a failure on a full disk, the boot state and the store need this space.
        std::error_code error;
        remove_all(directory_ / kPartialDirectory, error);
        boost::asio::post(loop_.get_io_context(), std::bind_front(handler, result));
      });
  return operation;
}

void DiskReleaseHost::request_restart() {
  is_restart_requested_ = true;
  loop_.get_io_context().stop();
}

void DiskReleaseHost::set_watchdog(std::chrono::seconds timeout) { alarm(timeout.count()); }

void DiskReleaseHost::remove_releases(const std::vector<fleet::ReleaseId>& retained) const {
  create_directories(directory_);
  remove_all(directory_ / kPartialDirectory);
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const auto is_entry = [&](fleet::ReleaseId id) { return get_release_directory(id) == entry; };
    if (is_directory(entry.path()) && std::ranges::none_of(retained, is_entry))
      remove_release(entry);
  }
}

void DiskReleaseHost::remove_release(const std::filesystem::path& release_directory) const {
  const std::filesystem::path partial_path = directory_ / kPartialDirectory;
  remove_all(partial_path);
  rename(release_directory, partial_path);
  remove_all(partial_path);
}

void DiskReleaseHost::unpack_release(fleet::ReleaseId release,
                                     const fleet::ReleaseFiles& files) const {
  const std::filesystem::path partial_path = directory_ / kPartialDirectory;
  create_file(partial_path / kReleaseConfig, to_string_view(files.config), FileAccess::owner_only);
  if (!files.package.empty()) {
    check_execution_allowed(directory_);
    const std::filesystem::path package_path = partial_path / "package.deb";
    create_file(package_path, to_string_view(files.package), FileAccess::owner_only);
    check_architecture(package_path);
    const ProgramResult extraction =
        run_program({"nice", "dpkg-deb", "--extract", package_path, partial_path});
    if (!extraction.has_succeeded) throw std::runtime_error(extraction.output);
    remove(package_path);
    if (!exists(partial_path / kReleaseProgram))
      throw std::invalid_argument(fmt::format("the package has no {}", kReleaseProgram));
  }
  const ProgramResult check = check_release(partial_path);
  if (!check.has_succeeded) {
    throw std::invalid_argument(
        check.output.empty() ? "'ridgecastd --check' crashed or hung"
                             : boost::erase_all_copy(check.output, partial_path.string() + '/'));
  }
  create_file(partial_path / kTreeDigestFile, compute_tree_digest(partial_path),
              FileAccess::owner_only);
  rename_durably(partial_path, get_release_directory(release));
  spdlog::info("fleet: staged release {}", fleet::get_release_number(release));
}

}  // namespace ridgecast
