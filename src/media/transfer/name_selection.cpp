#include "media/transfer/name_selection.hpp"

#include "content/naming.hpp"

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
  return selection;
}

}  // namespace ridgecast::media
