#include "forwarder/broadcast_queue.hpp"

#include <bit>
#include <cmath>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

/// While DTIM beacons are nearly full, a broadcast frame displaces more than its own airtime.
double compute_symbol_cost(const QueueState& queue) {
  return std::max(
      queue.frame_seconds,
      queue.service_seconds * std::min(queue.allocated_rate * queue.service_seconds, 1.0));
}

unsigned get_symbol_count(const PendingEntry& entry, unsigned packet_count) {
  return static_cast<unsigned>(std::ceil(packet_count * entry.state.get_redundancy()));
}

/// What it takes to serve some deliveries by unicast, and by broadcast.
struct MergePlan {
  double unicast_frame_count = 0;
  /// By block, enough for the receiver that lacks the most.
  std::vector<unsigned> symbol_counts;
  /// How many of those symbols are not planned already.
  double added_symbol_count = 0;
};

MergePlan plan_merge(std::span<UnicastDelivery* const> deliveries,
                     const BroadcastDelivery* broadcast) {
  const PendingEntry& entry = deliveries.front()->get_entry();
  MergePlan plan;
  plan.symbol_counts.resize(entry.segment->get_block_count(kMaxLayerCount));
  for (const UnicastDelivery* delivery : deliveries) {
    const unsigned block_count =
        entry.segment->get_block_count(delivery->get_granted_layer_count());
    for (unsigned block = 0; block < block_count; ++block) {
      const unsigned packet_count = std::popcount(delivery->get_unsent_mask(block));
      plan.unicast_frame_count += packet_count;
      plan.symbol_counts[block] =
          std::max(plan.symbol_counts[block], get_symbol_count(entry, packet_count));
    }
  }
  for (unsigned block = 0; block < plan.symbol_counts.size(); ++block) {
    const unsigned planned_count = broadcast != nullptr ? broadcast->get_planned_count(block) : 0;
    plan.added_symbol_count +=
        plan.symbol_counts[block] - std::min(plan.symbol_counts[block], planned_count);
  }
  return plan;
}

/// Records that a receiver still lacked `missing` when the broadcast of `delivery` had ended.
void record_shortfall(BroadcastDelivery& delivery,
                      std::span<const BlockRequest::MissingPackets> missing) {
  const PendingEntry& entry = delivery.get_entry();
  const double shortfall = static_cast<double>(missing.size()) /
                           std::max(entry.state.shortfall_target, 1.0F) /
                           entry.segment->get_block_count(delivery.get_granted_layer_count());
  // One disturbed broadcast, or one lying phone, moves the redundancy by a few steps at most.
  delivery.shortfall += shortfall;
  if (delivery.shortfall > 4) return;
  entry.state.base_redundancy =
      std::min<double>(entry.state.base_redundancy + kTransportTuning.redundancy_step * shortfall,
                       kTransportTuning.max_redundancy);
}

}  // namespace

BroadcastQueue::BroadcastQueue(Environment& environment, PendingTable& table, Face& face,
                               double max_kbps)
    : environment_(environment),
      table_(table),
      face_(face),
      max_kbps_(max_kbps),
      notice_timer_(environment.scheduler, [this] { send_due_notices(); }) {
  face.add_source(*this);
}

BroadcastDelivery* BroadcastQueue::find_delivery(SegmentKey key) const {
  const auto found = deliveries_.find(key);
  return found == deliveries_.end() ? nullptr : found->second.get();
}

void BroadcastQueue::set_audience_size(StreamState& state, double viewer_count) {
  const ChannelState& channel = face_.get_channel();
  state.audience_size = std::max(viewer_count, 1.0);
  // One more symbol saves one unicast frame for each phone that lacks its block.
  state.shortfall_target = compute_symbol_cost(channel.broadcast) /
                           (kTransportTuning.repair_cost_factor * channel.unicast.frame_seconds);
}

void BroadcastQueue::apply_allocation(const FlowTable& flows) {
  for (const auto& [key, delivery] : deliveries_) {
    const Flow* flow = flows.find_flow({key.stream, FlowKind::audience});
    if (flow == nullptr || !delivery->is_allocated) continue;
    lower_ceiling(*delivery, std::max(flow->get_grant().ceiling, delivery->count_started_layers()));
  }
  while (BroadcastDelivery* delivery = find_delivery_to_trim())
    lower_ceiling(*delivery, delivery->get_granted_layer_count() - 1);
}

void BroadcastQueue::lower_ceiling(BroadcastDelivery& delivery, unsigned ceiling) {
  if (ceiling >= delivery.get_ceiling()) return;
  delivery.limit_layers(ceiling);
  schedule_notice(delivery);
}

BroadcastDelivery* BroadcastQueue::find_delivery_to_trim() const {
  const TimePoint now = environment_.now();
  const double service_seconds = face_.get_channel().broadcast.service_seconds;
  double backlog_count = 0;
  for (const BroadcastDelivery* delivery : active_deliveries_) {
    backlog_count += delivery->count_planned_symbols(
        0, std::min(delivery->count_useful_layers(now),
                    delivery->get_entry().get_complete_layer_count()));
  }
  // A layer that is late for another reason still serves the viewers who play it last.
  if (backlog_count * service_seconds < to_seconds(kTransportTuning.repair_allowance))
    return nullptr;

  std::vector<BroadcastDelivery*> deliveries = active_deliveries_;
  std::ranges::stable_sort(deliveries, {}, &BroadcastDelivery::deadline);
  double symbol_count = 0;
  BroadcastDelivery* cheapest = nullptr;
  double min_value = HUGE_VAL;
  for (BroadcastDelivery* delivery : deliveries) {
    const unsigned layer_count = delivery->count_useful_layers(now);
    symbol_count += delivery->count_planned_symbols(0, layer_count);
    const StreamState& state = delivery->get_entry().state;
    // A clip's viewers have no common deadline.
    if (layer_count < 2 || !delivery->is_allocated || !state.stream->is_running_feed()) continue;
    const double value =
        state.audience_size /
        std::max(delivery->count_planned_symbols(layer_count - 1, layer_count), 1.0);
    if (value < min_value && delivery->count_started_layers() < layer_count) {
      min_value = value;
      cheapest = delivery;
    }
    const double seconds = symbol_count * service_seconds;
    if (cheapest != nullptr &&
        now + from_seconds(seconds) + kTransportTuning.final_repair_time > delivery->deadline)
      return cheapest;
  }
  return nullptr;
}

BroadcastDelivery* BroadcastQueue::merge_deliveries(std::span<UnicastDelivery* const> deliveries,
                                                    double expected_count) {
  const PendingEntry& entry = deliveries.front()->get_entry();
  const auto delivery_count = static_cast<double>(deliveries.size());
  BroadcastDelivery* broadcast = find_delivery(entry.get_key());
  MergePlan plan;
  if (entry.segment != nullptr) {
    plan = plan_merge(deliveries, broadcast);
  } else if (broadcast == nullptr) {
    plan.unicast_frame_count = delivery_count * kMaxBlockPackets;
    plan.added_symbol_count = get_symbol_count(entry, kMaxBlockPackets);
  }
  const ChannelState& channel = face_.get_channel();
  const double unicast_seconds = plan.unicast_frame_count * channel.unicast.frame_seconds +
                                 (delivery_count - 1) * kTransportTuning.burst_overhead_seconds;
  const double broadcast_seconds =
      plan.added_symbol_count * compute_symbol_cost(channel.broadcast) +
      (broadcast != nullptr ? kTransportTuning.repair_penalty_seconds : 0);
  if (plan.added_symbol_count > 0 &&
      broadcast_seconds >= unicast_seconds * std::max(expected_count / delivery_count, 1.0))
    return nullptr;

  if (broadcast == nullptr && plan.added_symbol_count > 0) broadcast = create_delivery(entry);
  if (broadcast == nullptr) return nullptr;
  broadcast->merge_terms(deliveries, environment_.now());
  for (unsigned block = 0; block < plan.symbol_counts.size(); ++block) {
    const unsigned count = plan.symbol_counts[block];
    if (count <= broadcast->get_planned_count(block)) continue;
    if (count < get_symbol_count(entry, entry.segment->get_manifest()->blocks[block].packet_count))
      broadcast->skip_to_repair(block, environment_.random);
    broadcast->plan_symbols(block, count);
  }
  on_delivery_updated(*broadcast);
  schedule_notice(*broadcast);
  return broadcast;
}

bool BroadcastQueue::absorb_request(LinkAddress sender, bool is_phone, BlockRequest& request) {
  BroadcastDelivery* broadcast = find_delivery(request.key);
  if (broadcast == nullptr || broadcast->get_entry().segment == nullptr ||
      (is_phone && !request.is_after_broadcast))
    return false;
  const PendingEntry& entry = broadcast->get_entry();
  if (is_phone && !request.has_manifest) {
    // The phone holds symbols that it cannot use yet, and says which it lacks once it can.
    face_.send_control_frame(sender, build_manifest_reply(entry, environment_.now()));
    return true;
  }
  if (request.is_unicast_only || request.transfer_layer_count > 0) return false;
  const unsigned block_count =
      entry.segment->get_block_count(is_phone ? broadcast->get_ceiling() : kMaxLayerCount);
  std::erase_if(request.missing, [&](const BlockRequest::MissingPackets& missing) {
    return missing.block >= block_count || broadcast->will_send(missing.block);
  });
  record_shortfall(*broadcast, request.missing);
  if (!is_phone || !request.missing.empty()) return false;
  if (broadcast->notice_count == 0) broadcast->repeat_layer_count.reset();
  broadcast->has_phones = true;
  schedule_notice(*broadcast);
  return true;
}

std::optional<Priority> BroadcastQueue::select_batch() {
  const TimePoint now = environment_.now();
  std::erase_if(active_deliveries_, std::mem_fn(&BroadcastDelivery::is_finished));
  std::optional<TimePoint> best_rank;
  for (BroadcastDelivery* delivery : active_deliveries_) {
    const unsigned layer_count = delivery->count_useful_layers(now);
    for (unsigned layer = 0; layer < layer_count; ++layer) {
      const std::optional<TimePoint> due_at = delivery->get_due_time(layer, now);
      if (!due_at) continue;
      const TimePoint start = std::max({*due_at, table_.get_send_pacer().get_next_time(),
                                        layer > 0 ? face_.get_pause().get_end() : TimePoint{}});
      // In a backlog, enhancement layers with similar deadlines stay interleaved, which spreads a
      // fade over all of them.
      const TimePoint rank =
          *due_at + (layer == 0 ? -kMaxRequestLifetime
                                : layer * kSegmentDuration / 8 + delivery->get_slack(layer));
      if (start > now) {
        face_.schedule_poll(start + kTransportTuning.pacing_quantum);
      } else if (!best_rank || rank < best_rank) {
        best_rank = rank;
        selected_delivery_ = delivery;
        selected_layer_ = layer;
      }
    }
  }
  return best_rank ? std::optional(get_playback_priority(selected_layer_)) : std::nullopt;
}

void BroadcastQueue::send_batch(std::size_t /*max_frame_count*/) {
  face_.transmit_frame(kBroadcastAddress,
                       selected_delivery_->build_next_frame(selected_layer_, environment_.now()));
  table_.get_send_pacer().record_frames(1, face_.get_properties().mtu, max_kbps_,
                                        environment_.now());
  if (selected_delivery_->is_allocated && !selected_delivery_->is_repeating(selected_layer_))
    face_.get_estimator().record_use(TransmitMode::broadcast, FrameUse::allocated, 1);
}

void BroadcastQueue::on_delivery_updated(BroadcastDelivery& delivery) {
  if (delivery.get_ceiling() != delivery.notified_ceiling) schedule_notice(delivery);
  const PendingEntry& entry = delivery.get_entry();
  if (entry.segment == nullptr) return;
  if (std::exchange(delivery.needs_plan, false)) {
    entry.state.base_redundancy =
        std::max<double>(entry.state.base_redundancy - kTransportTuning.redundancy_step,
                         kTransportTuning.min_redundancy);
    const std::vector<Manifest::Block>& blocks = entry.segment->get_manifest()->blocks;
    for (unsigned block = 0; block < blocks.size(); ++block)
      delivery.plan_symbols(block, get_symbol_count(entry, blocks[block].packet_count));
  }
  if (std::ranges::count(active_deliveries_, &delivery) == 0)
    active_deliveries_.push_back(&delivery);
  face_.schedule_poll();
}

void BroadcastQueue::on_delivery_failed(BroadcastDelivery& delivery, ErrorCode reason) {
  const SegmentKey key = delivery.get_entry().get_key();
  const bool is_base_unsent =
      std::erase(active_deliveries_, &delivery) > 0 && delivery.get_due_time(0, environment_.now());
  if (is_base_unsent && reason == ErrorCode::timeout &&
      !delivery.has_expired_in_suspension(environment_.now())) {
    environment_.observer.on_base_layer_dropped({key, face_.get_id()});
  }
  deliveries_.erase(key);
}

BroadcastDelivery* BroadcastQueue::create_delivery(const PendingEntry& entry) {
  auto delivery = std::make_unique<BroadcastDelivery>(
      *this, face_.get_properties().is_backbone ? kTransportTuning.relayed_layer_span
                                                : kTransportTuning.layer_span);
  if (!table_.attach_waiter(*delivery, entry.state.stream, entry.segment_number,
                            sizeof(BroadcastDelivery) + 2 * kMaxSegmentBlocks))
    return nullptr;
  delivery->needs_plan = true;
  return (deliveries_[entry.get_key()] = std::move(delivery)).get();
}

void BroadcastQueue::schedule_notice(BroadcastDelivery& delivery) {
  if (!delivery.has_phones) return;
  delivery.notified_ceiling = delivery.get_ceiling();
  delivery.notice_count = kTransportTuning.notice_copy_count;
  notice_timer_.start_no_later_than(next_notice_at_);
}

void BroadcastQueue::send_due_notices() {
  next_notice_at_ = environment_.now() + kTransportTuning.notice_interval;
  for (const auto& [key, delivery] : deliveries_) {
    if (delivery->notice_count == 0) continue;
    const BlockStatus status{
        .key = key,
        .ceiling = std::min<std::uint8_t>(delivery->get_ceiling(),
                                          delivery->repeat_layer_count.value_or(kMaxLayerCount)),
        .is_broadcast = true,
        .is_repeat = delivery->repeat_layer_count.has_value()};
    face_.send_message(kBroadcastAddress, MessageType::block_status, encode_block_status(status));
    if (--delivery->notice_count > 0) notice_timer_.start_no_later_than(next_notice_at_);
  }
}

}  // namespace ridgecast
