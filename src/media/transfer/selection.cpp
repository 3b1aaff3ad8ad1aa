#include "media/transfer/selection.hpp"

#include "content/naming.hpp"
#include "custody/segment_keys.hpp"

namespace ridgecast::media {
namespace {

Duration sum_durations(const std::vector<Selection>& selections) {
  Duration total{};
  for (const Selection& selection : selections) total += selection.segments.duration;
  return total;
}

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

std::vector<StreamPtr> list_feed_versions(control::Client& client, const ndn::Name& name) {
  std::vector<StreamPtr> versions = client.list_versions(name);
  std::erase_if(versions,
                [](const StreamPtr& version) { return version->kind != StreamKind::live; });
  return versions;
}

Selection select_version(control::Client& client, const StreamPtr& stream) {
  if (stream->kind == StreamKind::prefix) {
    throw_invalid_input("{} is not video", stream->name.to_uri());
  }
  Selection selection{stream, {0, stream->segment_count.value_or(0), stream->duration}};
  SegmentRange& segments = selection.segments;
  const bool needs_inventory = !stream->segment_count || stream->is_length_estimated;
  if (needs_inventory) {
    const Inventory inventory = client.take_inventory(*stream);
    const SegmentNumber max_count = stream->segment_count.value_or(kAnySegment);
    segments.count = std::min(inventory.get_segment_count(), max_count);
    selection.is_end_unknown =
        segments.count < max_count && !inventory.has_origin && !inventory.is_complete();
  }
  if (needs_inventory || stream->duration == 0s) {
    segments.duration = kSegmentDuration * segments.count;
  }
  segments = segments.select_subrange(client.get_first_segment(*stream), kAnySegment);
  return selection;
}

std::vector<Selection> apply_range(const std::vector<Selection>& versions, const TimeRange& range) {
  const Stream& latest = *versions.back().stream;
  if (sum_durations(versions) == 0s) {
    throw Failure(ErrorCode::not_found,
                  fmt::format("no reachable node has a segment of {}", latest.name.to_uri()));
  }
  // Times count from the start of the first version, even if that has expired.
  Duration offset = kSegmentDuration * versions.front().segments.first;
  const auto [start, end] =
      resolve_time_range(latest, offset, offset + sum_durations(versions), range);
  const Duration requested_end = range.duration ? start + *range.duration : Duration::max();
  std::vector<Selection> parts;
  for (Selection part : versions) {
    const Duration part_start = std::exchange(offset, offset + part.segments.duration);
    part.segments = part.segments.select_interval(start - part_start, end - part_start);
    part.is_end_unknown &= start <= offset && offset < requested_end;
    if (part.segments.count > 0 || part.is_end_unknown) parts.push_back(std::move(part));
  }
  return parts;
}

Selection select_range(control::Client& client, const StreamPtr& stream, const TimeRange& range) {
  return apply_range({select_version(client, stream)}, range).front();
}

std::vector<Selection> select_across_versions(control::Client& client, const ndn::Name& name,
                                              const TimeRange& range) {
  std::vector<StreamPtr> streams = list_selected_versions(client, name);
  std::vector<Selection> versions;
  do {
    versions.insert(versions.begin(), select_version(client, streams.back()));
    streams.pop_back();
  } while (!streams.empty() && sum_durations(versions) < range.last.value_or(Duration::max()));
  return apply_range(versions, range);
}

Selection trim_to_stored_segments(Selection selection, const Inventory& inventory) {
  const Stream& stream = *selection.stream;
  const auto is_stored = [&](SegmentNumber number) {
    return inventory.get_layer_count(custody::get_stored_key(stream, number).segment) >=
           stream.layer_kbps.size();
  };
  SegmentNumber first = selection.segments.first;
  SegmentNumber end = selection.segments.get_end();
  while (first + 1 < end && !is_stored(end - 1)) --end;
  while (first + 1 < end && !is_stored(first)) ++first;
  for (SegmentNumber number = first; number < end; ++number) {
    if (is_stored(number)) continue;
    throw Failure(ErrorCode::not_found,
                  fmt::format("no node has all layers of segment {} (at {} s) of {}", number,
                              kSegmentDuration * number / 1s, stream.name.to_uri()));
  }
  selection.segments = selection.segments.select_subrange(first, end);
  return selection;
}

}  // namespace ridgecast::media
