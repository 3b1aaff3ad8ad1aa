#include "forwarder/unicast_sender.hpp"

#include "forwarder/base_burst.hpp"

namespace ridgecast {
namespace {

/// On a channel that is less busy than this, packets are passed on as they arrive. Otherwise a
/// layer waits until it is complete, which fills aggregates and keeps successive hops apart.
constexpr double kCutThroughBusyRatio = 0.02;
/// A base layer that expires after a shorter wait came too late, whatever the capacity.
constexpr Duration kMinCapacityWait = 100ms;
/// A base layer with this much time left still reaches its viewers, however long it has waited.
constexpr Duration kMinBaseSlack = 1500ms;
/// A paced sender may run this far ahead of its average rate.
constexpr Duration kPacingBurst = 200ms;
/// A phone that takes more base layers than this many viewers would is served after all others.
constexpr unsigned kMaxPlaybackSpeed = 16;
constexpr std::size_t kBaseQuotaBucketCount = 1021;

constexpr Duration kUnreachablePause = 80ms;

bool is_worth_a_burst(const UnicastDelivery& delivery, unsigned layer, bool is_cut_through) {
  if (delivery.get_entry().get_complete_layer_count() >=
      std::min(layer + 1, delivery.get_granted_layer_count()))
    return true;
  if (is_cut_through) return delivery.get_sendable_count(layer) > 0;
  const bool is_paced = layer >= std::max<unsigned>(delivery.terms.playback_layer_count, 1);
  return is_paced && delivery.get_sendable_count(layer) >= kMaxBlockPackets;
}

std::pair<float, TimePoint> rank_base_layer(const UnicastDelivery& delivery, const Face& face) {
  const PendingEntry& entry = delivery.get_entry();
  // Deadlines and urgency change as requests are renewed, which would interleave long bursts.
  if (delivery.terms.playback_layer_count > 0 && !delivery.is_for_phone &&
      has_long_base_burst(*entry.state.stream, face)) {
    if (const auto published_at = entry.state.estimate_publication_time(entry.segment_number))
      return {1, *published_at};
  }
  return {delivery.terms.is_urgent ? 0 : 1, delivery.terms.expiry};
}

}  // namespace

UnicastSender::UnicastSender(ForwarderContext& context, PendingTable& table, Face& face,
                             LayerAdmission& admission)
    : context_(context),
      table_(table),
      face_(face),
      admission_(admission),
      base_quotas_(kBaseQuotaBucketCount,
                   {kSegmentDuration / kMaxPlaybackSpeed, kMaxPlaybackSpeed}) {
  face.add_source(*this);
}

UnicastDelivery* UnicastSender::find_delivery(LinkAddress receiver, SegmentKey key) const {
  const auto deliveries = deliveries_by_receiver_.find(receiver);
  if (deliveries == deliveries_by_receiver_.end()) return nullptr;
  const auto found = deliveries->second.find(key);
  return found == deliveries->second.end() ? nullptr : found->second.get();
}

std::size_t UnicastSender::get_delivery_count(LinkAddress receiver) const {
  const auto deliveries = deliveries_by_receiver_.find(receiver);
  return deliveries == deliveries_by_receiver_.end() ? 0 : deliveries->second.size();
}

std::vector<UnicastDelivery*> UnicastSender::list_deliveries(PendingEntry& entry) const {
  std::vector<UnicastDelivery*> deliveries;
  for (Demand& demand : entry.demands) {
    auto* delivery = dynamic_cast<UnicastDelivery*>(&demand);
    if (delivery != nullptr && delivery->is_sent_by(*this)) deliveries.push_back(delivery);
  }
  return deliveries;
}

UnicastDelivery* UnicastSender::create_delivery(LinkAddress receiver, const StreamPtr& stream,
                                                const BlockRequest& request) {
  auto delivery = std::make_unique<UnicastDelivery>(*this, receiver);
  if (!table_.attach_demand(*delivery, stream, request.key.segment,
                            UnicastDelivery::get_byte_count(request)))
    return nullptr;
  return (deliveries_by_receiver_[receiver][request.key] = std::move(delivery)).get();
}

void UnicastSender::erase_delivery(UnicastDelivery& delivery) {
  if (delivery.is_active) std::erase(active_deliveries_, &delivery);
  const auto deliveries = deliveries_by_receiver_.find(delivery.receiver);
  deliveries->second.erase(delivery.get_entry().get_key());
  if (deliveries->second.empty()) deliveries_by_receiver_.erase(deliveries);
}

bool UnicastSender::try_shed_enhancement() {
  const auto found = std::ranges::find_if(active_deliveries_, [](const UnicastDelivery* delivery) {
    return delivery->find_unsent_layer() > 0U;
  });
  if (found == active_deliveries_.end()) return false;
  context_.environment.counters.increment("drop.enhancement_shed");
  erase_delivery(**found);
  return true;
}

void UnicastSender::send_status(UnicastDelivery& delivery) {
  delivery.reported_ceiling = delivery.get_ceiling();
  face_.send_message(delivery.receiver, MessageType::block_status,
                     encode_block_status({.key = delivery.get_entry().get_key(),
                                          .sequence = delivery.sequence,
                                          .ceiling = delivery.reported_ceiling}));
}

void UnicastSender::trim_deliveries() {
  for (const auto& [receiver, deliveries] : deliveries_by_receiver_) {
    for (const auto& [key, delivery] : deliveries) {
      const unsigned ceiling = admission_.get_ceiling(delivery->get_flow_key());
      if (delivery->is_for_phone || ceiling >= delivery->admitted_layer_count) continue;
      delivery->admitted_layer_count = ceiling;
      delivery->terms.playback_layer_count =
          std::min<unsigned>(delivery->terms.playback_layer_count, ceiling);
      on_delivery_updated(*delivery);
    }
  }
}

bool UnicastSender::has_transfer_backlog() const {
  return get_next_transfer_time() + kPacingBurst / 2 > context_.now();
}

TimePoint UnicastSender::get_next_transfer_time() const {
  return last_transfer_at_ + from_seconds(last_transfer_seconds_ / admission_.get_transfer_share());
}

std::optional<Priority> UnicastSender::select_batch() {
  selected_.reset();
  if (active_deliveries_.empty() || face_.get_window().is_probing()) return std::nullopt;
  const ChannelMonitor& monitor = face_.get_monitor();
  std::vector<UnicastDelivery*> finished;
  std::erase_if(active_deliveries_, [&](UnicastDelivery* delivery) {
    const std::optional<unsigned> layer = delivery->find_unsent_layer();
    const bool is_unreachable = monitor.has_failed_since(face_.get_link_address(delivery->receiver),
                                                         delivery->requested_at);
    if (!layer || (is_unreachable && (delivery->is_for_phone || *layer > 0))) {
      finished.push_back(delivery);
      return false;
    }
    // A phone has walked away, but a pole may only be hearing a hidden sender. It keeps its base
    // layer, and has to request enhancement layers again.
    if (is_unreachable)
      delivery->not_before = delivery->requested_at = context_.now() + kUnreachablePause;
    delivery->is_active = is_worth_a_burst(*delivery, *layer, can_cut_through(*delivery));
    if (!delivery->is_active) return true;
    const std::optional<Batch> batch = plan_batch(*delivery, *layer);
    if (batch && (!selected_ || std::tie(batch->priority, batch->rank) <
                                    std::tie(selected_->priority, selected_->rank)))
      selected_ = batch;
    return false;
  });
  for (UnicastDelivery* delivery : finished) erase_delivery(*delivery);
  if (!selected_) return std::nullopt;
  return selected_->priority;
}

bool UnicastSender::can_cut_through(const UnicastDelivery& delivery) const {
  return !context_.options.use_batching ||
         (face_.get_monitor().get_busy_ratio() < kCutThroughBusyRatio &&
          !has_long_base_burst(*delivery.get_entry().state.stream, face_));
}

std::optional<UnicastSender::Batch> UnicastSender::plan_batch(UnicastDelivery& delivery,
                                                              unsigned layer) {
  const TimePoint now = context_.now();
  if (layer > 0 && admission_.are_enhancements_paused()) {
    delivery.not_before = now;
    return std::nullopt;
  }
  const DemandTerms& terms = delivery.terms;
  const bool is_playback =
      terms.transfer_layer_count == 0 ||
      layer < std::min<unsigned>(terms.playback_layer_count, delivery.get_ceiling());
  const TimePoint start =
      std::max({delivery.not_before, next_sharing_at_,
                face_.get_window().get_next_probe_time(delivery.receiver),
                is_playback || layer == 0 ? TimePoint{} : get_next_transfer_time()});
  if (start > now) {
    face_.schedule_poll(start);
    return std::nullopt;
  }
  if (!context_.options.use_priorities)
    return Batch{Priority::base_layer, {0, delivery.not_before}, &delivery, layer};
  if (layer == 0 && is_over_quota(delivery))
    return Batch{Priority::layer_3, {1, terms.expiry}, &delivery, layer};
  if (!is_playback && face_.get_lossy_outbox().is_lossy(delivery.receiver))
    return Batch{Priority::layer_3, {1, terms.expiry}, &delivery, layer};
  if (!is_playback) {
    return Batch{layer == 0 ? Priority::base_transfer : Priority::paced_transfer,
                 {0, terms.expiry},
                 &delivery,
                 layer};
  }

  if (is_delay_critical(delivery, layer))
    admission_.record_queue_delay(layer, now - delivery.not_before);
  if (layer == 0)
    return Batch{Priority::base_layer, rank_base_layer(delivery, face_), &delivery, layer};
  // Part of a layer is worthless, so one that cannot finish in time is not sent at all.
  if (now + from_seconds(delivery.get_sendable_count(layer) * face_.get_frame_seconds(false)) >
      terms.expiry)
    return std::nullopt;
  return Batch{get_playback_priority(layer), {-delivery.bid, terms.expiry}, &delivery, layer};
}

bool UnicastSender::is_delay_critical(const UnicastDelivery& delivery, unsigned layer) const {
  if (layer > 0) return !delivery.is_catch_up;
  return (delivery.is_for_phone && !delivery.is_catch_up) || delivery.terms.is_urgent ||
         delivery.terms.expiry - context_.now() <= kMinBaseSlack;
}

bool UnicastSender::is_over_quota(const UnicastDelivery& delivery) {
  return delivery.is_for_phone &&
         get_base_quota(delivery.receiver).get_token_count(context_.now()) < 0;
}

void UnicastSender::send_batch(std::size_t max_frame_count) {
  const TimePoint now = context_.now();
  UnicastDelivery& delivery = *selected_->delivery;
  const std::size_t burst_size = delivery.get_sendable_count(selected_->layer);
  if (context_.options.use_probing && !face_.try_start_burst(delivery.receiver, burst_size)) return;
  const unsigned frame_count = delivery.send_frames(face_, selected_->layer, max_frame_count, now);
  const double frame_seconds = admission_.get_unicast_frame_seconds();
  if (selected_->layer == 0 && !delivery.is_for_phone)
    admission_.record_base_airtime(frame_count * frame_seconds);
  if (std::exchange(delivery.is_uncounted, false)) {
    admission_.record_copy(
        delivery.get_flow_key(), frame_seconds,
        std::min<unsigned>(delivery.requested_layer_count, delivery.get_entry().get_ceiling()));
  }
  if (delivery.is_for_phone) {
    context_.requested_bytes += frame_count * kDefaultPacketSize;
    if (selected_->layer < delivery.hit_layer_count)
      context_.hit_bytes += frame_count * kDefaultPacketSize;
  }
  if (delivery.is_for_phone && selected_->priority <= Priority::base_transfer) {
    const Manifest& manifest = *delivery.get_entry().segment->get_manifest();
    get_base_quota(delivery.receiver)
        .consume_tokens(frame_count / static_cast<double>(manifest.get_packet_count(0)), now);
  }
  if (!context_.options.use_priorities) delivery.not_before = now;
  if (selected_->priority == Priority::paced_transfer && admission_.get_transfer_share() < 1) {
    last_transfer_at_ = std::max(get_next_transfer_time(), now - kPacingBurst);
    last_transfer_seconds_ = frame_count * frame_seconds;
  }
  if (context_.is_phone()) {
    const double kilobits = static_cast<double>(frame_count * face_.get_properties().mtu) * 8e-3;
    next_sharing_at_ = std::max(next_sharing_at_, now - kPacingBurst) +
                       from_seconds(kilobits / context_.config.sharing_kbps);
  }
}

void UnicastSender::on_delivery_updated(UnicastDelivery& delivery) {
  if (delivery.requested_layer_count > 0 && delivery.get_ceiling() != delivery.reported_ceiling)
    send_status(delivery);
  if (delivery.get_entry().segment == nullptr) return;
  face_.schedule_poll();
  if (std::exchange(delivery.is_active, true)) return;
  delivery.not_before = std::max(delivery.not_before, context_.now());
  active_deliveries_.push_back(&delivery);
}

void UnicastSender::on_delivery_failed(UnicastDelivery& delivery, ErrorCode reason) {
  const SegmentKey key = delivery.get_entry().get_key();
  if (reason != ErrorCode::timeout) {
    face_.send_message(delivery.receiver, MessageType::block_status,
                       encode_block_status({key, delivery.sequence, reason}));
  } else if (delivery.is_active) {
    const bool is_base_unsent =
        delivery.terms.playback_layer_count > 0 && delivery.find_unsent_layer() == 0U;
    context_.environment.counters.increment("drop.deadline_passed");
    if (is_base_unsent && !delivery.has_expired_in_suspension(context_.now()) &&
        context_.now() - delivery.not_before > kMinCapacityWait) {
      context_.environment.observer.on_base_layer_dropped(
          {key, face_.get_id(), face_.get_link_address(delivery.receiver),
           context_.now() - delivery.not_before});
    }
    // The frozen player would only request it again.
    if (is_base_unsent && context_.options.use_priorities &&
        delivery.try_extend_for_base(context_.now()))
      return;
  }
  erase_delivery(delivery);
}

}  // namespace ridgecast
