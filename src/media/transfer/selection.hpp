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
};

/// Returns the playable versions of `name` that are feeds, in ascending order.
std::vector<StreamPtr> list_feed_versions(control::Client& client, const ndn::Name& name);

/// Selects all that `stream` has published so far and that has not expired, which may be nothing.
Selection select_version(control::Client& client, const StreamPtr& stream);

/// Returns the parts of `versions` that `range` covers when they play one after another. Throws
/// Failure if there are none.
std::vector<Selection> apply_range(const std::vector<Selection>& versions, const TimeRange& range);

/// Selects `range` of `stream` alone.
Selection select_range(control::Client& client, const StreamPtr& stream, const TimeRange& range);

/// Selects `range` of a clip, or of all playable versions of a feed, oldest first. If `name` has a
/// version, the later ones are left out.
std::vector<Selection> select_across_versions(control::Client& client, const ndn::Name& name,
                                              const TimeRange& range);

/// Removes the segments at both ends of `selection` of which no node stores all layers. Throws
/// Failure (not_found) if such a segment remains between others, or if no segment remains.
Selection trim_to_stored_segments(Selection selection, const Inventory& inventory);

}  // namespace ridgecast::media
