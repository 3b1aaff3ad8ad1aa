#include "forwarder/local_content.hpp"

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

std::optional<SegmentNumber> LocalContent::find_live_edge(const PendingEntry& entry,
                                                          const RequestTerms& terms) {
  const StreamState& state = entry.state;
  if (state.is_backlog_pending(scheduler_.now())) return std::nullopt;
  if (state.edge && scheduler_.now() - state.edge->published_at <
                        kTransportTuning.max_edge_age + state.path.transit_time)
    return state.edge->segment;
  const bool is_last_resort = state.stream->origin == local_id_ || terms.target == local_id_ ||
                              entry.selection.search.has_failed;
  if (!is_last_resort) return std::nullopt;
  // The disk lacks the newest segments if it is full.
  const bool is_edge_cached =
      state.edge && store_.find_segment({state.stream->id, state.edge->segment}) != nullptr;
  return std::max(archive_.find_last_segment(state.stream->id),
                  is_edge_cached ? std::optional(state.edge->segment) : std::nullopt);
}

CachedSegment* LocalContent::load_manifest(const Stream& stream, SegmentNumber number) {
  if (CachedSegment* cached = store_.find_segment({stream.id, number})) return cached;
  if (archive_.get_layer_count({stream.id, number}) == 0) return nullptr;
  ManifestPtr manifest = archive_.load_manifest(stream, number);
  return manifest ? &store_.insert_manifest(stream, std::move(manifest)) : nullptr;
}

void LocalContent::start_prefetch(PendingEntry& entry, SegmentKey key, unsigned layer_count) {
  const unsigned stored_count = std::min(archive_.get_layer_count(key), std::max(layer_count, 1U));
  if (stored_count <=
      std::max<unsigned>(entry.get_complete_layer_count(), entry.prefetched_layer_count))
    return;
  entry.prefetched_layer_count = stored_count;
  entry.prefetch_deadline = scheduler_.now() + kTransportTuning.prefetch_timeout;
  entry.prefetch = archive_.prefetch_segment(key, stored_count, [&entry] {
    entry.table.schedule_service(entry);
    entry.prefetch.reset();
  });
}

void LocalContent::load_segment(PendingEntry& entry, const RequestTerms& terms) {
  if (entry.is_part()) return;
  const unsigned requested_count = std::max(terms.playback_layer_count, terms.transfer_layer_count);
  const auto number =
      entry.segment_number == kAnySegment ? find_live_edge(entry, terms) : entry.segment_number;
  if (!number) return;
  const SegmentKey key{entry.state.stream->id, *number};
  if (requested_count > 0 || store_.find_segment(key) == nullptr) {
    if (!entry.prefetch) start_prefetch(entry, key, requested_count);
    if (entry.prefetch) return;
  }
  if (entry.segment == nullptr) {
    CachedSegment* segment = load_manifest(*entry.state.stream, *number);
    if (segment == nullptr) return;
    entry.table.set_segment(entry, *segment);
  }

  const Manifest& manifest = *entry.segment->get_manifest();
  const unsigned layer_count = std::min(archive_.get_layer_count(manifest.key), requested_count);
  for (unsigned layer = entry.segment->get_complete_layer_count(); layer < layer_count; ++layer) {
    const auto packets = archive_.load_layer(manifest, layer);
    if (!packets) break;
    store_.insert_layer(*entry.segment, layer, *packets);
  }
  store_.evict_to_budget();
}

}  // namespace ridgecast
