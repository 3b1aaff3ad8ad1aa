#pragma once

#include "fleet/distributor.hpp"
#include "fleet/release_host.hpp"

namespace ridgecast::fleet {

/// A ReleaseHost in memory. Its owner acts on `is_restart_requested` and `watchdog_expiry`.
class MemoryHost final : public ReleaseHost {
 public:
  explicit MemoryHost(Scheduler& scheduler) : scheduler_(scheduler) {}

  ReleaseId get_running_release() const override { return running_release; }
  bool has_fallback_store() const override { return is_fallback_store_enabled; }
  BootState load_boot_state() override { return boot_state; }
  Result<> save_boot_state(const BootState& state) override {
    if (is_read_only) return make_error(ErrorCode::storage_failure, "read-only file system");
    boot_state = state;
    return {};
  }
  bool is_staged(ReleaseId release) override { return staged_files.contains(release); }
  OperationHandle stage_release(ReleaseId release, ReleaseFiles files,
                                std::vector<ReleaseId> retained, Callback<> on_done) override {
    if (running_release == release_that_cannot_stage)
      return std::make_unique<Staging>(scheduler_, [=] {
        Callback<>{on_done}(make_error(ErrorCode::storage_failure, "cannot unpack the package"));
      });
    std::erase_if(staged_files, [&](const auto& entry) {
      return std::ranges::count(retained, entry.first) == 0;
    });
    const StagedFiles staged{compute_file_id(files.package),
                             std::string(to_string_view(files.config))};
    return std::make_unique<Staging>(scheduler_, [=, this] {
      if (staged.config == "invalid")
        return Callback<>(on_done)(make_error(ErrorCode::invalid_input, "unknown key"));
      staged_files[release] = staged;
      Callback<>{on_done}({});
    });
  }
  void request_restart() override { is_restart_requested = true; }
  void set_watchdog(std::chrono::seconds timeout) override {
    watchdog_expiry = timeout == 0s ? TimePoint::max() : scheduler_.now() + timeout;
  }

  struct StagedFiles {
    FileId package;
    std::string config;
  };
  std::map<ReleaseId, StagedFiles> staged_files;
  BootState boot_state;
  std::optional<ReleaseId> release_that_cannot_stage;
  bool is_read_only = false;
  bool is_fallback_store_enabled = false;
  ReleaseId running_release = kInstalledRelease;
  bool is_restart_requested = false;
  TimePoint watchdog_expiry = TimePoint::max();

 private:
  struct Staging final : Operation {
    Staging(Scheduler& scheduler, std::function<void()> finish)
        : timer(scheduler, std::move(finish)) {
      timer.start_after(1s);
    }
    Timer timer;
  };

  Scheduler& scheduler_;
};

/// Gives `distributor` all blocks of a file of its order.
inline void submit_file(Distributor& distributor, ByteSpan contents, const Identity& site) {
  const FileId file = compute_file_id(contents);
  for (std::size_t block = 0; block < file.get_block_count(); ++block)
    distributor.submit_block(file, block, sign_block(contents, file, block, site));
}

}  // namespace ridgecast::fleet
