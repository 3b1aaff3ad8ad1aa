#include "forwarder/live_prefetcher.hpp"

namespace ridgecast {

void LivePrefetcher::prefetch_next_segment(const PendingEntry& entry, TimePoint now) {
  const StreamState& state = entry.state;
  const SegmentKey key{state.stream->id, entry.segment_number + 1};
  if (!state.stream->is_running_feed() || !state.edge || state.edge->segment >= key.segment) return;

  DemandTerms terms;
  for (const Demand& demand : entry.demands) {
    // A prefetch must not cause the next, or a feed would outlast its viewers.
    if (demand.terms.playback_layer_count > terms.playback_layer_count &&
        dynamic_cast<const Prefetch*>(&demand) == nullptr)
      terms = demand.terms;
  }
  if (terms.playback_layer_count == 0) return;
  terms.expiry = std::min(terms.expiry + kSegmentDuration, now + kMaxRequestLifetime);
  terms.transfer_layer_count = 0;
  terms.is_urgent = false;

  auto prefetch = std::make_unique<Prefetch>(*this);
  prefetch->terms = terms;
  if (table_.attach_demand(*prefetch, state.stream, key.segment, sizeof(Prefetch)))
    prefetches_[key] = std::move(prefetch);
}

}  // namespace ridgecast
