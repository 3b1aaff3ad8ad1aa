#include "forwarder/group_delivery.hpp"

#include "forwarder/group_queue.hpp"
#include "forwarder/transport_tuning.hpp"
#include "link/erasure_code.hpp"

namespace ridgecast {

void GroupDelivery::on_entry_updated() { queue_.on_delivery_updated(*this); }

void GroupDelivery::on_request_failed(ErrorCode reason) {
  queue_.on_delivery_failed(*this, reason);
}

void GroupDelivery::merge_terms(std::span<UnicastDelivery* const> deliveries, TimePoint now) {
  if (is_finished() || deadline < now) deadline = TimePoint::max();
  for (const UnicastDelivery* delivery : deliveries) {
    const RequestTerms& merged = delivery->terms;
    // The symbol sequence continues for phones that lost more, and play up to a segment later.
    terms.expiry = std::max(terms.expiry,
                            std::min(merged.expiry + kSegmentDuration, now + kMaxRequestLifetime));
    terms.viewer_count = std::max(terms.viewer_count, merged.viewer_count);
    terms.playback_layer_count = std::max(terms.playback_layer_count, merged.playback_layer_count);
    has_phones |= delivery->is_for_phone;
    terms.target = has_phones ? NodeId{} : merged.target;
    terms.is_urgent |= merged.is_urgent;
    deadline = std::min(deadline, merged.expiry);
    admitted_layer_count = std::max(admitted_layer_count, delivery->admitted_layer_count);
    if (delivery->is_for_phone && delivery->needs_manifest())
      manifest_count_ = kTransportTuning.manifest_copy_count;
  }
  limit_layers(max_layer_count_);
}

void GroupDelivery::limit_layers(unsigned layer_count) {
  max_layer_count_ = layer_count;
  admitted_layer_count = std::min(admitted_layer_count, max_layer_count_);
  terms.playback_layer_count = std::min(terms.playback_layer_count, max_layer_count_);
}

unsigned GroupDelivery::count_started_layers() const {
  unsigned layer_count = kMaxLayerCount;
  while (layer_count > 0 && layers_[layer_count - 1].next_block == 0) --layer_count;
  return layer_count;
}

unsigned GroupDelivery::count_useful_layers(TimePoint now) const {
  // The playout times of an audience spread over one segment duration.
  return now - kSegmentDuration / 2 > deadline ? 1 : get_granted_layer_count();
}

double GroupDelivery::count_planned_symbols(unsigned first_layer, unsigned end_layer) const {
  double symbol_count = 0;
  for (unsigned layer = first_layer; layer < end_layer; ++layer)
    symbol_count += layers_[layer].planned_count;
  return symbol_count;
}

void GroupDelivery::plan_symbols(unsigned block, unsigned count) {
  const Manifest& manifest = *get_entry().segment->get_manifest();
  blocks_.resize(manifest.blocks.size());
  count = std::min(count, kSymbolCount - 1);
  if (count <= blocks_[block].planned_count) return;
  LayerState& layer = layers_[manifest.blocks[block].layer];
  if (!layer.due_at && layer.next_block == 0)
    layer.first_copy_count += count - blocks_[block].planned_count;
  layer.planned_count += count - std::exchange(blocks_[block].planned_count, count);
  layer.has_new_symbols = true;
}

void GroupDelivery::skip_to_repair(unsigned block, Random& random) {
  const Manifest& manifest = *get_entry().segment->get_manifest();
  blocks_.resize(manifest.blocks.size());
  // An earlier broadcast, here or at another pole, has probably used the lowest repair symbols.
  if (blocks_[block].next_symbol < manifest.blocks[block].packet_count)
    blocks_[block].next_symbol = kSymbolCount / 2 + random.draw_index(kSymbolCount / 2);
}

std::optional<TimePoint> GroupDelivery::get_due_time(unsigned layer, TimePoint now) {
  LayerState& state = layers_[layer];
  if (state.planned_count == 0 || layer >= get_entry().segment->get_complete_layer_count()) {
    state.due_at.reset();
  } else if (std::exchange(state.has_new_symbols, false) || !state.due_at) {
    // A top-up of a few symbols takes a proportionally shorter time.
    const double full_count =
        kMaxBlockPackets * get_entry().segment->get_manifest()->layers[layer].block_count;
    const Duration max_span =
        from_seconds(to_seconds(max_span_) * std::min(1.0, state.planned_count / full_count));
    Duration span = std::min(deadline - kTransportTuning.repair_allowance - now, max_span);
    // A base layer leaves time for more than one repair.
    if (layer == 0) span = terms.is_urgent ? 0s : span / 2;
    state.finish_at = now + std::max(span, max_span / 8);
    state.due_at = std::min(state.due_at.value_or(now), now);
  }
  return state.due_at;
}

Frame GroupDelivery::build_next_frame(unsigned layer, TimePoint now) {
  if (manifest_count_ > 0 && now >= next_manifest_at_) {
    --manifest_count_;
    next_manifest_at_ = now + max_span_ / (2 * kTransportTuning.manifest_copy_count);
    return build_manifest_reply(get_entry(), now);
  }
  const CachedSegment& segment = *get_entry().segment;
  const Manifest::Layer& layout = segment.get_manifest()->layers[layer];
  LayerState& state = layers_[layer];
  unsigned block = 0;
  do {
    block = layout.first_block + state.next_block++ % layout.block_count;
  } while (blocks_[block].planned_count == 0);
  --state.first_copy_count;
  *state.due_at += (state.finish_at - *state.due_at) / state.planned_count--;
  // Otherwise a later top-up would seem to have waited since this time.
  if (state.planned_count == 0) state.due_at.reset();
  return build_next_symbol(block);
}

Frame GroupDelivery::build_next_symbol(unsigned block) {
  const CachedSegment& segment = *get_entry().segment;
  const std::span<const Buffer> packets = segment.get_packets(block);
  BlockState& state = blocks_[block];
  const unsigned planned_count = state.planned_count--;
  const unsigned symbol = state.next_symbol++;
  if (symbol < packets.size())
    return build_symbol_reply(*segment.get_manifest(), block, symbol, packets[symbol]);

  if (symbol == kSymbolCount - 1) state.next_symbol = packets.size();
  if (state.encoded_symbols.empty()) {
    state.encoded_symbols = encode_repair_symbols(
        packets, symbol,
        std::min({planned_count, kTransportTuning.encoding_batch_size, kSymbolCount - symbol}));
    std::ranges::reverse(state.encoded_symbols);
  }
  Frame frame = build_symbol_reply(*segment.get_manifest(), block, symbol,
                                   std::move(state.encoded_symbols.back()));
  state.encoded_symbols.pop_back();
  return frame;
}

bool GroupDelivery::is_finished() const {
  return !needs_plan &&
         std::ranges::all_of(std::span(layers_).first(get_granted_layer_count()),
                             [](const LayerState& layer) { return layer.planned_count == 0; });
}

}  // namespace ridgecast
