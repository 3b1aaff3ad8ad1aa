#include <thread>

#include "record_options.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct RestoreOptions : RecordOptions {
  std::string name;
};

/// Throws Failure unless the first segment of `stream`, which poles evict first, can be fetched.
void check_stored(control::Client& client, const Stream& stream) {
  if (stream.kind == StreamKind::prefix || stream.segment_count == 0) return;
  // Custodians refuse until the restoration has reached them.
  const auto deadline = std::chrono::steady_clock::now() + kMaxRequestLifetime;
  while (true) {
    try {
      client.fetch_segment(stream, client.get_first_segment(stream), 1);
      return;
    } catch (const Failure& failure) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw Failure(
            failure.get_code(),
            fmt::format("{} is in the catalogue again, but no pole in reach has its first "
                        "segment; 'ridgecast export' saves what remains",
                        stream.name.to_uri()));
      }
    }
    std::this_thread::sleep_for(200ms);
  }
}

void restore_name(const RestoreOptions& options) {
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(options.name));
  RecordSession session(options);
  const NameHistory history = session.client.get_history(name);
  if (history.versions.empty()) {
    throw Failure(ErrorCode::not_found, fmt::format("{} was never published", name.to_uri()));
  }
  if (history.withdrawals.empty()) {
    throw_invalid_input("{} has no withdrawal that can be cancelled; its latest version is {}",
                        name.to_uri(), Json(history.versions.back().state).get<std::string>());
  }
  for (const RecordHistory& withdrawal : history.withdrawals) {
    session.publish_record(sign_restoration({name, withdrawal.fingerprint}, session.signer));
  }
  const StreamPtr stream = session.client.resolve_name(name);
  check_stored(session.client, *stream);
  session.print_result({{"name", name}, {"version", stream->version}},
                       fmt::format("Restored {}", stream->versioned_name.to_uri()));
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto [command, options] =
      add_command(app,
                  {"restore",
                   "Cancel the withdrawals of a name whose video poles have not yet erased",
                   {"ridgecast restore /hartwell/replay/goal"}},
                  restore_name);
  command.add_option("NAME", options.name, "A withdrawn name, as 'ls --all' shows it")->required();
  options.add_record_options(command, "The site key");
}

}  // namespace ridgecast::cli
