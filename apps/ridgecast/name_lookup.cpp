#include "name_lookup.hpp"

#include <fmt/format.h>

#include <thread>

namespace ridgecast::cli {
namespace {

constexpr Duration kNameRetryDelay = 250ms;
/// Covers a command that is started together with `publish`.
constexpr Duration kNamePropagationTimeout = 3s;
/// Covers the loss and the recovery of a few adjacencies on the way.
constexpr Duration kNameCoverageTimeout = 30s;

Failure make_coverage_failure(std::string_view subject, std::string_view coverage_error) {
  return {ErrorCode::not_ready,
          fmt::format("{} was not found on this node, but {}", subject, coverage_error)};
}

}  // namespace

StreamPtr wait_for_name(control::Client& client, const ndn::Name& name, unsigned spare_pole_count) {
  const auto started_at = std::chrono::steady_clock::now();
  for (bool is_last_attempt = false;;) {
    try {
      return client.resolve_name(name);
    } catch (const Failure& failure) {
      const auto elapsed = std::chrono::steady_clock::now() - started_at;
      const ErrorCode code = failure.get_code();
      if (code != ErrorCode::not_ready && (code != ErrorCode::not_found || is_last_attempt)) throw;
      if (elapsed >=
          (code == ErrorCode::not_found ? kNamePropagationTimeout : kNameCoverageTimeout)) {
        // The node's own not_found tolerates unseen poles and old disk images.
        if (const auto coverage_error = client.check_directory_coverage(spare_pole_count))
          throw make_coverage_failure(name.to_uri(), *coverage_error);
        if (code == ErrorCode::not_ready) throw;
        // The check holds only for a query that is made afterwards.
        is_last_attempt = true;
      }
    }
    std::this_thread::sleep_for(kNameRetryDelay);
  }
}

bool wait_for_record(control::Client& client, std::string_view subject,
                     const std::function<bool()>& is_present) {
  const auto deadline = std::chrono::steady_clock::now() + kNameCoverageTimeout;
  while (!is_present()) {
    // The result holds only for a query that is made afterwards.
    const std::optional<std::string> coverage_error = client.check_directory_coverage();
    if (!coverage_error) return is_present();
    if (std::chrono::steady_clock::now() >= deadline)
      throw make_coverage_failure(subject, *coverage_error);
    // Each check queries all poles.
    for (Duration waited{}; waited < kNamePropagationTimeout && !is_present();
         waited += kNameRetryDelay) {
      std::this_thread::sleep_for(kNameRetryDelay);
    }
  }
  return true;
}

}  // namespace ridgecast::cli
