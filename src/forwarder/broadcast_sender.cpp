#include "forwarder/broadcast_sender.hpp"

#include <bit>
#include <cmath>

namespace ridgecast {
namespace {

constexpr std::uint8_t kAnnouncementCopyCount = 3;
constexpr Duration kAnnouncementInterval = 15ms;
constexpr Duration kHeldFrameInterval = DtimBatch::kPeriod / DtimBatch::kMaxFrameCount;
/// Frames that fall due within this time share one wake-up.
constexpr Duration kPacingQuantum = 5ms;
/// A pole whose unicasts fail more often than fades explain has a hidden neighbour, and its batches
/// harm that neighbour's phones in turn. Both then price their frames higher, and shed layers.
constexpr double kUsualDeliveryRatio = 0.7;
constexpr double kCollidingFailureRatio = 0.4;
constexpr double kCollisionExponent = 3;
/// The redundancy settles where this many phones lack the average block after its broadcast.
constexpr double kShortfallTarget = 0.5;
/// Each unicast burst costs a probe, and now and then the wait for a fade to end.
constexpr double kBurstOverheadSeconds = 1.5e-3;
constexpr double kMinAudience = 2;
constexpr double kMinKeepaliveAudience = 20;
constexpr Duration kKeepaliveInterval = 80ms;
constexpr double kRedundancyStep = 0.02;
constexpr double kMinRedundancy = 1.2;
constexpr double kMaxRedundancy = 2.4;
/// A hidden pole that destroyed a broadcast may destroy its repair too. So where there can be one,
/// up to this much more channel time is spent on unicasts, which the radio itself retries.
constexpr double kRepairPenaltySeconds = 0.06;
/// The time over which a layer's symbols are spread: much longer than a fade, unless poles share
/// the radio. They wait to relay the layer, and a slow broadcast would overlap those of hidden
/// poles.
constexpr Duration kLayerSpan = 800ms;
constexpr Duration kSingleRadioLayerSpan = 100ms;
/// A broadcast also serves phones that have not asked yet.
constexpr double kOverhearingDiscount = 0.8;

unsigned get_symbol_count(const PendingEntry& entry, unsigned packet_count) {
  return static_cast<unsigned>(std::ceil(packet_count * entry.state.broadcast_redundancy));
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

}  // namespace

BroadcastSender::BroadcastSender(ForwarderContext& context, PendingTable& table, Face& face,
                                 LayerAdmission& admission)
    : context_(context),
      table_(table),
      face_(face),
      admission_(admission),
      announcement_timer_(context.environment.scheduler, [this] { send_due_announcements(); }) {
  face.add_source(*this);
}

BroadcastDelivery* BroadcastSender::find_delivery(SegmentKey key) const {
  const auto found = deliveries_.find(key);
  return found == deliveries_.end() ? nullptr : found->second.get();
}

double BroadcastSender::get_break_even_count() const {
  return StreamState::kInitialRedundancy * face_.get_frame_seconds(true) /
         admission_.get_unicast_frame_seconds();
}

BroadcastDelivery* BroadcastSender::merge_deliveries(std::span<UnicastDelivery* const> deliveries,
                                                     double expected_count) {
  const PendingEntry& entry = deliveries.front()->get_entry();
  const auto delivery_count = static_cast<double>(deliveries.size());
  const double audience = std::max(expected_count, delivery_count);
  BroadcastDelivery* broadcast = find_delivery(entry.get_key());
  if (broadcast == nullptr && audience < kMinAudience) return nullptr;
  MergePlan plan;
  if (entry.segment != nullptr) {
    plan = plan_merge(deliveries, broadcast);
    const double unicast_seconds =
        plan.unicast_frame_count * admission_.get_unicast_frame_seconds() +
        (delivery_count - 1) * kBurstOverheadSeconds;
    const bool is_risky_repair =
        face_.has_hidden_senders() && broadcast != nullptr && plan.added_symbol_count > 0;
    const double broadcast_seconds =
        plan.added_symbol_count * face_.get_frame_seconds(true) * kOverhearingDiscount +
        (is_risky_repair ? kRepairPenaltySeconds : 0);
    if (broadcast_seconds >= unicast_seconds * audience / delivery_count) return nullptr;
  } else if (broadcast == nullptr && delivery_count <= get_break_even_count()) {
    return nullptr;
  }

  if (broadcast == nullptr) broadcast = create_delivery(*deliveries.front());
  if (broadcast == nullptr) return nullptr;
  broadcast->merge_terms(deliveries, context_.now());
  for (unsigned block = 0; block < plan.symbol_counts.size(); ++block) {
    const unsigned count = plan.symbol_counts[block];
    if (count == 0) continue;
    if (count <
        get_symbol_count(entry, entry.segment->get_manifest()->blocks[block].packet_count)) {
      broadcast->skip_to_repair(block, context_.environment.random);
    }
    broadcast->plan_symbols(block, count);
  }
  if (plan.added_symbol_count > 0)
    record_symbols(*broadcast, deliveries.back()->get_flow_key(), plan.added_symbol_count);
  on_delivery_updated(*broadcast);
  return broadcast;
}

void BroadcastSender::announce_delivery(BroadcastDelivery& delivery) {
  if (!delivery.has_phones) return;
  delivery.announced_ceiling = delivery.get_ceiling();
  delivery.announcement_count = kAnnouncementCopyCount;
  announcement_timer_.start_no_later_than(next_announcement_at_);
}

void BroadcastSender::send_due_announcements() {
  next_announcement_at_ =
      context_.now() + kAnnouncementInterval * (face_.are_broadcasts_held() ? 5 : 1);
  for (const auto& [key, delivery] : deliveries_) {
    if (delivery->announcement_count == 0) continue;
    const BlockStatus status{
        .key = key,
        .ceiling = std::min<std::uint8_t>(delivery->get_ceiling(),
                                          delivery->repeat_layer_count.value_or(kMaxLayerCount)),
        .is_broadcast = true,
        .is_repeat = delivery->repeat_layer_count.has_value()};
    face_.send_message(kBroadcastAddress, MessageType::block_status, encode_block_status(status));
    if (--delivery->announcement_count > 0) {
      announcement_timer_.start_no_later_than(next_announcement_at_);
    } else if (delivery->is_under_way(context_.now()) && !face_.are_broadcasts_held()) {
      // Otherwise a whole crowd would poll whenever a layer is held up.
      delivery->announcement_count = 1;
      announcement_timer_.start_no_later_than(context_.now() + kKeepaliveInterval);
    }
  }
}

void BroadcastSender::record_shortfall(BroadcastDelivery& delivery,
                                       std::span<const BlockRequest::MissingPackets> missing,
                                       double weight) {
  // More redundancy would not have helped a receiver that missed much of the broadcast.
  if (std::ranges::any_of(missing,
                          [](const auto& block) { return std::popcount(block.mask) > 10; }))
    return;
  const PendingEntry& entry = delivery.get_entry();
  const double shortfall = weight * static_cast<double>(missing.size()) /
                           entry.segment->get_block_count(delivery.get_granted_layer_count());
  // One disturbed broadcast, or one lying phone, moves the redundancy by a few steps at most.
  delivery.shortfall += shortfall;
  if (delivery.shortfall > 12 * kShortfallTarget) return;
  entry.state.broadcast_redundancy =
      std::min(entry.state.broadcast_redundancy + kRedundancyStep * shortfall, kMaxRedundancy);
}

std::optional<Priority> BroadcastSender::select_batch() {
  const TimePoint now = context_.now();
  std::erase_if(active_deliveries_, std::mem_fn(&BroadcastDelivery::is_finished));
  if (face_.get_dtim_batch().is_full()) return std::nullopt;
  std::pair best_rank(kMaxLayerCount, now);
  TimePoint next_start = TimePoint::max();
  for (BroadcastDelivery* delivery : active_deliveries_) {
    const unsigned layer_count =
        // The playout times of an audience spread over one segment duration.
        admission_.are_enhancements_paused() || now - kSegmentDuration / 2 > delivery->deadline
            ? 1
            : delivery->get_granted_layer_count();
    for (unsigned layer = 0; layer < layer_count; ++layer) {
      const std::optional<TimePoint> due_at = delivery->get_due_time(layer, now);
      if (!due_at) continue;
      admission_.record_queue_delay(layer, now - *due_at);
      if (const TimePoint start = std::max(*due_at, next_held_frame_at_); start > now) {
        next_start = std::min(next_start, start);
      } else if (std::pair(layer, *due_at) < best_rank) {
        best_rank = {layer, *due_at};
        selected_delivery_ = delivery;
      }
    }
  }
  selected_layer_ = best_rank.first;
  if (selected_layer_ < kMaxLayerCount) return get_playback_priority(selected_layer_);
  if (next_start != TimePoint::max()) face_.schedule_poll(next_start + kPacingQuantum);
  return std::nullopt;
}

void BroadcastSender::send_batch(std::size_t /*max_frame_count*/) {
  const TimePoint now = context_.now();
  // Held frames take no room in the driver's queue, so all that are due go together.
  do {
    face_.transmit_frame(kBroadcastAddress,
                         selected_delivery_->build_next_frame(selected_layer_, now));
    if (!face_.are_broadcasts_held()) return;
    next_held_frame_at_ =
        std::max(next_held_frame_at_, now - DtimBatch::kPeriod) + kHeldFrameInterval;
  } while (select_batch());
  face_.get_dtim_batch().set_colliding(face_.get_monitor().get_failure_ratio() >
                                       kCollidingFailureRatio);
}

void BroadcastSender::on_delivery_updated(BroadcastDelivery& delivery) {
  if (delivery.get_ceiling() != delivery.announced_ceiling) announce_delivery(delivery);
  if (delivery.get_entry().segment == nullptr) return;
  if (std::exchange(delivery.needs_plan, false)) {
    plan_full_copy(delivery);
    if (admission_.get_viewer_count(delivery.flow) >= kMinKeepaliveAudience)
      announce_delivery(delivery);
  }
  if (std::ranges::count(active_deliveries_, &delivery) == 0)
    active_deliveries_.push_back(&delivery);
  face_.schedule_poll();
}

void BroadcastSender::on_delivery_failed(BroadcastDelivery& delivery, ErrorCode reason) {
  const SegmentKey key = delivery.get_entry().get_key();
  const bool is_base_unsent =
      std::erase(active_deliveries_, &delivery) > 0 && delivery.get_due_time(0, context_.now());
  if (is_base_unsent && reason == ErrorCode::timeout &&
      !delivery.has_expired_in_suspension(context_.now())) {
    context_.environment.observer.on_base_layer_dropped({key, face_.get_id()});
  }
  deliveries_.erase(key);
}

BroadcastDelivery* BroadcastSender::create_delivery(const UnicastDelivery& first) {
  const PendingEntry& entry = first.get_entry();
  auto delivery = std::make_unique<BroadcastDelivery>(*this);
  if (!table_.attach_demand(*delivery, entry.state.stream, entry.segment_number,
                            sizeof(BroadcastDelivery) + 2 * kMaxSegmentBlocks))
    return nullptr;
  delivery->flow = first.get_flow_key();
  delivery->needs_plan = entry.segment == nullptr;
  if (delivery->needs_plan)
    admission_.record_copy(delivery->flow, entry.state.broadcast_redundancy * get_frame_seconds(),
                           entry.get_ceiling());
  return (deliveries_[entry.get_key()] = std::move(delivery)).get();
}

void BroadcastSender::plan_full_copy(BroadcastDelivery& delivery) {
  const PendingEntry& entry = delivery.get_entry();
  entry.state.broadcast_redundancy = std::max(
      entry.state.broadcast_redundancy - kRedundancyStep * kShortfallTarget, kMinRedundancy);
  const std::vector<Manifest::Block>& blocks = entry.segment->get_manifest()->blocks;
  for (unsigned block = 0; block < blocks.size(); ++block) {
    delivery.plan_symbols(block, get_symbol_count(entry, blocks[block].packet_count));
  }
}

void BroadcastSender::record_symbols(const BroadcastDelivery& delivery, FlowKey flow,
                                     double symbol_count) {
  const PendingEntry& entry = delivery.get_entry();
  double packet_count = 0;
  for (unsigned block = 0;
       block < entry.segment->get_block_count(delivery.get_granted_layer_count()); ++block) {
    packet_count += entry.segment->get_manifest()->blocks[block].packet_count;
  }
  admission_.record_copy(flow, symbol_count / packet_count * get_frame_seconds(),
                         entry.get_ceiling());
}

Duration BroadcastSender::get_layer_span() const {
  return face_.get_properties().is_backbone ? kSingleRadioLayerSpan : kLayerSpan;
}

double BroadcastSender::get_frame_seconds() const {
  const double seconds = face_.get_frame_seconds(true);
  if (!face_.are_broadcasts_held()) return seconds;
  const double collision_factor =
      kUsualDeliveryRatio / (1 - face_.get_monitor().get_failure_ratio());
  return std::max(seconds, to_seconds(kHeldFrameInterval)) *
         std::pow(std::max(collision_factor, 1.0), kCollisionExponent);
}

}  // namespace ridgecast
