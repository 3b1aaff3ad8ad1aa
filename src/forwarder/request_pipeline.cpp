#include "base/knob.hpp"
#include "forwarder/request_pipeline.hpp"

#include "forwarder/symbol_capture.hpp"
#include "forwarder/transport_tuning.hpp"
#include "link/site_limits.hpp"

namespace ridgecast {
namespace {

/// Returns true if the data can go out at once and a status would tell the phone nothing new. Each
/// small unicast costs a pole about a millisecond, because one in a fade holds up the queue.
bool is_answered_by_data(const UnicastDelivery& delivery, const BlockRequest& request) {
  return delivery.is_for_phone && !delivery.is_active && request.transfer_layer_count == 0 &&
         !request.is_initial() && !request.missing.empty() &&
         delivery.get_ceiling() >= request.playback_layer_count &&
         delivery.get_entry().is_satisfied(delivery.terms);
}

/// Returns true if a listener asks for what it has failed to capture of a layer that can go out at
/// once. A status would take as much airtime as those few symbols.
bool is_prompt_repair(const UnicastDelivery& delivery, const BlockRequest& request,
                      bool is_paused) {
  if (!delivery.is_listener || !request.is_after_broadcast || delivery.is_active ||
      delivery.get_entry().segment == nullptr ||
      delivery.get_ceiling() < request.playback_layer_count)
    return false;
  const std::optional<unsigned> layer = delivery.find_unsent_layer();
  return layer && *layer < delivery.get_entry().get_complete_layer_count() &&
         (*layer == 0 || !is_paused) && *layer < request.playback_layer_count;
}

/// A request for the manifest of a given segment alone is a transfer too.
bool is_transfer_request(const BlockRequest& request) {
  return request.playback_layer_count == 0 && request.key.segment != kAnySegment;
}

}  // namespace

RequestPipeline::RequestPipeline(Environment& environment, const TransportConfig& config,
                                 PendingTable& table, const StreamTable& streams,
                                 FaceScheduler& scheduler, StreamLookup find_stream)
    : environment_(environment),
      config_(config),
      table_(table),
      streams_(streams),
      scheduler_(scheduler),
      find_stream_(std::move(find_stream)),
      viewer_quotas_(kMaxPhoneCount,
                     {kTransportTuning.viewer_token_interval, kMaxPhoneViewerCount + 4}),
      repeat_timer_(environment.scheduler, [this] { repeat_standing_requests(); }) {}

std::optional<ErrorCode> RequestPipeline::on_request(LinkAddress sender, bool is_phone,
                                                     BlockRequest request) {
  if (request.lifetime == 0s) {
    cancel_requests(sender, request);
    return std::nullopt;
  }
  request.is_listener &= !is_phone && can_share_unicasts(scheduler_.get_face().get_properties());
  if (is_phone) {
    request.target = {};
    limit_viewer_count(sender, request);
  }
  if (scheduler_.get_group_queue().absorb_request(sender, is_phone, request)) return std::nullopt;
  const auto accepted = accept_request(sender, is_phone, request);
  if (!accepted) return accepted.error();

  UnicastDelivery& delivery = **accepted;
  admit_layers(delivery, request);
  // The layers that a repair leaves out were not granted, perhaps to a delivery that has ended.
  if (request.is_listener && request.is_after_broadcast)
    delivery.admitted_layer_count =
        std::min(delivery.admitted_layer_count, request.playback_layer_count);
  delivery.apply_request(request, environment_.now());
  table_.schedule_service(delivery.get_entry());
  if (request.repeat_delay && request.playback_layer_count > 0 && !is_phone &&
      !delivery.get_entry().is_part() &&
      can_share_unicasts(scheduler_.get_face().get_properties())) {
    standing_requests_.add_request(sender, request, environment_.now());
    repeat_timer_.start_no_later_than(environment_.now());
  }
  if (scheduler_.try_broadcast(delivery)) return std::nullopt;
  const bool is_paused = environment_.now() < scheduler_.get_face().get_pause().get_end();
  if (is_answered_by_data(delivery, request) || is_prompt_repair(delivery, request, is_paused)) {
    delivery.reported_ceiling = delivery.get_ceiling();
  } else if (request.needs_no_status && !is_phone) {
    if (delivery.get_entry().segment == nullptr && !KNOB(QCEIL, 0)) delivery.reported_ceiling = delivery.get_ceiling();
  } else {
    unicasts_.send_status(delivery);
  }
  unicasts_.on_delivery_updated(delivery);
  return std::nullopt;
}

void RequestPipeline::cancel_requests(LinkAddress sender, const BlockRequest& request) {
  const auto [stream, segment] = request.key;
  if (request.repeat_delay) standing_requests_.erase_request(sender, stream);
  const SegmentNumber later_count = request.repeat_delay ? kStandingSegmentCount : 0;
  for (SegmentNumber distance = 0; distance <= later_count; ++distance) {
    if (UnicastDelivery* delivery = unicasts_.find_delivery(sender, {stream, segment + distance}))
      unicasts_.erase_delivery(*delivery);
  }
}

void RequestPipeline::repeat_standing_requests() {
  const TimePoint now = environment_.now();
  Face& face = scheduler_.get_face();
  for (const auto& [receiver, request, ceiling] : standing_requests_.take_due_repetitions(now)) {
    if (unicasts_.find_delivery(receiver, request.key) != nullptr) continue;
    const auto accepted = accept_request(receiver, /*is_phone=*/false, request);
    if (!accepted) {
      standing_requests_.erase_request(receiver, request.key.stream);
      face.send_message(receiver, MessageType::block_status,
                        encode_block_status({request.key, request.sequence, accepted.error()}));
      continue;
    }
    UnicastDelivery& delivery = **accepted;
    admit_layers(delivery, request);
    delivery.apply_request(request, now);
    delivery.reported_ceiling = ceiling;
    table_.schedule_service(delivery.get_entry());
  }
  if (const TimePoint time = standing_requests_.find_next_repeat_time(); time != TimePoint::max())
    repeat_timer_.start_at(time);
}

void RequestPipeline::limit_viewer_count(LinkAddress phone, BlockRequest& request) {
  TokenBucket& quota = viewer_quotas_.get_bucket(static_cast<std::size_t>(phone));
  const bool is_counted = request.is_initial() && !request.is_urgent && !request.is_after_broadcast;
  // Only a sample of a broadcast's audience stands for more than the first segments of a session.
  const bool is_sample = scheduler_.get_group_queue().find_delivery(request.key) != nullptr;
  const double token_count =
      quota.get_token_count(environment_.now()) - (is_sample ? 0 : kMaxPhoneViewerCount);
  request.viewer_count = std::clamp<double>(is_counted ? token_count : 0, 0, request.viewer_count);
  quota.consume_tokens(request.viewer_count, environment_.now());
}

tl::expected<UnicastDelivery*, ErrorCode> RequestPipeline::accept_request(
    LinkAddress sender, bool is_phone, const BlockRequest& request) {
  UnicastDelivery* delivery = unicasts_.find_delivery(sender, request.key);
  if (delivery != nullptr) {
    if (table_.resize_waiter(*delivery, UnicastDelivery::get_byte_count(request))) return delivery;
    unicasts_.erase_delivery(*delivery);
  }
  const auto stream = find_stream_(request);
  if (!stream) {
    environment_.counters.increment("drop.unknown_segment");
    return tl::unexpected(stream.error());
  }
  if (!is_within_quota(sender, is_phone, request.key)) {
    environment_.counters.increment("drop.neighbor_quota");
    return tl::unexpected(ErrorCode::quota_exceeded);
  }
  // A phone whose first segment is refused asks for the next ones too, with no urgency.
  const bool is_new_viewer = request.playback_layer_count > 0 && (request.is_urgent || is_phone) &&
                             request.established_layer_count == 0;
  const bool is_refused =
      (request.playback_layer_count > 0 && !is_phone && !scheduler_.has_room_for_stream(**stream) &&
       !scheduler_.get_flows().can_replace_flow(**stream)) ||
      (is_new_viewer && !scheduler_.has_room_for_viewer(**stream));
  delivery = is_refused ? nullptr : create_delivery(sender, *stream, request);
  if (delivery == nullptr) {
    environment_.counters.increment(is_refused ? "drop.over_capacity" : "drop.pending_table_full");
    if (!is_transfer_request(request)) {
      environment_.observer.on_base_layer_dropped({request.key, scheduler_.get_face().get_id()});
      scheduler_.on_base_layer_refused();
    }
    return tl::unexpected(ErrorCode::congestion);
  }
  delivery->is_for_phone = is_phone;
  if (is_phone || scheduler_.get_face().get_properties().is_access)
    delivery->flow_kind = FlowKind::audience;
  delivery->hit_layer_count = delivery->get_entry().get_complete_layer_count();
  return delivery;
}

bool RequestPipeline::is_within_quota(LinkAddress sender, bool is_phone, SegmentKey key) const {
  const bool is_sharing_full =
      table_.find_entry(key) == nullptr &&
      table_.get_entries().size() >= kTransportTuning.max_shared_entry_count;
  if (config_.is_phone() && (is_sharing_full || config_.sharing_kbps == 0)) return false;
  const std::size_t free_count = table_.get_free_count();
  const std::size_t used_count = unicasts_.get_delivery_count(sender);
  if (is_phone)
    return used_count <= std::min(free_count / kTransportTuning.phone_quota_divisor,
                                  kTransportTuning.max_phone_quota);
  // Phones can use up their pole's quota, so a feed whose segments are arriving has a larger one.
  const StreamState* state = streams_.find_state(key.stream);
  const bool is_arriving = state != nullptr && state->edge &&
                           environment_.now() - state->edge->published_at < kMaxRequestLifetime;
  return used_count <= free_count / (is_arriving ? 1 : kTransportTuning.pole_quota_divisor);
}

UnicastDelivery* RequestPipeline::create_delivery(LinkAddress sender, const StreamPtr& stream,
                                                  const BlockRequest& request) {
  if (is_transfer_request(request)) {
    if (!table_.has_room_for_transfer()) return nullptr;
    if (!request.is_handover) {
      const TimePoint now = environment_.now();
      if (now < transfer_started_at_ + environment_.cpu_limits.transfer_interval) return nullptr;
      transfer_started_at_ = now;
    }
    return unicasts_.create_delivery(sender, stream, request);
  }
  UnicastDelivery* delivery = unicasts_.create_delivery(sender, stream, request);
  // Shedding frees bytes at once, but no entry.
  while (delivery == nullptr && table_.get_entries().size() < config_.pending_limit &&
         unicasts_.try_shed_enhancement())
    delivery = unicasts_.create_delivery(sender, stream, request);
  return delivery;
}

void RequestPipeline::admit_layers(UnicastDelivery& delivery, const BlockRequest& request) {
  if (request.playback_layer_count == 0 || delivery.admitted_layer_count > 0) return;
  const PendingEntry& entry = delivery.get_entry();
  FlowRequest flow_request{.established_layer_count = std::min(request.established_layer_count,
                                                               request.playback_layer_count),
                           .cached_layer_count = entry.get_complete_layer_count()};
  if (delivery.is_for_phone) {
    flow_request.copy_count = request.viewer_count;
    flow_request.bids.fill(1);
  } else {
    flow_request.copy_count = request.is_initial() && !request.is_urgent ? 1 : 0;
    std::ranges::copy(request.bids, flow_request.bids.begin());
    flow_request.is_listener = request.is_listener;
    flow_request.is_relay = request.is_relay;
  }
  FlowTable& flows = scheduler_.get_flows();
  const Grant grant =
      flows.admit_request(delivery.get_flow_key(), entry.state.stream, flow_request);
  delivery.admitted_layer_count = grant.ceiling;
  delivery.is_allocated = delivery.is_for_phone ? flow_request.copy_count > 0 : !request.is_urgent;
  if (!delivery.is_for_phone || !grant.is_broadcast || !scheduler_.has_broadcast_begun(entry))
    return;

  // The flow pays for one broadcast and its repair. A phone that missed it, or has just roamed
  // here, needs a copy of its own.
  const unsigned shared_count = scheduler_.count_shared_layers(entry, request);
  if (shared_count >= grant.ceiling || request.is_unicast_only) return;
  delivery.admitted_layer_count = shared_count;
  if (!delivery.is_allocated && request.established_layer_count <= shared_count) return;
  delivery.is_allocated = true;
  delivery.flow_kind = FlowKind::latecomers;
  flow_request.copy_count = 1;
  delivery.admitted_layer_count = std::clamp(
      flows.admit_request(delivery.get_flow_key(), entry.state.stream, flow_request).ceiling,
      shared_count, grant.ceiling);
}

}  // namespace ridgecast
