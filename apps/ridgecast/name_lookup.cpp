#include "name_lookup.hpp"

#include <fmt/format.h>

#include <thread>

namespace ridgecast::cli {
namespace {

constexpr Duration kNameRetryDelay = 250ms;
/// A record crosses a healthy site in less time.
constexpr Duration kNamePropagationTimeout = 3s;
/// Covers the loss and the recovery of a few adjacencies on the way.
constexpr Duration kNameCoverageTimeout = 30s;

/// Repeats the query for `timeout` while the node does not know `name`.
Result<StreamPtr> poll_name(control::Client& client, const ndn::Name& name, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    try {
      return client.resolve_name(name);
    } catch (const Failure& failure) {
      const ErrorCode code = failure.get_code();
      if (code != ErrorCode::not_found && code != ErrorCode::not_ready) throw;
      if (std::chrono::steady_clock::now() >= deadline) return make_error(code, failure.what());
    }
    std::this_thread::sleep_for(kNameRetryDelay);
  }
}

}  // namespace

StreamPtr wait_for_name(control::Client& client, const ndn::Name& name) {
  const auto deadline = std::chrono::steady_clock::now() + kNameCoverageTimeout;
  Result<StreamPtr> stream = poll_name(client, name, kNamePropagationTimeout);
  while (!stream && stream.error().code == ErrorCode::not_found) {
    // The result holds only for a query that is made afterwards.
    const std::optional<std::string> coverage_error = client.check_directory_coverage();
    stream = poll_name(client, name, coverage_error ? kNamePropagationTimeout : 0s);
    if (stream || !coverage_error) break;
    if (std::chrono::steady_clock::now() >= deadline) {
      throw Failure(ErrorCode::not_ready, fmt::format("{} was not found on this node, but {}",
                                                      name.to_uri(), *coverage_error));
    }
  }
  return get_or_throw(stream);
}

}  // namespace ridgecast::cli
