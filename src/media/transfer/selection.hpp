#pragma once

#include "control/client.hpp"
#include "media/transfer/segment_range.hpp"

namespace ridgecast::media {

/// A part of one version.
struct Selection {
  StreamPtr stream;
  SegmentRange segments;
  /// Segments that were asked for may follow `segments`, on poles that are unreachable.
  bool is_end_unknown = false;
  /// This many segments just before `segments` were asked for too, but have expired.
  SegmentNumber expired_count = 0;
  /// If an inventory has set the end of `segments`: the end of what was asked for.
  SegmentNumber requested_end = 0;

  SegmentNumber get_requested_first() const { return segments.first - expired_count; }
};

Duration sum_durations(const std::vector<Selection>& selections);

/// Returns the playable versions of `name` that are feeds, in ascending order.
std::vector<StreamPtr> list_feed_versions(control::Client& client, const ndn::Name& name);

/// Selects all that `stream` has published so far and that has not expired, which may be nothing.
Selection select_version(control::Client& client, const StreamPtr& stream);

/// Returns the parts of `versions` that `range` covers when they play one after another. Throws
/// Failure if there are none.
std::vector<Selection> apply_range(const std::vector<Selection>& versions, const TimeRange& range);

/// Selects `range` of `stream` alone.
Selection select_range(control::Client& client, const StreamPtr& stream, const TimeRange& range);

/// Removes the segments at both ends of `selection` of which no node stores all layers. Throws
/// Failure (not_found) if such a segment remains between others, or if no segment remains.
Selection trim_to_stored_segments(Selection selection, const Inventory& inventory);

/// Returns true if `inventory` has all layers of segment `number` of `stream`.
bool is_segment_stored(const Stream& stream, SegmentNumber number, const Inventory& inventory);

}  // namespace ridgecast::media
