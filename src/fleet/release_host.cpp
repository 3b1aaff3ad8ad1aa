#include "fleet/release_host.hpp"

namespace ridgecast::fleet {

ReleaseId select_release(ReleaseHost& host) {
  // More than one, because a power loss looks like a crash.
  constexpr unsigned kStartsPerRelease = 3;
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

}  // namespace ridgecast::fleet
