#include "forwarder/unicast_queue.hpp"

#include <cmath>

#include "forwarder/segment_rate.hpp"
#include "forwarder/symbol_capture.hpp"
#include "forwarder/transport_tuning.hpp"
#include "link/airtime.hpp"
#include "link/site_limits.hpp"

#define KNOB(name, value) ([] { static const double v = std::getenv(#name) ? std::atof(std::getenv(#name)) : (value); return v; }())  // EXP
namespace ridgecast {
namespace {

/// Returns the time by which base layers are ordered.
TimePoint get_due_time(const UnicastDelivery& delivery) {
  // Deadlines and urgency change as a pole renews its request, which would interleave bursts.
  const std::optional<TimePoint> published_at = delivery.get_entry().segment->published_at;
  if (published_at && !delivery.is_for_phone) return *published_at + kSegmentDuration;
  return delivery.terms.expiry - (delivery.terms.is_urgent ? kSegmentDuration : 0s);
}

/// Returns true if `face` is a backbone radio whose channel carries base layers and has almost no
/// idle time. No base layer need be late here: requests and pauses may be failing to arrive.
bool is_channel_saturated(Face& face) {
  if (!can_share_unicasts(face.get_properties())) return false;
  const ChannelState& channel = face.get_channel();
  // The burst of one segment comes close to saturation for a moment. After a whole window of
  // saturation, the gap between two bursts is no sign that it has ended.
  constexpr double kMaxBurstBusyRatio = 0.93;
  constexpr double kMaxWindowBusyRatio = 0.9;
  constexpr double kMaxGapBusyRatio = 0.8;
  const double max_busy_ratio =
      channel.busy_ratio > kMaxWindowBusyRatio ? kMaxGapBusyRatio : kMaxBurstBusyRatio;
  return channel.recent_busy_ratio > max_busy_ratio && channel.compute_base_airtime() > 0;
}

}  // namespace

UnicastQueue::UnicastQueue(Environment& environment, PendingTable& table, Face& face,
                           double max_kbps, Duration layer_interval, FlowTable* flows)
    : environment_(environment),
      table_(table),
      face_(face),
      flows_(flows),
      max_kbps_(max_kbps),
      layer_interval_(layer_interval),
      quotas_(kMaxPhoneCount, {kSegmentDuration / kTransportTuning.max_playback_speed,
                               4 * kTransportTuning.max_playback_speed}) {
  face.add_source(*this);
}

UnicastDelivery* UnicastQueue::find_delivery(LinkAddress receiver, SegmentKey key) const {
  const auto deliveries = deliveries_by_receiver_.find(receiver);
  if (deliveries == deliveries_by_receiver_.end()) return nullptr;
  const auto found = deliveries->second.find(key);
  return found == deliveries->second.end() ? nullptr : found->second.get();
}

std::size_t UnicastQueue::get_delivery_count(LinkAddress receiver) const {
  const auto deliveries = deliveries_by_receiver_.find(receiver);
  return deliveries == deliveries_by_receiver_.end() ? 0 : deliveries->second.size();
}

std::vector<UnicastDelivery*> UnicastQueue::list_deliveries(PendingEntry& entry) const {
  std::vector<UnicastDelivery*> deliveries;
  for (Waiter& waiter : entry.waiters) {
    auto* delivery = dynamic_cast<UnicastDelivery*>(&waiter);
    if (delivery != nullptr && delivery->is_sent_by(*this)) deliveries.push_back(delivery);
  }
  return deliveries;
}

UnicastDelivery* UnicastQueue::create_delivery(LinkAddress receiver, const StreamPtr& stream,
                                               const BlockRequest& request) {
  auto delivery = std::make_unique<UnicastDelivery>(*this, receiver);
  if (!table_.attach_waiter(*delivery, stream, request.key.segment,
                            UnicastDelivery::get_byte_count(request)))
    return nullptr;
  return (deliveries_by_receiver_[receiver][request.key] = std::move(delivery)).get();
}

void UnicastQueue::erase_delivery(UnicastDelivery& delivery) {
  if (delivery.is_active) std::erase(active_deliveries_, &delivery);
  const auto deliveries = deliveries_by_receiver_.find(delivery.receiver);
  deliveries->second.erase(delivery.get_entry().get_key());
  if (deliveries->second.empty()) deliveries_by_receiver_.erase(deliveries);
}

bool UnicastQueue::try_shed_enhancement() {
  for (const auto& [receiver, deliveries] : deliveries_by_receiver_) {
    for (const auto& [key, delivery] : deliveries) {
      const RequestTerms& terms = delivery->terms;
      const bool is_transfer = terms.playback_layer_count == 0 && terms.transfer_layer_count > 0;
      if (!is_transfer &&
          (delivery->get_entry().segment == nullptr || delivery->find_unsent_layer() == 0U))
        continue;
      environment_.counters.increment("drop.enhancement_shed");
      erase_delivery(*delivery);
      return true;
    }
  }
  return false;
}

void UnicastQueue::send_status(UnicastDelivery& delivery) {
  delivery.reported_ceiling = delivery.get_ceiling();
  delivery.has_reported_stall = delivery.is_target_stalled();
  const unsigned held_count = delivery.get_entry().get_complete_layer_count();
  const unsigned next_layer = held_count > 0 ? delivery.find_unsent_layer().value_or(0) : 0;
  const bool is_paused = next_layer > 0 && environment_.now() < face_.get_pause().get_end();
  const SegmentKey key = delivery.get_entry().get_key();
  const bool is_standing = delivery.get_entry().segment == nullptr &&
                           delivery.requested_layer_count > 0 && !delivery.get_entry().is_part() &&
                           !delivery.terms.is_urgent && !delivery.has_reported_stall &&
                           standing_requests_.try_record_ceiling(delivery.receiver, key.stream,
                                                                 delivery.reported_ceiling);
  face_.send_message(delivery.receiver, MessageType::block_status,
                     encode_block_status({.key = key,
                                          .sequence = delivery.sequence,
                                          .ceiling = delivery.reported_ceiling,
                                          .is_target_stalled = delivery.has_reported_stall,
                                          .has_base_layer = next_layer < held_count && !is_paused,
                                          .is_standing = is_standing}));
  if (!is_standing) return;
  // The receiver applies the ceiling to its later segments, which may have another.
  for (SegmentNumber distance = 1; distance <= kStandingSegmentCount; ++distance) {
    if (UnicastDelivery* later =
            find_delivery(delivery.receiver, {key.stream, key.segment + distance})) {
      later->reported_ceiling = delivery.reported_ceiling;
      table_.schedule_service(later->get_entry());
    }
  }
}

void UnicastQueue::apply_allocation(const FlowTable& flows) {
  handover_pacer_.set_share(flows.get_allocation().handover_share);
  transfer_pacer_.set_share(flows.get_allocation().transfer_share);
  has_idle_airtime_ = flows.get_allocation().has_idle_airtime;
  for (const auto& [receiver, deliveries] : deliveries_by_receiver_) {
    for (const auto& [key, delivery] : deliveries) {
      const Flow* flow = flows.find_flow(delivery->get_flow_key());
      if (flow == nullptr || flow->get_grant().ceiling >= delivery->admitted_layer_count) continue;
      delivery->admitted_layer_count = flow->get_grant().ceiling;
      delivery->terms.playback_layer_count =
          std::min(delivery->terms.playback_layer_count, delivery->admitted_layer_count);
      on_delivery_updated(*delivery);
    }
  }
}

std::vector<BaseWait> UnicastQueue::list_base_waits() {
  std::vector<BaseWait> waits;
  for (const UnicastDelivery* delivery : active_deliveries_) {
    if (delivery->terms.playback_layer_count > 0 &&
        (delivery->find_unsent_layer() == 0U || delivery->is_base_in_flight()) &&
        delivery->get_entry().get_complete_layer_count() > 0 && !is_over_quota(*delivery))
      waits.push_back({delivery->ready_at, delivery->terms.is_urgent && !delivery->is_for_phone
                                               ? TimePoint{}
                                               : delivery->terms.expiry});
  }
  return waits;
}

bool UnicastQueue::poll_base_slowdown() {
  const LinkProperties& link = face_.get_properties();
  if (!link.is_backbone_radio()) return false;
  const bool has_backlog =
      face_.get_queue_depth() > 0 &&
      std::ranges::any_of(active_deliveries_, [&](const UnicastDelivery* delivery) {
        return delivery->is_for_phone && delivery->terms.playback_layer_count > 0 &&
               delivery->find_unsent_layer() == 0U &&
               delivery->get_entry().get_complete_layer_count() > 0 && !is_over_quota(*delivery);
      });
  base_rate_.record_sample(has_backlog, compute_unicast_seconds(link), environment_.now());
  return base_rate_.is_slow(environment_.now());
}

void UnicastQueue::add_usage(TransportUsage& usage) const {
  usage.requested_bytes += requested_frame_count_ * kDefaultPacketSize;
  usage.hit_bytes += hit_frame_count_ * kDefaultPacketSize;
  usage.phone_hit_bytes += phone_hit_frame_count_ * kDefaultPacketSize;
}

std::optional<Priority> UnicastQueue::select_batch() {
  selected_.reset();
  std::vector<UnicastDelivery*> finished;
  std::erase_if(active_deliveries_, [&](UnicastDelivery* delivery) {
    const std::optional<unsigned> layer = delivery->find_unsent_layer();
    // Until then, a repeated request must not have its frames sent again.
    if (!layer && delivery->is_in_flight()) return false;
    const bool is_unreachable = face_.has_failed_since(delivery->receiver, delivery->not_before);
    if (!layer || (is_unreachable && (delivery->is_for_phone || *layer > 0))) {
      finished.push_back(delivery);
      return false;
    }
    // A phone has walked away, but a pole may only be hearing a hidden sender. It keeps its base
    // layer, and has to request enhancement layers again.
    if (is_unreachable) {
      const bool has_long_bursts = delivery->get_entry().state.path.has_long_bursts;
      delivery->not_before =
          environment_.now() + (has_long_bursts ? kTransportTuning.unreachable_pause : 0ms);
    }
    delivery->is_active = is_layer_ready(*delivery, *layer);
    if (!delivery->is_active) return true;
    const std::optional<Batch> batch = plan_batch(*delivery, *layer);
    if (batch && (!selected_ || std::tie(batch->priority, batch->rank) <
                                    std::tie(selected_->priority, selected_->rank)))
      selected_ = batch;
    return false;
  });
  for (UnicastDelivery* delivery : finished) erase_delivery(*delivery);
  if (!selected_) return std::nullopt;
  if (selected_->delivery->is_listener) select_addressee();
  return selected_->priority;
}

void UnicastQueue::select_addressee() {
  const auto compute_rank = [&](const UnicastDelivery& delivery) {
    const ListenerState* state = find_listener_state(delivery);
    // A receiver that lacks only the manifest gives the others nothing to capture.
    return std::tuple(
        delivery.get_sendable_count(selected_->layer) > (delivery.needs_manifest() ? 1U : 0U),
        !delivery.is_listener,
        !face_.get_estimator().get_stations().is_silent(delivery.receiver, environment_.now()),
        state != nullptr ? state->compute_rank() : 0);
  };
  for (UnicastDelivery* other : active_deliveries_) {
    if (&other->get_entry() != &selected_->delivery->get_entry() ||
        other->find_unsent_layer() != selected_->layer ||
        compute_rank(*other) <= compute_rank(*selected_->delivery))
      continue;
    if (const auto batch = plan_batch(*other, selected_->layer);
        batch && batch->priority == selected_->priority)
      selected_ = batch;
  }
}

std::vector<UnicastDelivery*> UnicastQueue::list_listeners() const {
  std::vector<UnicastDelivery*> listeners;
  for (UnicastDelivery* other : active_deliveries_) {
    if (other->is_listener && other != selected_->delivery &&
        &other->get_entry() == &selected_->delivery->get_entry() &&
        selected_->layer < other->get_granted_layer_count())
      listeners.push_back(other);
  }
  return listeners;
}

ListenerState* UnicastQueue::find_listener_state(const UnicastDelivery& delivery) const {
  return flows_ != nullptr && delivery.flow_kind == FlowKind::pole
             ? flows_->find_listener_state(delivery.get_flow_key())
             : nullptr;
}

bool UnicastQueue::is_layer_ready(const UnicastDelivery& delivery, unsigned layer) const {
  const PendingEntry& entry = delivery.get_entry();
  if (entry.get_complete_layer_count() >= std::min(layer + 1, delivery.get_granted_layer_count()))
    return true;
  if (face_.get_channel().recent_busy_ratio < kTransportTuning.cut_through_busy_ratio &&
      !(entry.state.path.has_long_bursts && face_.get_properties().is_backbone))
    return delivery.get_sendable_count(layer) > 0;
  // A large layer would otherwise take its whole transmission time at each hop.
  return layer > 0 && delivery.get_sendable_count(layer) >= 2 * kMaxBlockPackets;
}

bool UnicastQueue::is_burst_source(const UnicastDelivery& delivery) const {
  const PendingEntry& entry = delivery.get_entry();
  return !delivery.is_for_phone && face_.get_properties().is_backbone_radio() &&
         entry.segment->published_at && !entry.upstream.neighbor &&
         entry.segment_number != kAnySegment;
}

void UnicastQueue::delay_next_burst(const PendingEntry& entry) {
  const TimePoint now = environment_.now();
  StreamState::Burst& burst = entry.state.burst;
  if (entry.segment_number < burst.segment) return;
  if (entry.segment_number > burst.segment) burst = {entry.segment_number, now};
  const Duration burst_time =
      compute_base_burst_time(*entry.state.stream, compute_unicast_seconds(face_.get_properties()));
  burst.next_at = std::min(now + kTransportTuning.blocking_hop_count * burst_time,
                           burst.started_at + kTransportTuning.max_burst_interval);
}

std::optional<UnicastQueue::Batch> UnicastQueue::plan_batch(UnicastDelivery& delivery,
                                                            unsigned layer) {
  const TimePoint now = environment_.now();
  const RequestTerms& terms = delivery.terms;
  const bool is_playback =
      terms.transfer_layer_count == 0 ||
      layer < std::min<unsigned>(terms.playback_layer_count, delivery.get_ceiling());
  TimePoint start = std::max(delivery.not_before, table_.get_send_pacer().get_next_time());
  if (layer > 0 && is_playback && face_.get_properties().is_backbone_radio() &&
      !face_.get_properties().is_access)
    face_.get_pause().record_channel(face_.get_channel(), now);
  if (layer > 0 && is_channel_saturated(face_))
    start = std::max(start, now + PauseController::kCheckInterval / 2);
  if (layer > 0 || !is_playback) start = std::max(start, face_.get_pause().get_end());
  if (layer > 0 && !is_playback && !(terms.is_urgent && has_idle_airtime_))
    start = std::max(start, get_pacer(terms).get_next_time());
  if (const PendingEntry& entry = delivery.get_entry();
      layer == 0 && is_burst_source(delivery) && entry.segment_number > entry.state.burst.segment)
    start = std::max(start, entry.state.burst.next_at);
  if (layer > 0 && is_playback && is_burst_source(delivery))
    start = std::max(start, *delivery.get_entry().segment->published_at +
                                std::chrono::round<Duration>((KNOB(L1, 1) + (layer - 1) * KNOB(LINT, 1)) * layer_interval_) / delivery.get_entry().part_count);
  if (start > now) {
    face_.schedule_poll(start);
    return std::nullopt;
  }
  Batch batch{get_playback_priority(layer), {0, terms.expiry}, &delivery, layer};
  if (is_over_quota(delivery) ||
      (!is_playback && face_.get_lossy_outbox().is_lossy(delivery.receiver))) {
    batch.priority = Priority::layer_3;
  } else if (!is_playback) {
    batch.priority = layer == 0          ? Priority::base_transfer
                     : terms.is_handover ? Priority::handover
                                         : Priority::paced_transfer;
    // A feed cannot be published again, as a clip can.
    if (terms.is_handover && delivery.get_entry().state.stream->is_running_feed())
      batch.rank.first = -1;
  } else if (layer == 0) {
    batch.rank.second = get_due_time(delivery);
    // Whatever is late then freezes the fewest viewers. Similar audiences keep the deadline order.
    if (!delivery.is_for_phone && face_.is_contended_backbone())
      batch.rank.first = -std::floor(std::log2(std::max(find_highest_bid(delivery), 1.0)));
  } else {
    // Part of a layer is worthless, so one that cannot finish in time is not sent at all.
    const double seconds =
        delivery.get_sendable_count(layer) * face_.get_channel().unicast.frame_seconds;
    if (now + from_seconds(seconds) > terms.expiry) return std::nullopt;
    // A flow's bid varies between requests, which must not put a segment behind its successor.
    batch.rank.first = -find_highest_bid(delivery);
    if (!delivery.is_for_phone) batch.rank.second = get_due_time(delivery);
  }
  return batch;
}

double UnicastQueue::find_highest_bid(const UnicastDelivery& delivery) const {
  double bid = 0;
  for (const auto& [key, other] : deliveries_by_receiver_.at(delivery.receiver)) {
    if (key.stream == delivery.get_entry().get_key().stream)
      bid = std::max<double>(bid, other->bid);
  }
  return bid;
}

bool UnicastQueue::is_over_quota(const UnicastDelivery& delivery) {
  return delivery.is_for_phone &&
         get_quota(delivery.receiver).get_token_count(environment_.now()) < 0;
}

void UnicastQueue::charge_quota(const UnicastDelivery& delivery, double segment_count) {
  if (delivery.is_for_phone)
    get_quota(delivery.receiver).consume_tokens(segment_count, environment_.now());
}

void UnicastQueue::send_batch(std::size_t max_frame_count) {
  const TimePoint now = environment_.now();
  const auto [priority, rank, delivery, layer] = *selected_;
  const std::vector<UnicastDelivery*> listeners = list_listeners();
  const unsigned manifest_count = delivery->needs_manifest() ? 1 : 0;
  const unsigned frame_count = delivery->send_frames(
      face_, layer, SendPacer::limit_batch(max_frame_count, face_.get_properties().mtu, max_kbps_),
      listeners, environment_);
  if (ListenerState* state = find_listener_state(*delivery))
    state->record_addressed(delivery->get_entry().segment_number, layer,
                            frame_count - manifest_count);
  if (layer == 0) base_rate_.record_frames(frame_count);
  if (delivery->is_for_phone) {
    requested_frame_count_ += frame_count;
    if (layer < delivery->hit_layer_count) {
      hit_frame_count_ += frame_count;
    } else if (layer < delivery->get_entry().segment->uploaded_layer_count) {
      phone_hit_frame_count_ += frame_count;
    }
  }
  const bool is_spare = is_over_quota(*delivery) || priority == Priority::paced_transfer;
  if (delivery->is_for_phone && !is_spare) {
    const Manifest& manifest = *delivery->get_entry().segment->get_manifest();
    std::size_t packet_count = 1;
    for (unsigned index = 0; index < std::max(delivery->get_granted_layer_count(), 1U); ++index)
      packet_count += manifest.get_packet_count(index);
    charge_quota(*delivery, frame_count / static_cast<double>(packet_count));
  }
  if (layer == 0 && is_burst_source(*delivery)) delay_next_burst(delivery->get_entry());
  if (layer == 0 && delivery->get_entry().ingress == IngressState::granted &&
      !delivery->is_for_phone && face_.get_properties().is_backbone_radio()) {
    table_.get_ingress_schedule().record_statistics(face_.get_statistics());
    const double frame_seconds = compute_unicast_seconds(face_.get_properties());
    table_.get_ingress_schedule().record_transmission(
        delivery->get_entry(), frame_seconds,
        now + from_seconds(frame_seconds * static_cast<double>(face_.get_queue_depth())));
  }
  if (layer == 0 && !is_spare)
    face_.get_estimator().record_use(TransmitMode::unicast, FrameUse::base_layer, frame_count);
  // These frames take only the airtime that playback leaves, so they must not lower its ceilings.
  if (is_spare) {
    face_.get_estimator().record_use(TransmitMode::unicast, FrameUse::transfer, frame_count);
  } else if (delivery->is_allocated) {
    face_.get_estimator().record_use(TransmitMode::unicast, FrameUse::allocated, frame_count);
  }
  if (priority == Priority::handover || priority == Priority::paced_transfer) {
    get_pacer(delivery->terms)
        .record_batch(frame_count * face_.get_channel().unicast.frame_seconds, now);
  }
  table_.get_send_pacer().record_frames(frame_count, face_.get_properties().mtu, max_kbps_, now);
}

void UnicastQueue::record_overheard(const UnicastDelivery& delivery, unsigned layer,
                                    unsigned symbol_count) {
  environment_.counters.increment("forwarder.shared_symbols", symbol_count);
  if (ListenerState* state = find_listener_state(delivery))
    state->record_overheard(delivery.get_entry().segment_number, layer, symbol_count);
}

void UnicastQueue::on_delivery_updated(UnicastDelivery& delivery) {
  // On a congested channel, a new ceiling waits to share the base layer's aggregate.
  const bool has_new_ceiling =
      delivery.requested_layer_count > 0 && delivery.get_ceiling() != delivery.reported_ceiling &&
      (delivery.get_entry().get_complete_layer_count() > 0 || !face_.is_congested());
  if (has_new_ceiling || (delivery.is_target_stalled() && !delivery.has_reported_stall))
    send_status(delivery);
  if (delivery.get_entry().segment == nullptr) return;
  face_.schedule_poll();
  if (std::exchange(delivery.is_active, true)) return;
  delivery.ready_at = environment_.now();
  active_deliveries_.push_back(&delivery);
}

void UnicastQueue::on_delivery_failed(UnicastDelivery& delivery, ErrorCode reason) {
  const SegmentKey key = delivery.get_entry().get_key();
  if (reason != ErrorCode::timeout) {
    face_.send_message(delivery.receiver, MessageType::block_status,
                       encode_block_status({key, delivery.sequence, reason}));
  } else if (delivery.is_active) {
    const bool is_base_unsent =
        delivery.terms.playback_layer_count > 0 && delivery.find_unsent_layer() == 0U;
    environment_.counters.increment("drop.deadline_passed");
    if (is_base_unsent && !delivery.has_expired_in_suspension(environment_.now()) &&
        environment_.now() - delivery.ready_at > kTransportTuning.min_capacity_wait) {
      environment_.observer.on_base_layer_dropped({key, face_.get_id(),
                                                   face_.get_link_address(delivery.receiver),
                                                   environment_.now() - delivery.ready_at});
    }
    // The frozen player would only request it again.
    if (is_base_unsent && delivery.try_extend_for_base(environment_.now())) return;
  }
  erase_delivery(delivery);
}

}  // namespace ridgecast
