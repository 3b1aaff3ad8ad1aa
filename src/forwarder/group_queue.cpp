#include "forwarder/group_queue.hpp"

#include <bit>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

/// What it takes to serve some deliveries by unicast, and as a group.
struct MergePlan {
  double unicast_frame_count = 0;
  /// By block, enough for the receiver that lacks the most.
  std::vector<unsigned> symbol_counts;
  /// How many of those symbols are not planned already.
  double added_symbol_count = 0;
};

MergePlan plan_merge(std::span<UnicastDelivery* const> deliveries, const GroupDelivery* group,
                     const GroupMedium& medium) {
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
          std::max(plan.symbol_counts[block], medium.count_symbols(entry.state, packet_count));
    }
  }
  for (unsigned block = 0; block < plan.symbol_counts.size(); ++block) {
    const unsigned planned_count = group != nullptr ? group->get_planned_count(block) : 0;
    plan.added_symbol_count +=
        plan.symbol_counts[block] - std::min(plan.symbol_counts[block], planned_count);
  }
  return plan;
}

}  // namespace

GroupQueue::GroupQueue(Environment& environment, PendingTable& table, Face& face,
                       GroupMedium& medium, double max_kbps)
    : environment_(environment), table_(table), face_(face), medium_(medium), max_kbps_(max_kbps) {
  face.add_source(*this);
}

GroupDelivery* GroupQueue::find_delivery(SegmentKey key) const {
  const auto found = deliveries_.find(key);
  return found == deliveries_.end() ? nullptr : found->second.get();
}

void GroupQueue::apply_allocation(const FlowTable& flows) {
  for (const auto& [key, delivery] : deliveries_) {
    const Flow* flow = flows.find_flow({key.stream, FlowKind::audience});
    if (flow == nullptr || !delivery->is_allocated) continue;
    lower_ceiling(*delivery, std::max(flow->get_grant().ceiling, delivery->count_started_layers()));
  }
  while (GroupDelivery* delivery = find_delivery_to_trim())
    lower_ceiling(*delivery, delivery->get_granted_layer_count() - 1);
}

void GroupQueue::lower_ceiling(GroupDelivery& delivery, unsigned ceiling) {
  if (ceiling >= delivery.get_ceiling()) return;
  delivery.limit_layers(ceiling);
  medium_.update_ceiling(delivery);
}

GroupDelivery* GroupQueue::find_delivery_to_trim() const {
  const TimePoint now = environment_.now();
  const ChannelState& channel = face_.get_channel();
  const double service_seconds =
      (is_broadcast() ? channel.broadcast : channel.unicast).service_seconds;
  double backlog_count = 0;
  for (const GroupDelivery* delivery : active_deliveries_) {
    backlog_count += delivery->count_planned_symbols(
        0, std::min(delivery->count_useful_layers(now),
                    delivery->get_entry().get_complete_layer_count()));
  }
  // A layer that is late for another reason still serves the viewers who play it last.
  if (backlog_count * service_seconds < to_seconds(kTransportTuning.repair_allowance))
    return nullptr;

  std::vector<GroupDelivery*> deliveries = active_deliveries_;
  std::ranges::stable_sort(deliveries, {}, &GroupDelivery::deadline);
  double symbol_count = 0;
  GroupDelivery* cheapest = nullptr;
  double min_value = HUGE_VAL;
  for (GroupDelivery* delivery : deliveries) {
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

GroupDelivery* GroupQueue::merge_deliveries(std::span<UnicastDelivery* const> deliveries,
                                            double expected_count) {
  const PendingEntry& entry = deliveries.front()->get_entry();
  const auto delivery_count = static_cast<double>(deliveries.size());
  GroupDelivery* group = find_delivery(entry.get_key());
  MergePlan plan;
  if (entry.segment != nullptr) {
    plan = plan_merge(deliveries, group, medium_);
  } else if (group == nullptr) {
    plan.unicast_frame_count = delivery_count * kMaxBlockPackets;
    plan.added_symbol_count = medium_.count_symbols(entry.state, kMaxBlockPackets);
  }
  const ChannelState& channel = face_.get_channel();
  const double unicast_seconds = plan.unicast_frame_count * channel.unicast.frame_seconds +
                                 (delivery_count - 1) * kTransportTuning.burst_overhead_seconds;
  const double group_seconds = plan.added_symbol_count * medium_.compute_symbol_cost() +
                               (group != nullptr ? kTransportTuning.repair_penalty_seconds : 0);
  if (plan.added_symbol_count > 0 &&
      group_seconds >= unicast_seconds * std::max(expected_count / delivery_count, 1.0))
    return nullptr;

  if (group == nullptr && plan.added_symbol_count > 0) group = create_delivery(entry);
  if (group == nullptr) return nullptr;
  group->merge_terms(deliveries, environment_.now());
  for (unsigned block = 0; block < plan.symbol_counts.size(); ++block) {
    const unsigned count = plan.symbol_counts[block];
    if (count <= group->get_planned_count(block)) continue;
    if (count < medium_.count_symbols(entry.state,
                                      entry.segment->get_manifest()->blocks[block].packet_count))
      group->skip_to_repair(block, environment_.random);
    group->plan_symbols(block, count);
  }
  on_delivery_updated(*group);
  medium_.add_receivers(*group, deliveries);
  return group;
}

bool GroupQueue::absorb_request(LinkAddress sender, bool is_phone, BlockRequest& request) {
  GroupDelivery* group = find_delivery(request.key);
  return group != nullptr && group->get_entry().segment != nullptr &&
         medium_.absorb_request(*group, sender, is_phone, request);
}

std::optional<Priority> GroupQueue::select_batch() {
  const TimePoint now = environment_.now();
  std::erase_if(active_deliveries_, std::mem_fn(&GroupDelivery::is_finished));
  std::optional<TimePoint> best_rank;
  for (GroupDelivery* delivery : active_deliveries_) {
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

void GroupQueue::send_batch(std::size_t max_frame_count) {
  const unsigned frame_count =
      medium_.send_frames(*selected_delivery_, selected_layer_, max_frame_count);
  table_.get_send_pacer().record_frames(frame_count, face_.get_properties().mtu, max_kbps_,
                                        environment_.now());
  if (selected_delivery_->is_allocated && !selected_delivery_->is_repeating(selected_layer_))
    face_.get_estimator().record_use(medium_.get_transmit_mode(), FrameUse::allocated, frame_count);
}

void GroupQueue::on_delivery_updated(GroupDelivery& delivery) {
  medium_.update_ceiling(delivery);
  const PendingEntry& entry = delivery.get_entry();
  if (entry.segment == nullptr) return;
  if (std::exchange(delivery.needs_plan, false)) {
    medium_.on_first_copy(delivery);
    const std::vector<Manifest::Block>& blocks = entry.segment->get_manifest()->blocks;
    for (unsigned block = 0; block < blocks.size(); ++block)
      delivery.plan_symbols(block, medium_.count_symbols(entry.state, blocks[block].packet_count));
  }
  if (std::ranges::count(active_deliveries_, &delivery) == 0)
    active_deliveries_.push_back(&delivery);
  face_.schedule_poll();
}

void GroupQueue::on_delivery_failed(GroupDelivery& delivery, ErrorCode reason) {
  const SegmentKey key = delivery.get_entry().get_key();
  const bool is_base_unsent =
      std::erase(active_deliveries_, &delivery) > 0 && delivery.get_due_time(0, environment_.now());
  if (is_base_unsent && reason == ErrorCode::timeout &&
      !delivery.has_expired_in_suspension(environment_.now())) {
    environment_.observer.on_base_layer_dropped({key, face_.get_id()});
  }
  medium_.remove_delivery(delivery);
  deliveries_.erase(key);
}

GroupDelivery* GroupQueue::create_delivery(const PendingEntry& entry) {
  auto delivery = std::make_unique<GroupDelivery>(*this, medium_.get_layer_span());
  if (!table_.attach_waiter(
          *delivery, entry.state.stream, entry.segment_number,
          sizeof(GroupDelivery) + medium_.get_delivery_byte_count() + 2 * kMaxSegmentBlocks))
    return nullptr;
  delivery->needs_plan = true;
  medium_.add_delivery(*delivery);
  return (deliveries_[entry.get_key()] = std::move(delivery)).get();
}

}  // namespace ridgecast
