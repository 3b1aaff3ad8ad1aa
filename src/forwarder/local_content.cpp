#include "forwarder/local_content.hpp"

namespace ridgecast {
namespace {

/// Beyond this age a newer segment probably exists. Replies carry the age, so that a viewer can
/// allow for a segment that is still in transit.
constexpr Duration kMaxEdgeAge = kSegmentDuration + 1s;

std::optional<SegmentNumber> find_live_edge(ForwarderContext& context, const PendingEntry& entry,
                                            const DemandTerms& terms) {
  const StreamState& state = entry.state;
  if (state.edge &&
      context.now() - state.edge->published_at < kMaxEdgeAge + state.path.transit_time)
    return state.edge->segment;
  const bool is_last_resort = context.is_local_node(state.stream->origin) ||
                              context.is_local_node(terms.target) ||
                              entry.upstream.has_search_failed;
  return is_last_resort ? context.archive.find_last_segment(state.stream->id) : std::nullopt;
}

CachedSegment* load_manifest(ForwarderContext& context, const Stream& stream,
                             SegmentNumber number) {
  if (CachedSegment* cached = context.store.find_segment({stream.id, number})) return cached;
  if (context.archive.get_layer_count({stream.id, number}) == 0) return nullptr;
  ManifestPtr manifest = context.archive.load_manifest(stream, number);
  return manifest ? &context.store.insert_manifest(stream, std::move(manifest)) : nullptr;
}

void start_prefetch(ForwarderContext& context, PendingEntry& entry, unsigned layer_count) {
  const unsigned stored_count =
      std::min(context.archive.get_layer_count(entry.get_key()), std::max(layer_count, 1U));
  if (stored_count <=
      std::max<unsigned>(entry.get_complete_layer_count(), entry.prefetched_layer_count))
    return;
  entry.prefetched_layer_count = stored_count;
  entry.prefetch = context.archive.prefetch_segment(entry.get_key(), stored_count, [&entry] {
    entry.table.schedule_service(entry);
    entry.prefetch.reset();
  });
}

}  // namespace

void load_local_content(ForwarderContext& context, PendingEntry& entry, const DemandTerms& terms) {
  const unsigned requested_count = std::max(terms.playback_layer_count, terms.transfer_layer_count);
  if (!entry.prefetch) start_prefetch(context, entry, requested_count);
  if (entry.prefetch) return;
  if (entry.segment == nullptr) {
    const auto number = entry.segment_number == kAnySegment ? find_live_edge(context, entry, terms)
                                                            : entry.segment_number;
    CachedSegment* segment =
        number ? load_manifest(context, *entry.state.stream, *number) : nullptr;
    if (segment == nullptr) return;
    entry.table.set_segment(entry, *segment);
  }

  const Manifest& manifest = *entry.segment->get_manifest();
  const unsigned layer_count =
      std::min(context.archive.get_layer_count(manifest.key), requested_count);
  for (unsigned layer = entry.segment->get_complete_layer_count(); layer < layer_count; ++layer) {
    const auto packets = context.archive.load_layer(manifest, layer);
    if (!packets) break;
    context.store.insert_layer(*entry.segment, layer, *packets);
  }
  context.store.evict_to_budget();
  entry.notify_demands();
}

}  // namespace ridgecast
