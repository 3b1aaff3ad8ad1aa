#include "base/knob.hpp"
#include "forwarder/unicast_delivery.hpp"

#include <bit>

#include "forwarder/transport_tuning.hpp"
#include "forwarder/unicast_queue.hpp"
#include "link/erasure_code.hpp"

namespace ridgecast {

namespace {

/// Returns the lowest `count` bits that are set in `mask`.
PacketMask take_lowest_packets(PacketMask mask, std::size_t count) {
  PacketMask rest = mask;
  for (; rest != 0 && count > 0; --count) rest &= rest - 1;
  return mask & ~rest;
}

}  // namespace

Frame build_manifest_reply(const PendingEntry& entry, TimePoint now, bool is_after_symbols) {
  ManifestHeader header{
      .key = entry.get_key(), .path = entry.state.path, .is_after_symbols = is_after_symbols};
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
  return sizeof(UnicastDelivery) + (request.missing.size() + 1) * sizeof(PartialBlock);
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
      .is_handover = request.is_handover && !is_for_phone,
      .needs_parts = request.needs_parts && flow_kind == FlowKind::pole};
  bid = is_for_phone ? 1 : request.bids[0];
  is_overdue_ = false;
  not_before = now;
  requested_layer_count = request.playback_layer_count;
  sequence = request.sequence;
  is_unicast_only = request.is_unicast_only;
  is_listener = request.is_listener;
  is_relay = request.is_relay;
  // A receiver keeps the symbols that arrive without their manifest, so they are not sent again.
  needs_manifest_ = !request.has_manifest;
  // Only a delivery that has sent nothing can start from the receiver's estimate.
  if (needs_manifest_ && !(request.has_captured_blocks && first_whole_block_ == 0)) {
    // An earlier delivery, which has ended, sent the symbols.
    if (is_first_request && !request.missing.empty()) skip_symbols();
    return;
  }
  const CachedSegment* segment = get_entry().segment;
  std::vector<PartialBlock> missing;
  missing.reserve(request.missing.size());
  for (auto [block, mask] : request.missing) {
    const bool is_known = segment != nullptr && block < segment->get_block_count(kMaxLayerCount);
    // Unlike a packet, a repair symbol is of use to every neighbour that lacks a part of the block.
    const PacketMask all = get_full_mask(
        is_known ? segment->get_manifest()->blocks[block].packet_count : kMaxBlockPackets);
    const bool is_coded = is_listener && (is_known || needs_manifest_) && (mask & all) != all &&
                          !(request.is_repeated_repair && missing.empty());
    if (is_known &&
        (block < segment->get_block_count(1) ? is_base_in_flight()
                                             : is_in_flight() && block >= first_in_flight_block_)) {
      const PacketMask unsent = get_unsent_mask(block);
      mask = is_coded ? take_lowest_packets(mask, std::popcount(unsent)) : mask & unsent;
    }
    missing.push_back({block, is_coded, mask});
  }
  first_whole_block_ = needs_manifest_ ? missing.size() : kMaxSegmentBlocks;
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
  const Manifest::Block& description = get_entry().segment->get_manifest()->blocks[block];
  const PacketMask all = get_full_mask(description.packet_count);
  if (block >= first_whole_block_) return description.layer < part_layer_count ? 0 : all;
  const auto partial = std::ranges::find(partial_blocks_, block, &PartialBlock::block);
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
                                      std::span<UnicastDelivery* const> listeners,
                                      Environment& environment) {
  const CachedSegment& segment = *get_entry().segment;
  unsigned count = 0;
  if (std::exchange(needs_manifest_, false)) {
    Frame manifest = build_manifest_reply(get_entry(), environment.now(), has_overheard_base_);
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
    const PacketMask sent = take_lowest_packets(
        get_unsent_mask(block) & segment.get_held_mask(block), max_frame_count - count);
    if (sent == 0) continue;
    const bool is_block_coded = is_coded(block) && segment.get_missing_mask(block) == 0;
    send_symbols(face, block, sent, is_block_coded, environment.random);
    count += std::popcount(sent);
    mark_sent(face, block, sent, false);
    for (UnicastDelivery* listener : listeners)
      listener->credit_symbols(face, block, sent, is_block_coded);
  }
  return count;
}

bool UnicastDelivery::is_coded(unsigned block) const {
  const auto partial = std::ranges::find(partial_blocks_, block, &PartialBlock::block);
  return partial != partial_blocks_.end() && partial->is_coded;
}

void UnicastDelivery::send_symbols(Face& face, unsigned block, PacketMask mask, bool is_coded,
                                   Random& random) {
  CachedSegment& segment = *get_entry().segment;
  const std::span<const Buffer> packets = segment.get_packets(block);
  const auto send_symbol = [&](unsigned symbol, Buffer bytes) {
    face.transmit_frame(
        receiver, build_symbol_reply(*segment.get_manifest(), block, symbol, std::move(bytes)));
  };
  if (is_coded) {
    const unsigned count = std::popcount(mask);
    unsigned symbol = segment.reserve_repair_symbols(block, count, random.draw_bits());
    for (Buffer& bytes : encode_repair_symbols(packets, symbol, count))
      send_symbol(symbol++, std::move(bytes));
    return;
  }
  for (; mask != 0; mask &= mask - 1)
    send_symbol(std::countr_zero(mask), packets[std::countr_zero(mask)]);
}

void UnicastDelivery::credit_symbols(const Face& face, unsigned block, PacketMask mask,
                                     bool is_coded) {
  const PacketMask unsent = get_unsent_mask(block);
  const PacketMask useful =
      is_coded ? take_lowest_packets(unsent, std::popcount(mask)) : unsent & mask;
  if (useful == 0) return;
  // A relay gets some repair symbols at once, which often saves its subtree a round trip.
  const double share = is_relay ? (face.is_contended_backbone() && get_entry().get_complete_layer_count() == 1 ? KNOB(RS, 0.7) : 0.7) : 1;
  const unsigned layer = get_entry().segment->get_manifest()->blocks[block].layer;
  has_overheard_base_ |= layer == 0;
  queue_.record_overheard(*this, layer, std::popcount(useful));
  // A part's top layer fits one aggregate. A listener that missed it would wait for its timeout, so
  // each gets one repair symbol of its own, which tells it that the part has been sent.
  const bool needs_notice =
      get_entry().is_part() && !is_coded && layer > 0 && useful == unsent &&
      block + 1 == get_entry().segment->get_block_count(get_granted_layer_count());
  const long credited_count = std::min<long>(std::lround(share * std::popcount(useful)),
                                             std::popcount(useful) - (needs_notice ? 1 : 0));
  mark_sent(face, block, take_lowest_packets(useful, credited_count),
            is_coded || is_relay || needs_notice);
}

void UnicastDelivery::mark_sent(const Face& face, unsigned block, PacketMask sent,
                                bool is_rest_coded) {
  const CachedSegment& segment = *get_entry().segment;
  for (; first_whole_block_ <= block; ++first_whole_block_) {
    partial_blocks_.push_back({first_whole_block_, false, get_unsent_mask(first_whole_block_)});
  }
  const auto partial = std::ranges::find(partial_blocks_, block, &PartialBlock::block);
  partial->mask &= ~sent;
  partial->is_coded |= is_rest_coded;
  if (partial->mask == 0) partial_blocks_.erase(partial);
  const unsigned layer = segment.get_manifest()->blocks[block].layer;
  first_in_flight_block_ = std::max(segment.get_block_count(layer), block - std::min(block, 3U));
  (layer == 0 ? base_position_ : enhancement_position_) = face.get_queue_position();
}

}  // namespace ridgecast
