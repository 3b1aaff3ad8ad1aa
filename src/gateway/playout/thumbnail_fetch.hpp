#pragma once

#include "directory/directory.hpp"
#include "gateway/playout/live_edge_tracker.hpp"

namespace ridgecast::gateway {

/// Fetches the base layer whose key frame is the thumbnail of `stream`.
[[nodiscard]] OperationHandle fetch_thumbnail_segment(Consumer& consumer,
                                                      const Directory& directory,
                                                      LiveEdgeTracker& live_edges,
                                                      const StreamPtr& stream,
                                                      Callback<Segment> on_done);

}  // namespace ridgecast::gateway
