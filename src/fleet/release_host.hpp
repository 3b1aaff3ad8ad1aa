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
};

struct ReleaseFiles {
  Bytes package;
  Bytes config;
};

/// The file system and the process of a pole. A power loss leaves each change whole or not made.
class ReleaseHost {
 public:
  virtual ~ReleaseHost() = default;
  virtual ReleaseId get_running_release() const = 0;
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

}  // namespace ridgecast::fleet
