#pragma once

#include "fleet/order.hpp"
#include "fleet/services.hpp"

namespace ridgecast::fleet {

/// One run of a release that has yet to prove that the pole rejoins the mesh with it, and keeps
/// its services.
struct Attempt {
  /// These values are stored.
  enum class Outcome : std::uint8_t { none, pending, passed, not_started, not_rejoined };

  Outcome outcome = Outcome::none;
  ReleaseId release{};
  std::uint32_t order_sequence = 0;
  /// The pole returns to its previous release even if the attempt passes.
  bool is_trial = false;
  /// The pole has rejoined once it has this many routes.
  std::size_t route_count = 0;
  std::chrono::seconds rejoin_timeout{};

  /// What the pole offered before the attempt.
  Services services;
  /// With `not_rejoined`: empty, or which of `services` was missing although the pole had rejoined.
  /// With `not_started`: empty, or why the pole has left a confirmed release.
  std::string lost_service;
  /// Another release has opened the store since the attempt.
  bool has_rolled_back = false;
};

/// Decides which release a pole starts. The installed program and every later release share it.
struct BootState {
  ReleaseId confirmed = kInstalledRelease;
  /// Counts the starts since the daemon last ran stably.
  unsigned start_count = 0;
  Attempt attempt;
  /// The last release that failed outside a trial before `attempt`, or else kInstalledRelease.
  ReleaseId rejected = kInstalledRelease;
  /// The last release that became `confirmed` with no switch, because the pole had to keep it after
  /// its trial, or else kInstalledRelease. No order lists it as an ancestor.
  ReleaseId kept_trial = kInstalledRelease;
};

/// More than one, because a power loss looks like a crash.
inline constexpr unsigned kStartsPerRelease = 3;
/// With this BootState::start_count, every launcher selects the installed program.
inline constexpr unsigned kInstalledStartCount = 2 * kStartsPerRelease;
/// With this one it selects the confirmed release, which takes it to mean that the last resort
/// cannot reach the mesh. Earlier launchers keep `start_count`, and would drop a new member.
inline constexpr unsigned kFallbackStartCount = 4'000'000 * kStartsPerRelease;

struct ReleaseFiles {
  Bytes package;
  Bytes config;
};

/// The file system and the process of a pole. A power loss leaves each change whole or not made.
class ReleaseHost {
 public:
  virtual ~ReleaseHost() = default;
  virtual ReleaseId get_running_release() const = 0;
  /// Returns true if the daemon runs on a separate store without custody, because it cannot open
  /// the pole's own.
  virtual bool has_fallback_store() const = 0;
  virtual BootState load_boot_state() = 0;
  /// Returns once `state` is durable.
  virtual Result<> save_boot_state(const BootState& state) = 0;

  virtual bool is_staged(ReleaseId release) = 0;
  /// Unpacks `files`, and checks that their program runs and accepts their configuration. It first
  /// removes the staged releases that are not in `retained`. It fails with invalid_input if a
  /// repetition cannot succeed.
  [[nodiscard]] virtual OperationHandle stage_release(ReleaseId release, ReleaseFiles files,
                                                      std::vector<ReleaseId> retained,
                                                      Callback<> on_done) = 0;
  /// Stops the daemon cleanly after this call, and starts what select_release() then returns.
  virtual void request_restart() = 0;
  /// Ends the process after `timeout`, even if it hangs or runs another program. 0 cancels that.
  virtual void set_watchdog(std::chrono::seconds timeout) = 0;
};

/// Counts a start of the pole, and returns the release to run: that of a pending attempt, else the
/// confirmed one, else the installed one. Each gets a few starts before the next one takes over.
/// The last resort is the latest attempt's release, which may have left data that no other opens.
ReleaseId select_release(ReleaseHost& host);

/// What a program does if it cannot read the format of the pole's store.
enum class FormatRecovery : std::uint8_t {
  exit,
  /// It runs the latest attempt's release as a child, so that a power loss does not look like a
  /// crash, and uses a fallback store if that ends kStartsPerRelease times.
  supervise_last_resort,
  use_fallback_store,
};

FormatRecovery select_format_recovery(const BootState& state, ReleaseId running_release);

}  // namespace ridgecast::fleet
