#include "forwarder/broadcast_medium.hpp"

#include <cmath>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

void BroadcastMedium::set_audience_size(StreamState& state, double viewer_count) {
  state.audience_size = std::max(viewer_count, 1.0);
  // One more symbol saves one unicast frame for each phone that lacks its block.
  state.shortfall_target = compute_symbol_cost() / (kTransportTuning.repair_cost_factor *
                                                    face_.get_channel().unicast.frame_seconds);
}

double BroadcastMedium::compute_symbol_cost() {
  // While DTIM beacons are nearly full, a broadcast frame displaces more than its own airtime.
  const QueueState& queue = face_.get_channel().broadcast;
  return std::max(
      queue.frame_seconds,
      queue.service_seconds * std::min(queue.allocated_rate * queue.service_seconds, 1.0));
}

Duration BroadcastMedium::get_layer_span() const {
  return face_.get_properties().is_backbone ? kTransportTuning.relayed_layer_span
                                            : kTransportTuning.layer_span;
}

unsigned BroadcastMedium::count_symbols(const StreamState& state, unsigned packet_count) const {
  return static_cast<unsigned>(std::ceil(packet_count * state.get_redundancy()));
}

void BroadcastMedium::add_delivery(const GroupDelivery& delivery) {
  broadcasts_[delivery.get_entry().get_key()] = {.delivery = &delivery};
}

void BroadcastMedium::remove_delivery(const GroupDelivery& delivery) {
  broadcasts_.erase(delivery.get_entry().get_key());
}

void BroadcastMedium::add_receivers(GroupDelivery& delivery,
                                    std::span<UnicastDelivery* const> receivers) {
  Broadcast& broadcast = get_broadcast(delivery);
  for (const UnicastDelivery* receiver : receivers) {
    if (receiver->flow_kind == FlowKind::latecomers)
      broadcast.repeat_layer_count = receiver->admitted_layer_count;
  }
  schedule_notice(broadcast);
}

void BroadcastMedium::on_first_copy(GroupDelivery& delivery) {
  float& redundancy = delivery.get_entry().state.base_redundancy;
  redundancy = std::max<double>(redundancy - kTransportTuning.redundancy_step,
                                kTransportTuning.min_redundancy);
}

void BroadcastMedium::update_ceiling(const GroupDelivery& delivery) {
  Broadcast& broadcast = get_broadcast(delivery);
  if (delivery.get_ceiling() != broadcast.notified_ceiling) schedule_notice(broadcast);
}

bool BroadcastMedium::absorb_request(GroupDelivery& delivery, LinkAddress sender, bool is_phone,
                                     BlockRequest& request) {
  if (is_phone && !request.is_after_broadcast) return false;
  const PendingEntry& entry = delivery.get_entry();
  if (is_phone && !request.has_manifest) {
    // The phone holds symbols that it cannot use yet, and says which it lacks once it can.
    face_.send_control_frame(sender, build_manifest_reply(entry, scheduler_.now()));
    return true;
  }
  if (request.is_unicast_only || request.transfer_layer_count > 0) return false;
  const unsigned block_count =
      entry.segment->get_block_count(is_phone ? delivery.get_ceiling() : kMaxLayerCount);
  std::erase_if(request.missing, [&](const BlockRequest::MissingPackets& missing) {
    return missing.block >= block_count || delivery.will_send(missing.block);
  });
  Broadcast& broadcast = get_broadcast(delivery);
  record_shortfall(broadcast, request.missing.size());
  if (!is_phone || !request.missing.empty()) return false;
  if (broadcast.notice_count == 0) broadcast.repeat_layer_count.reset();
  delivery.has_phones = true;
  schedule_notice(broadcast);
  return true;
}

unsigned BroadcastMedium::send_frames(GroupDelivery& delivery, unsigned layer,
                                      std::size_t /*max_frame_count*/) {
  // Broadcasts are not aggregated, so each frame can come from another delivery.
  face_.transmit_frame(kBroadcastAddress, delivery.build_next_frame(layer, scheduler_.now()));
  return 1;
}

void BroadcastMedium::record_shortfall(Broadcast& broadcast, std::size_t block_count) {
  const PendingEntry& entry = broadcast.delivery->get_entry();
  const double shortfall =
      static_cast<double>(block_count) / std::max(entry.state.shortfall_target, 1.0F) /
      entry.segment->get_block_count(broadcast.delivery->get_granted_layer_count());
  // One disturbed broadcast, or one lying phone, moves the redundancy by a few steps at most.
  broadcast.shortfall += shortfall;
  if (broadcast.shortfall > 4) return;
  entry.state.base_redundancy =
      std::min<double>(entry.state.base_redundancy + kTransportTuning.redundancy_step * shortfall,
                       kTransportTuning.max_redundancy);
}

void BroadcastMedium::schedule_notice(Broadcast& broadcast) {
  // A pole gets its own statuses.
  if (!broadcast.delivery->has_phones) return;
  broadcast.notified_ceiling = broadcast.delivery->get_ceiling();
  broadcast.notice_count = kTransportTuning.notice_copy_count;
  notice_timer_.start_no_later_than(next_notice_at_);
}

void BroadcastMedium::send_due_notices() {
  next_notice_at_ = scheduler_.now() + kTransportTuning.notice_interval;
  for (auto& [key, broadcast] : broadcasts_) {
    if (broadcast.notice_count == 0) continue;
    const BlockStatus status{
        .key = key,
        .ceiling = std::min<std::uint8_t>(broadcast.delivery->get_ceiling(),
                                          broadcast.repeat_layer_count.value_or(kMaxLayerCount)),
        .is_broadcast = true,
        .is_repeat = broadcast.repeat_layer_count.has_value()};
    face_.send_message(kBroadcastAddress, MessageType::block_status, encode_block_status(status));
    if (--broadcast.notice_count > 0) notice_timer_.start_no_later_than(next_notice_at_);
  }
}

}  // namespace ridgecast
