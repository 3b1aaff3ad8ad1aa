#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "fleet/release_host.hpp"
#include "runtime/event_loop.hpp"
#include "runtime/subprocess.hpp"

namespace ridgecast {

/// The daemon in a release's directory, if the release has a package.
inline constexpr const char* kReleaseProgram = "usr/bin/ridgecastd";

/// Returns true if a release has ever been attempted in `data_directory`.
bool has_boot_state(const std::filesystem::path& data_directory);
/// Makes the pole start its installed program, and removes the staged releases.
void remove_boot_state(const std::filesystem::path& data_directory);
/// Removes the staged releases for which `should_remove` returns true.
void remove_staged_releases(const std::filesystem::path& data_directory,
                            const std::function<bool(fleet::ReleaseId)>& should_remove);

/// Keeps each staged release in `<data_directory>/releases/<identifier>/`, beside `boot.json`.
class DiskReleaseHost final : public fleet::ReleaseHost {
 public:
  /// `config_path` is the pole's own configuration. A restart stops `loop`.
  DiskReleaseHost(EventLoop& loop, std::filesystem::path config_path,
                  const std::filesystem::path& data_directory);

  std::filesystem::path get_release_directory(fleet::ReleaseId release) const;
  void set_running_release(const std::filesystem::path& release_directory);
  void enable_fallback_store() { has_fallback_store_ = true; }
  /// Removes each staged release whose files have changed on the disk, so that it is staged again.
  void remove_damaged_releases() const;
  /// Runs `ridgecastd --check` with the release's program, or with this one if it has no package.
  ProgramResult check_release(const std::filesystem::path& release_directory) const;
  bool is_restart_requested() const { return is_restart_requested_; }

  fleet::ReleaseId get_running_release() const override { return running_release_; }
  bool has_fallback_store() const override { return has_fallback_store_; }
  fleet::BootState load_boot_state() override;
  Result<> save_boot_state(const fleet::BootState& state) override;
  bool is_staged(fleet::ReleaseId release) override;
  OperationHandle stage_release(fleet::ReleaseId release, fleet::ReleaseFiles files,
                                std::vector<fleet::ReleaseId> retained,
                                Callback<> on_done) override;
  void request_restart() override;
  void set_watchdog(std::chrono::seconds timeout) override;

 private:
  void save_json(const char* file_name, const nlohmann::json& json) const;
  // These run on another thread, and throw.
  void remove_releases(const std::vector<fleet::ReleaseId>& retained) const;
  void remove_release(const std::filesystem::path& release_directory) const;
  void unpack_release(fleet::ReleaseId release, const fleet::ReleaseFiles& files) const;

  EventLoop& loop_;
  std::filesystem::path config_path_;
  std::filesystem::path directory_;
  fleet::ReleaseId running_release_ = fleet::kInstalledRelease;
  bool is_restart_requested_ = false;
  bool has_fallback_store_ = false;
};

}  // namespace ridgecast
