#include "forwarder/broadcast_merger.hpp"

#include <cmath>

namespace ridgecast {
namespace {

/// About the time that the broadcast of a base layer takes.
constexpr Duration kRequestCountWindow = 500ms;
/// A pole that lacks a block delays all its viewers, so it counts as this many phones.
constexpr double kPoleShortfallWeight = 3;

/// Counts a request, and returns how many arrive within kRequestCountWindow.
double count_request(CachedSegment& segment, TimePoint now) {
  const double elapsed = to_seconds(now - std::exchange(segment.last_requested_at, now));
  return segment.recent_request_count =
             1 +
             segment.recent_request_count * std::exp(-elapsed / to_seconds(kRequestCountWindow));
}

}  // namespace

bool BroadcastMerger::absorb_phone_request(LinkAddress phone, BlockRequest& request) {
  BroadcastDelivery* broadcast = broadcast_sender_.find_delivery(request.key);
  if (!request.is_after_broadcast || broadcast == nullptr ||
      broadcast->get_entry().segment == nullptr)
    return false;
  const PendingEntry& entry = broadcast->get_entry();
  if (!request.has_manifest) {
    // The phone holds symbols that it cannot use yet, and says which it lacks once it can.
    face_.send_control_frame(phone, build_manifest_reply(entry, context_.now()));
    return true;
  }
  if (request.is_unicast_only) return false;
  const unsigned block_count = entry.segment->get_block_count(
      std::max<unsigned>(broadcast->get_ceiling(), request.transfer_layer_count));
  std::erase_if(request.missing, [&](const BlockRequest::MissingPackets& missing) {
    return missing.block >= block_count || broadcast->will_send(missing.block);
  });
  broadcast_sender_.record_shortfall(*broadcast, request.missing, 1);
  if (!request.missing.empty()) return false;
  if (broadcast->announcement_count == 0) broadcast->repeat_layer_count.reset();
  broadcast->has_phones = true;
  broadcast_sender_.announce_delivery(*broadcast);
  return true;
}

void BroadcastMerger::trim_pole_request(BlockRequest& request) {
  BroadcastDelivery* broadcast = broadcast_sender_.find_delivery(request.key);
  if (broadcast == nullptr || broadcast->get_entry().segment == nullptr ||
      request.is_unicast_only || request.transfer_layer_count > 0)
    return;
  std::erase_if(request.missing, [&](const BlockRequest::MissingPackets& missing) {
    return broadcast->will_send(missing.block);
  });
  broadcast_sender_.record_shortfall(*broadcast, request.missing, kPoleShortfallWeight);
}

bool BroadcastMerger::merge_delivery(UnicastDelivery& delivery) {
  if (!context_.options.use_broadcast || !face_.get_properties().is_access ||
      !can_broadcast(delivery))
    return false;
  std::vector<UnicastDelivery*> deliveries = unicast_sender_.list_deliveries(delivery.get_entry());
  std::erase_if(deliveries, [&](const UnicastDelivery* other) {
    return other != &delivery && (other->are_symbols_skipped() || !can_broadcast(*other));
  });
  CachedSegment* segment = delivery.get_entry().segment;
  const bool is_for_phone = delivery.is_for_phone;
  const double expected_count = segment != nullptr && is_for_phone && delivery.is_uncounted
                                    ? count_request(*segment, context_.now())
                                    : 0;
  BroadcastDelivery* broadcast = broadcast_sender_.merge_deliveries(deliveries, expected_count);
  if (broadcast == nullptr) return false;
  broadcast_sender_.announce_delivery(*broadcast);
  for (UnicastDelivery* merged : deliveries) {
    if (merged->is_for_phone) {
      unicast_sender_.erase_delivery(*merged);
    } else {
      merged->skip_symbols();
    }
  }
  return is_for_phone;
}

bool BroadcastMerger::can_broadcast(const UnicastDelivery& delivery) const {
  const DemandTerms& terms = delivery.terms;
  if (delivery.is_unicast_only || terms.playback_layer_count == 0 || terms.transfer_layer_count > 0)
    return false;
  return delivery.is_for_phone || terms.target == delivery.get_entry().state.stream->origin;
}

}  // namespace ridgecast
