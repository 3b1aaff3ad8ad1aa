#include "base/knob.hpp"
#include "gateway/playout/thumbnail_fetch.hpp"

#include "gateway/playout/tuning.hpp"

namespace ridgecast::gateway {
namespace {

struct ThumbnailFetch final : Operation {
  OperationHandle edge_query;
  OperationHandle fetch;
};

}  // namespace

OperationHandle fetch_thumbnail_segment(Consumer& consumer, const Directory& directory,
                                        LiveEdgeTracker& live_edges, const StreamPtr& stream,
                                        Callback<Segment> on_done) {
  auto operation = std::make_unique<ThumbnailFetch>();
  auto fetch_base_layer = [&consumer, &directory, &fetch = operation->fetch, stream,
                           on_done = std::move(on_done)](const Result<SegmentNumber>& newest) {
    if (!newest) return on_done(tl::unexpected(newest.error()));
    const SegmentNumber segment =
        std::clamp(directory.get_playback_start(*stream),
                   *newest - *newest % kTuning.thumbnail_interval, *newest);
    fetch = consumer.fetch_segment(
        {.stream = stream, .segment = segment, .layer_count = 1, .purpose = Purpose::transfer},
        on_done);
  };
  if (const auto edge = live_edges.find_rounded_edge(stream->id, kTuning.thumbnail_interval); edge && KNOB(THUMB, 1) && stream->is_running_feed()) {
    fetch_base_layer(*edge);
  } else if (stream->is_running_feed()) {
    operation->edge_query = live_edges.find_live_edge(stream, std::move(fetch_base_layer));
  } else {
    fetch_base_layer(directory.get_playback_start(*stream));
  }
  return operation;
}

}  // namespace ridgecast::gateway
