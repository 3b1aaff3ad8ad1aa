#include <thread>

#include "content/naming.hpp"
#include "media/transfer/selection.hpp"
#include "record_options.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

struct RestoreOptions : RecordOptions {
  std::string name;
};

/// Throws Failure unless the first segment of `version`, which poles evict first, can be fetched.
void check_stored(control::Client& client, const StreamPtr& version) {
  const Stream& stream = *version;
  if (stream.kind == StreamKind::prefix || stream.segment_count == 0) return;
  // An interrupted feed stays active after its last segment has expired.
  if (client.get_first_segment(stream) > 0 &&
      media::select_version(client, version).segments.count == 0)
    return;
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
                        stream.versioned_name.to_uri()));
      }
    }
    std::this_thread::sleep_for(200ms);
  }
}

/// Returns the versions that are active in `after` and were not in `before`, in ascending order.
std::vector<ndn::Name> list_restored_versions(const NameHistory& before, const NameHistory& after) {
  // A revocation has already cancelled the withdrawals.
  if (std::ranges::count(before.versions, VersionState::active, &VersionHistory::state) ==
      std::ssize(before.versions))
    return {make_versioned_name(before.name, before.versions.back().version)};
  std::vector<ndn::Name> names;
  for (const VersionHistory& version : after.versions) {
    const auto earlier =
        std::ranges::find(before.versions, version.version, &VersionHistory::version);
    if (version.state == VersionState::active && earlier != before.versions.end() &&
        earlier->state != VersionState::active) {
      names.push_back(make_versioned_name(after.name, version.version));
    }
  }
  return names;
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
  const std::vector<ndn::Name> restored =
      list_restored_versions(history, session.client.get_history(name));
  if (restored.empty()) {
    throw Failure(ErrorCode::withdrawn,
                  fmt::format("the withdrawals of {} are cancelled, but no version returned; "
                              "'ridgecast ls --all' shows their states",
                              name.to_uri()));
  }
  std::vector<std::string> uris;
  for (const ndn::Name& version : restored) {
    const StreamPtr stream = session.client.resolve_name(version);
    // Each version of a feed is a part of the recording; a clip's replaces the earlier ones.
    if (stream->kind == StreamKind::live || version == restored.back())
      check_stored(session.client, stream);
    uris.push_back(version.to_uri());
  }
  session.print_result({{"name", name},
                        {"version", *parse_version(restored.back())},
                        {"restored_versions", restored}},
                       fmt::format("Restored {}", fmt::join(uris, ", ")));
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
