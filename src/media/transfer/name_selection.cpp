#include "media/transfer/name_selection.hpp"

#include "content/naming.hpp"
#include "control/json.hpp"
#include "runtime/wall_clock.hpp"

namespace ridgecast::media {
namespace {

std::vector<StreamPtr> list_selected_versions(control::Client& client, const ndn::Name& name) {
  StreamPtr latest;
  try {
    latest = client.resolve_name(name);
  } catch (const Failure& failure) {
    // A feed's earlier versions can outlive its latest.
    if (failure.get_code() != ErrorCode::withdrawn || parse_version(name)) throw;
    std::vector<StreamPtr> versions = list_feed_versions(client, name);
    if (versions.empty()) throw;
    return versions;
  }
  if (latest->kind != StreamKind::live) return {latest};
  std::vector<StreamPtr> versions = list_feed_versions(client, latest->name);
  std::erase_if(versions, [&](const StreamPtr& version) {
    return name != latest->name && version->version > latest->version;
  });
  return versions.empty() ? std::vector{latest} : versions;
}

/// `stream` has a retention period and no playable segment. Returns true unless a withdrawal or
/// its key is the reason.
bool has_expired(const Stream& stream, const NameHistory& history) {
  const auto version =
      std::ranges::find(history.versions, stream.version, &VersionHistory::version);
  // A phone has no history, and a pole may have evicted the version.
  if (version == history.versions.end()) return *stream.retain_until <= read_unix_time();
  return version->state != VersionState::untrusted && version->state <= VersionState::expired;
}

}  // namespace

NameSelection select_across_versions(control::Client& client, const ndn::Name& name,
                                     const TimeRange& range) {
  NameSelection selection;
  std::vector<StreamPtr> streams = list_selected_versions(client, name);
  const bool is_feed = streams.front()->kind == StreamKind::live;
  if (is_feed) {
    // The result holds only for a list that is made afterwards.
    selection.coverage_error = client.check_directory_coverage();
    streams = list_selected_versions(client, name);
  }
  const Duration required_duration = range.last.value_or(Duration::max());
  std::vector<Selection> versions;
  do {
    versions.insert(versions.begin(), select_version(client, streams.back()));
    streams.pop_back();
  } while (!streams.empty() && sum_durations(versions) < required_duration);
  selection.parts = apply_range(versions, range);
  if (selection.coverage_error) selection.parts.back().is_end_unknown = true;
  if (is_feed) {
    const bool needs_earlier_versions = sum_durations(versions) < required_duration;
    selection.skipped_versions = list_untrusted_feed_versions(
        client, name, needs_earlier_versions ? 0 : versions.front().stream->version);
  }
  if (is_feed && range.is_whole()) selection.whole_feed_name = name;
  return selection;
}

void add_expired_versions(control::Client& client, const DownloadSpool& spool,
                          NameSelection& selection) {
  if (!selection.whole_feed_name) return;
  const ndn::Name name = get_content_name(*selection.whole_feed_name);
  const std::uint64_t max_version = parse_version(*selection.whole_feed_name).value_or(UINT64_MAX);
  const NameHistory history =
      client.get_status().at("role") == "phone" ? NameHistory{} : client.get_history(name);
  const std::set<SegmentKey> keys = spool.list_segments();
  const auto get_version = [](const Selection& part) { return part.stream->version; };
  std::vector<Selection>& parts = selection.parts;
  for (const StreamPtr& stream : spool.load_streams()) {
    const auto end_key = keys.upper_bound({stream->id, kAnySegment});
    if (end_key == keys.begin() || std::prev(end_key)->stream != stream->id ||
        stream->name != name || stream->version > max_version ||
        std::ranges::count(parts, stream->version, get_version) > 0 ||
        !has_expired(*stream, history)) {
      continue;
    }
    const SegmentNumber segment_count =
        std::max(std::prev(end_key)->segment + 1,
                 stream->is_length_estimated ? 0 : stream->segment_count.value_or(0));
    parts.insert(std::ranges::upper_bound(parts, stream->version, {}, get_version),
                 {.stream = stream, .segments = {segment_count}, .expired_count = segment_count});
  }
}

}  // namespace ridgecast::media
