#include "media/transfer/name_selection.hpp"

#include "content/naming.hpp"
#include "control/json.hpp"
#include "media/codec/video_file_writer.hpp"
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

/// Returns expired, untrusted or withdrawn for a version that is not served.
VersionState classify_ended_version(const VersionHistory& version) {
  if (!version.is_revoked_or_withdrawn()) return VersionState::expired;
  return version.underlying_state == VersionState::untrusted && !version.is_after_revocation_cutoff
             ? VersionState::untrusted
             : VersionState::withdrawn;
}

/// Returns the state of a version that is not selected. A phone has no history, and a pole may have
/// evicted the version. Without it, the result is empty if expiry and withdrawal look the same.
std::optional<VersionState> find_version_state(control::Client& client, const Stream& stream,
                                               const NameHistory& history,
                                               const NameSelection& selection) {
  const auto version =
      std::ranges::find(history.versions, stream.version, &VersionHistory::version);
  if (version != history.versions.end()) return classify_ended_version(*version);
  if (stream.retain_until && *stream.retain_until <= read_unix_time()) {
    if (client.is_version_withdrawn(stream)) return VersionState::withdrawn;
    const auto refused_version = client.find_version_history(stream);
    return refused_version ? classify_ended_version(*refused_version) : VersionState::expired;
  }
  if (std::ranges::count(selection.skipped_versions, stream.versioned_name,
                         &SkippedVersion::versioned_name) > 0) {
    return VersionState::untrusted;
  }
  try {
    client.resolve_name(stream.versioned_name);
  } catch (const Failure& failure) {
    if (failure.get_code() != ErrorCode::withdrawn) return VersionState::active;
    // `retain_until` is by the publisher's clock, which may be ahead of this node's.
    return stream.retain_until ? std::nullopt : std::optional(VersionState::withdrawn);
  }
  return VersionState::active;
}

/// Returns the picture sizes of the segment of `id` in `spool` that has the most layers.
std::vector<FrameSize> measure_layer_sizes(const DownloadSpool& spool, StreamId id,
                                           std::size_t max_layer_count) {
  control::LayerPayloads best_payloads;
  for (const SegmentKey key : spool.list_segments()) {
    if (key.stream != id || best_payloads.size() >= max_layer_count) continue;
    control::LayerPayloads payloads = spool.load_segment(key);
    if (payloads.size() > best_payloads.size()) best_payloads = std::move(payloads);
  }
  std::vector<FrameSize> sizes;
  for (std::size_t count = 1; count <= best_payloads.size(); ++count)
    sizes.push_back(measure_frame_size(std::span(best_payloads).first(count)));
  return sizes;
}

/// Returns the description of `version` for a spool that has none. A download needs only its
/// identity, its picture sizes and a layer count, which it takes from `served`, another version.
StreamPtr describe_spooled_version(const DownloadSpool& spool, const Stream& served,
                                   const VersionHistory& version) {
  auto stream = std::make_shared<Stream>(served);
  stream->version = version.version;
  stream->id = compute_stream_id(served.name, version.version);
  stream->versioned_name = make_versioned_name(served.name, version.version);
  stream->packet = {};
  stream->segment_count = version.revisions.back().segment_count;
  stream->is_length_estimated = false;
  std::vector<FrameSize> sizes = measure_layer_sizes(spool, stream->id, served.layer_kbps.size());
  if (!sizes.empty()) {
    sizes.resize(served.layer_kbps.size(), FrameSize(sizes.back()));
    stream->media_parameters = encode_media_parameters({sizes});
  }
  return stream;
}

}  // namespace

NameSelection select_across_versions(control::Client& client, const ndn::Name& name,
                                     const TimeRange& range, unsigned spare_pole_count) {
  NameSelection selection;
  std::vector<StreamPtr> streams = list_selected_versions(client, name);
  const bool is_feed = streams.front()->kind == StreamKind::live;
  if (is_feed) {
    // The result holds only for a list that is made afterwards.
    selection.coverage_error = client.check_directory_coverage(spare_pole_count);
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
  std::map<StreamId, StreamPtr> streams;
  std::vector<Selection>& parts = selection.parts;
  for (const StreamPtr& stream : spool.load_streams()) streams[stream->id] = stream;
  std::map<StreamId, SegmentNumber> spooled_counts;
  for (const SegmentKey key : spool.list_segments()) spooled_counts[key.stream] = key.segment + 1;
  for (const Selection& part : parts) spooled_counts.erase(part.stream->id);
  std::map<StreamId, SegmentNumber> cutoff_segments;
  for (const VersionHistory& version : history.versions) {
    const StreamId id = compute_stream_id(name, version.version);
    cutoff_segments[id] = version.cutoff_segment;
    if (version.kind == StreamKind::live && spooled_counts.contains(id) && !streams.contains(id) &&
        !parts.empty())
      streams[id] = describe_spooled_version(spool, *parts.back().stream, version);
  }
  for (const auto& [id, spooled_count] : spooled_counts) {
    const StreamPtr stream = streams[id];
    if (!stream) selection.unknown_streams.insert(id);
    if (!stream || stream->name != name || stream->version > max_version) continue;
    const auto state = find_version_state(client, *stream, history, selection);
    if (!state) selection.unknown_streams.insert(id);
    if (state == VersionState::withdrawn) selection.withdrawn_versions[id] = stream->versioned_name;
    if (state != VersionState::expired) continue;
    SegmentNumber segment_count = std::max(
        spooled_count, stream->is_length_estimated ? 0 : stream->segment_count.value_or(0));
    if (cutoff_segments.contains(id)) {
      segment_count = std::min(segment_count, cutoff_segments[id]);
    } else if (const auto version = client.find_version_history(*stream)) {
      segment_count = std::min(segment_count, version->cutoff_segment);
    }
    const auto get_version = [](const Selection& part) { return part.stream->version; };
    parts.insert(std::ranges::upper_bound(parts, stream->version, {}, get_version),
                 {.stream = stream, .segments = {segment_count}, .expired_count = segment_count});
  }
}

}  // namespace ridgecast::media
