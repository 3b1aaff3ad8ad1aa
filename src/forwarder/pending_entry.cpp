#include "forwarder/pending_entry.hpp"

namespace ridgecast {

unsigned Waiter::get_granted_layer_count() const { return entry_->get_granted_layer_count(terms); }

bool PendingEntry::has_partial_layer() const {
  if (segment == nullptr) return recovery.has_symbols();
  const unsigned layer = segment->get_complete_layer_count();
  // What other senders have supplied does not show that the neighbour has begun the layer.
  if (recovery.has_overheard() && layer >= recovery.get_started_layer_count()) return false;
  for (unsigned block = segment->get_block_count(layer);
       block < segment->get_block_count(layer + 1); ++block) {
    if (segment->get_held_mask(block) != 0) return true;
  }
  return false;
}

bool PendingEntry::has_end_of_partial_layer() const {
  if (segment == nullptr || recovery.has_overheard() ||
      segment->get_complete_layer_count() == segment->get_layer_count())
    return false;
  const unsigned block = segment->get_block_count(segment->get_complete_layer_count() + 1) - 1;
  return (segment->get_held_mask(block) >>
          (segment->get_manifest()->blocks[block].packet_count - 1)) != 0;
}

unsigned PendingEntry::get_granted_layer_count(const RequestTerms& terms) const {
  const unsigned playback_count = std::min<unsigned>(terms.playback_layer_count, get_ceiling());
  return std::min(std::max<unsigned>(playback_count, terms.transfer_layer_count),
                  segment != nullptr ? segment->get_layer_count() : kMaxLayerCount);
}

RequestTerms PendingEntry::merge_terms() const {
  RequestTerms merged;
  const NodeId origin = state.stream->origin;
  // Every node ranks targets alike, so merged requests cannot wait for each other in a cycle.
  const auto rank_target = [&](NodeId target) {
    return std::pair(target != NodeId{} && target != origin, target);
  };
  for (const Waiter& waiter : waiters) {
    if (!rank_target(waiter.terms.target).first || !is_satisfied(waiter.terms))
      merged.target = std::ranges::max(merged.target, waiter.terms.target, {}, rank_target);
  }
  const bool is_target_custodian = rank_target(merged.target).first;
  for (const Waiter& waiter : waiters) {
    const RequestTerms& terms = waiter.terms;
    merged.expiry = std::max(merged.expiry, terms.expiry);
    merged.viewer_count = std::min(merged.viewer_count + terms.viewer_count, 0xffff);
    merged.playback_layer_count = std::max(merged.playback_layer_count, terms.playback_layer_count);
    // A custodian refuses the whole request if it lacks a layer that was meant for another holder.
    if (!is_target_custodian || terms.target == merged.target)
      merged.transfer_layer_count =
          std::max(merged.transfer_layer_count, terms.transfer_layer_count);
    merged.established_layer_count =
        std::max(merged.established_layer_count, terms.established_layer_count);
    merged.is_urgent |= terms.is_urgent;
    merged.is_repair |= terms.is_repair;
    merged.is_handover |= terms.is_handover;
    merged.needs_parts |= terms.needs_parts;
  }
  return merged;
}

}  // namespace ridgecast
