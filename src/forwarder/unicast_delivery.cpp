#include "forwarder/unicast_delivery.hpp"

#include <bit>

#include "forwarder/unicast_queue.hpp"

namespace ridgecast {

using MissingPackets = BlockRequest::MissingPackets;

Frame build_manifest_reply(const PendingEntry& entry, TimePoint now) {
  ManifestHeader header{.key = entry.get_key(), .path = entry.state.path};
  if (const auto published_at = entry.segment->published_at) {
    // Only later segments show that this one was part of the backlog with which a version began.
    const TimePoint due_at =
        entry.state.estimate_publication_time(entry.segment->get_manifest()->key.segment)
            .value_or(*published_at);
    header.age =
        now - (*published_at - due_at > get_schedule_tolerance(0) ? due_at : *published_at);
  }
  return build_manifest_frame(header, entry.segment->get_manifest()->packet);
}

Frame build_symbol_reply(const Manifest& manifest, unsigned block, unsigned symbol, Buffer bytes) {
  return build_symbol_frame(
      {manifest.key, static_cast<std::uint8_t>(block), static_cast<std::uint8_t>(symbol),
       manifest.blocks[block].layer, manifest.blocks[block].packet_count},
      std::move(bytes));
}

std::size_t UnicastDelivery::get_byte_count(const BlockRequest& request) {
  return sizeof(UnicastDelivery) + (request.missing.size() + 1) * sizeof(MissingPackets);
}

void UnicastDelivery::apply_request(const BlockRequest& request, TimePoint now) {
  const bool is_first_request = terms.expiry == TimePoint{};
  // A repair of the base layer has not waited as long as the enhancement layers.
  if (is_active && find_unsent_layer() != 0U && !is_base_in_flight()) ready_at = now;
  terms = {
      .expiry = now + request.lifetime,
      .target = request.target,
      .viewer_count = request.viewer_count,
      .playback_layer_count = std::min(request.playback_layer_count, admitted_layer_count),
      .transfer_layer_count = request.transfer_layer_count,
      .established_layer_count = std::min(request.established_layer_count, admitted_layer_count),
      .is_urgent = request.is_urgent,
      .is_repair = request.is_repair,
      .is_handover = request.is_handover && !is_for_phone};
  bid = is_for_phone ? 1 : request.bids[0];
  is_overdue_ = false;
  not_before = now;
  requested_layer_count = request.playback_layer_count;
  sequence = request.sequence;
  is_unicast_only = request.is_unicast_only;
  // A receiver keeps the symbols that arrive without their manifest, so they are not sent again.
  needs_manifest_ = !request.has_manifest;
  if (needs_manifest_) {
    // An earlier delivery, which has ended, sent the symbols.
    if (is_first_request && !request.missing.empty()) skip_symbols();
    return;
  }
  std::vector<MissingPackets> missing = request.missing;
  if (is_in_flight()) {
    for (auto& [block, mask] : missing) {
      const CachedSegment& segment = *get_entry().segment;
      if (block < segment.get_block_count(1)
              ? is_base_in_flight()
              : block >= first_in_flight_block_ && block < segment.get_block_count(kMaxLayerCount))
        mask &= get_unsent_mask(block);
    }
  }
  first_whole_block_ = kMaxSegmentBlocks;
  partial_blocks_ = std::move(missing);
}

bool UnicastDelivery::try_extend_for_base(TimePoint now) {
  // Long enough for enhancement layers nearby to pause, and for the base layer to use that room.
  constexpr Duration kOverdueLifetime = 3s;
  if (std::exchange(is_overdue_, true)) return false;
  terms.expiry = now + kOverdueLifetime;
  terms.playback_layer_count = 1;
  terms.transfer_layer_count = 0;
  terms.is_urgent = true;
  return true;
}

void UnicastDelivery::on_entry_updated() { queue_.on_delivery_updated(*this); }

void UnicastDelivery::on_request_failed(ErrorCode reason) {
  queue_.on_delivery_failed(*this, reason);
}

bool UnicastDelivery::is_queued(const std::optional<QueuePosition>& position) const {
  return position && queue_.get_face().is_queued(*position);
}

PacketMask UnicastDelivery::get_unsent_mask(unsigned block) const {
  const PacketMask all =
      get_full_mask(get_entry().segment->get_manifest()->blocks[block].packet_count);
  if (block >= first_whole_block_) return all;
  const auto partial = std::ranges::find(partial_blocks_, block, &MissingPackets::block);
  return partial == partial_blocks_.end() ? 0 : partial->mask & all;
}

std::optional<unsigned> UnicastDelivery::find_unsent_layer() const {
  if (needs_manifest_) return 0;
  const CachedSegment& segment = *get_entry().segment;
  const unsigned block_count = segment.get_block_count(get_granted_layer_count());
  for (unsigned block = 0; block < block_count; ++block) {
    if (get_unsent_mask(block) != 0) return segment.get_manifest()->blocks[block].layer;
  }
  return std::nullopt;
}

unsigned UnicastDelivery::get_sendable_count(unsigned layer) const {
  const CachedSegment& segment = *get_entry().segment;
  const unsigned end_block =
      segment.get_block_count(std::min(layer + 1, get_granted_layer_count()));
  unsigned count = needs_manifest_ ? 1 : 0;
  for (unsigned block = segment.get_block_count(layer); block < end_block; ++block) {
    count += std::popcount(get_unsent_mask(block) & segment.get_held_mask(block));
  }
  return count;
}

unsigned UnicastDelivery::send_frames(Face& face, unsigned layer, std::size_t max_frame_count,
                                      TimePoint now) {
  const CachedSegment& segment = *get_entry().segment;
  unsigned count = 0;
  if (std::exchange(needs_manifest_, false)) {
    Frame manifest = build_manifest_reply(get_entry(), now);
    if (get_granted_layer_count() == 0) {
      face.send_control_frame(receiver, std::move(manifest));
    } else {
      face.transmit_frame(receiver, std::move(manifest));
    }
    ++count;
  }
  const unsigned end_block =
      segment.get_block_count(std::min(layer + 1, get_granted_layer_count()));
  for (unsigned block = segment.get_block_count(layer); block < end_block; ++block) {
    const PacketMask sendable = get_unsent_mask(block) & segment.get_held_mask(block);
    PacketMask rest = sendable;
    for (; rest != 0 && count < max_frame_count; rest &= rest - 1, ++count) {
      const unsigned packet = std::countr_zero(rest);
      face.transmit_frame(receiver, build_symbol_reply(*segment.get_manifest(), block, packet,
                                                       segment.get_packets(block)[packet]));
    }
    if (rest == sendable) continue;
    mark_sent(block, sendable & ~rest);
    first_in_flight_block_ = std::max(segment.get_block_count(layer), block - std::min(block, 3U));
    (layer == 0 ? base_position_ : enhancement_position_) = face.get_queue_position();
  }
  return count;
}

void UnicastDelivery::mark_sent(unsigned block, PacketMask sent) {
  for (; first_whole_block_ <= block; ++first_whole_block_) {
    partial_blocks_.push_back({first_whole_block_, get_unsent_mask(first_whole_block_)});
  }
  const auto partial = std::ranges::find(partial_blocks_, block, &MissingPackets::block);
  partial->mask &= ~sent;
  if (partial->mask == 0) partial_blocks_.erase(partial);
}

}  // namespace ridgecast
