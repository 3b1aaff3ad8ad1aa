#include <thread>

#include "content/naming.hpp"
#include "custody/segment_keys.hpp"
#include "feed_ends.hpp"
#include "media/transfer/selection.hpp"
#include "name_lookup.hpp"
#include "record_options.hpp"
#include "subcommands.hpp"

namespace ridgecast::cli {
namespace {

/// Longer than a pole that has refused is skipped.
constexpr Duration kHandoverStallTimeout = 40s;

struct RestoreOptions : RecordOptions {
  std::string name;
};

/// Counts the layers of `stream` that its publisher stores and no pole does.
std::uint64_t count_uncovered_layers(control::Client& client, const Stream& stream) {
  const Inventory inventory = client.take_inventory(stream);
  const Inventory poles{.runs = inventory.pole_runs};
  const SegmentNumber first =
      custody::get_stored_key(stream, client.get_first_segment(stream)).segment;
  const SegmentNumber end = stream.cut
                                ? custody::get_stored_key(stream, *stream.segment_count).segment
                                : stream.segment_count.value_or(inventory.get_segment_count());
  std::uint64_t count = 0;
  for (SegmentNumber segment = first; segment < end; ++segment) {
    count += inventory.get_layer_count(segment) - poles.get_layer_count(segment);
  }
  // The first segment may have come from a cache.
  return count + (first < end && poles.get_layer_count(first) == 0 ? 1 : 0);
}

/// Waits while the publisher of `stream` hands over what poles have evicted, and throws Failure if
/// that stalls.
void wait_for_poles(control::Client& client, const Stream& stream) {
  auto lowest_count = std::numeric_limits<std::uint64_t>::max();
  std::chrono::steady_clock::time_point deadline;
  while (const std::uint64_t count = count_uncovered_layers(client, stream)) {
    if (count < lowest_count) {
      lowest_count = count;
      deadline = std::chrono::steady_clock::now() + kHandoverStallTimeout;
    } else if (std::chrono::steady_clock::now() > deadline) {
      throw Failure(ErrorCode::storage_failure,
                    fmt::format("{} is in the catalogue again, but poles have evicted a part of it "
                                "and have not taken it back; 'ridgecast export' saves what remains",
                                stream.versioned_name.to_uri()));
    }
    std::this_thread::sleep_for(500ms);
  }
}

/// Throws Failure unless the first segment of `version`, which poles evict first, can be fetched,
/// and poles store all that its publisher does.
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
      break;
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
  // A running feed always has a segment that is on its way to the poles.
  if (!stream.is_running_feed() || !client.take_inventory(stream).has_origin)
    wait_for_poles(client, stream);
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

/// Returns the active cuts of the versions in `source`, and the active cuts of those.
std::set<ndn::Name> list_active_cuts(control::Client& client, const NameHistory& source) {
  std::set<StreamId> ids;
  for (const VersionHistory& version : source.versions) {
    ids.insert(compute_stream_id(source.name, version.version));
  }
  std::set<ndn::Name> cuts;
  client.visit_history({}, [&](const NameHistory& history, Duration) {
    for (const VersionHistory& version : history.versions) {
      if (version.state == VersionState::active &&
          std::ranges::any_of(version.ancestors, [&](StreamId id) { return ids.contains(id); })) {
        cuts.insert(make_versioned_name(history.name, version.version));
      }
    }
  });
  return cuts;
}

void restore_name(const RestoreOptions& options) {
  const ndn::Name name = get_or_throw(ndn::Name::parse_uri(options.name));
  if (parse_version(name)) {
    throw_invalid_input(
        "restore cancels the withdrawals of all versions, so NAME must be {}, not {}",
        get_content_name(name).to_uri(), name.to_uri());
  }
  RecordSession session(options);
  NameHistory history;
  wait_for_record(session.client, "a withdrawal of " + name.to_uri(), [&] {
    history = session.client.get_history(name);
    return !history.withdrawals.empty();
  });
  if (history.versions.empty()) {
    throw Failure(ErrorCode::not_found, fmt::format("{} was never published", name.to_uri()));
  }
  if (history.withdrawals.empty()) {
    throw_invalid_input("{} has no withdrawal that can be cancelled; its latest version is {}",
                        name.to_uri(), Json(history.versions.back().state).get<std::string>());
  }
  const std::set<ndn::Name> earlier_cuts = list_active_cuts(session.client, history);
  for (const RecordHistory& withdrawal : history.withdrawals) {
    session.publish_record(sign_restoration({name, withdrawal.fingerprint}, session.signer));
  }
  const std::vector<ndn::Name> restored =
      list_restored_versions(history, session.client.get_history(name));
  std::vector<ndn::Name> cuts;
  std::ranges::set_difference(list_active_cuts(session.client, history), earlier_cuts,
                              std::back_inserter(cuts));
  if (restored.empty() && cuts.empty()) {
    throw Failure(ErrorCode::withdrawn,
                  fmt::format("the withdrawals of {} are cancelled, but no version returned; "
                              "'ridgecast ls --all' shows their states",
                              name.to_uri()));
  }
  // `revoke` and `set-time` cannot measure a feed while it is withdrawn.
  end_interrupted_feeds(
      session, name, [&](const VersionHistory&, const Stream& feed) { return feed.name == name; });
  std::vector<std::string> uris;
  for (const ndn::Name& version : restored) {
    const StreamPtr stream = session.client.resolve_name(version);
    // Each version of a feed is a part of the recording; a clip's replaces the earlier ones.
    if (stream->kind == StreamKind::live || version == restored.back())
      check_stored(session.client, stream);
    uris.push_back(version.to_uri());
  }
  for (const ndn::Name& cut : cuts) {
    check_stored(session.client, session.client.resolve_name(cut));
    uris.push_back(cut.to_uri());
  }
  session.print_result(
      {{"name", name},
       {"version", restored.empty() ? Json() : Json(*parse_version(restored.back()))},
       {"restored_versions", restored},
       {"restored_cuts", cuts}},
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
  command.add_option("NAME", options.name, "A withdrawn name, without a version")->required();
  options.add_record_options(command, "The site key");
}

}  // namespace ridgecast::cli
