#include "media/transfer/selection.hpp"

#include "custody/segment_keys.hpp"

namespace ridgecast::media {

Duration sum_durations(const std::vector<Selection>& selections) {
  Duration total{};
  for (const Selection& selection : selections) total += selection.segments.duration;
  return total;
}

std::vector<StreamPtr> list_feed_versions(control::Client& client, const ndn::Name& name) {
  std::vector<StreamPtr> versions = client.list_versions(name).streams;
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
    selection.requested_end = max_count;
    selection.is_end_unknown =
        !inventory.is_end_certain() || inventory.get_segment_count() > max_count;
  }
  if (needs_inventory || stream->duration == 0s) {
    segments.duration = kSegmentDuration * segments.count;
  }
  segments = segments.select_subrange(client.get_first_segment(*stream), kAnySegment);
  selection.expired_count = segments.first;
  return selection;
}

std::vector<Selection> apply_range(const std::vector<Selection>& versions, const TimeRange& range) {
  const Stream& latest = *versions.back().stream;
  if (sum_durations(versions) == 0s) {
    if (versions.back().expired_count > 0 && !versions.back().is_end_unknown)
      throw Failure(ErrorCode::withdrawn, latest.versioned_name.to_uri() + " has expired");
    throw Failure(versions.back().is_end_unknown ? ErrorCode::not_ready : ErrorCode::not_found,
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
    if (!range.is_whole()) part.expired_count = part.requested_end = 0;
    if (part.segments.count > 0 || part.is_end_unknown) parts.push_back(std::move(part));
  }
  return parts;
}

Selection select_range(control::Client& client, const StreamPtr& stream, const TimeRange& range) {
  return apply_range({select_version(client, stream)}, range).front();
}

bool is_segment_stored(const Stream& stream, SegmentNumber number, const Inventory& inventory) {
  return inventory.get_layer_count(custody::get_stored_key(stream, number).segment) >=
         stream.layer_kbps.size();
}

Selection trim_to_stored_segments(Selection selection, const Inventory& inventory) {
  const Stream& stream = *selection.stream;
  const auto is_stored = [&](SegmentNumber number) {
    return is_segment_stored(stream, number, inventory);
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
