#include "fleet/release_host.hpp"

namespace ridgecast::fleet {

ReleaseId select_release(ReleaseHost& host) {
  BootState state = host.load_boot_state();
  const Attempt& attempt = state.attempt;
  if (attempt.outcome == Attempt::Outcome::none) return kInstalledRelease;

  const bool is_pending =
      attempt.outcome == Attempt::Outcome::pending && host.is_staged(attempt.release);
  const std::array choices{is_pending ? attempt.release : state.confirmed, state.confirmed,
                           kInstalledRelease,
                           attempt.has_rolled_back ? state.confirmed : attempt.release};
  const std::size_t index = state.start_count++ / kStartsPerRelease % choices.size();
  // An attempt whose starts cannot be counted might never end.
  ReleaseId release = host.save_boot_state(state) ? choices[index] : state.confirmed;
  if (!host.is_staged(release)) release = kInstalledRelease;
  host.set_watchdog(release == state.confirmed ? 0s : 2 * attempt.rejoin_timeout);
  return release;
}

FormatRecovery select_format_recovery(const BootState& state, ReleaseId running_release) {
  const Attempt& attempt = state.attempt;
  const bool may_have_changed_format = attempt.outcome != Attempt::Outcome::none &&
                                       !attempt.has_rolled_back &&
                                       attempt.release != state.confirmed;
  // The first starts belong to a pending attempt, and a stable run resets the count.
  if (!may_have_changed_format || running_release != state.confirmed ||
      state.start_count <= kStartsPerRelease)
    return FormatRecovery::exit;
  return state.start_count > kFallbackStartCount ? FormatRecovery::use_fallback_store
                                                 : FormatRecovery::supervise_last_resort;
}

}  // namespace ridgecast::fleet
