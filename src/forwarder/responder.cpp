#include "forwarder/responder.hpp"

#include "forwarder/broadcast_listener.hpp"

namespace ridgecast {
namespace {

/// A neighbour may hold this fraction of the free pending entries, so quotas shrink as the table
/// fills and some room always remains for a newcomer.
constexpr std::size_t kPhoneQuotaDivisor = 16;
constexpr std::size_t kPoleQuotaDivisor = 2;
constexpr std::size_t kMaxPhoneQuota = 24;
/// A phone's requests for its peers count against its own quota, of which it must keep a part.
constexpr std::size_t kMaxSharedEntryCount = 16;
/// The last part of the pending table is reserved for playback.
constexpr std::size_t kPlaybackReserveDivisor = 8;
constexpr std::size_t kDistressFreeDivisor = 2;
constexpr std::uint16_t kMaxPhoneViewerCount = 16;
/// An honest phone averages one viewer in each segment duration, and claims 16 in a census.
constexpr Duration kViewerTokenInterval = kSegmentDuration / 3;
/// Copies of segments count as load, so a flood of requests would price out the whole cell's
/// enhancement layers. The limit applies once there are more viewers than one phone can claim.
constexpr Duration kCopyTokenInterval = kSegmentDuration / 12;
constexpr unsigned kCopyBurstCount = 48;
constexpr double kMinSharedCellViewerCount = 4;
constexpr std::size_t kQuotaBucketCount = 4093;
/// How long a request for a popular stream waits for others to share a broadcast with.
constexpr Duration kGatherTime = 500ms;
constexpr Duration kLateBaseLifetime = 1600ms;
constexpr std::size_t kMaxJoinBacklog = 6;
constexpr double kMaxLatecomerCount = 3;
constexpr unsigned kMaxRepairBacklog = 48;
constexpr Duration kRepairGatherTime = 30ms;

bool is_base_nearly_due(const BlockRequest& request) {
  if (request.lifetime >= kLateBaseLifetime || request.playback_layer_count == 0 ||
      request.sequence == 1)
    return false;
  return !request.has_manifest || (!request.missing.empty() && request.missing.front().block == 0);
}

/// Returns true if the data can go out at once and a status would tell the phone nothing new. Each
/// small unicast costs a pole about a millisecond, because one in a fade holds up the queue.
bool is_answered_by_data(const UnicastDelivery& delivery, const BlockRequest& request) {
  return delivery.is_for_phone && !delivery.is_active && request.transfer_layer_count == 0 &&
         !request.is_initial() && !request.missing.empty() &&
         delivery.get_ceiling() >= request.playback_layer_count &&
         delivery.get_entry().is_satisfied(delivery.terms);
}

}  // namespace

Responder::Responder(ForwarderContext& context, PendingTable& table, Face& face,
                     BaseDistress& distress)
    : context_(context),
      table_(table),
      face_(face),
      admission_(context, face, distress),
      broadcast_sender_(context, table, face, admission_),
      unicast_sender_(context, table, face, admission_),
      merger_(context, face, unicast_sender_, broadcast_sender_),
      viewer_quotas_(kQuotaBucketCount, {kViewerTokenInterval, 2 * kMaxPhoneViewerCount}),
      copy_quotas_(kQuotaBucketCount, {kCopyTokenInterval, kCopyBurstCount}) {}

void Responder::on_request(LinkAddress sender, BlockRequest request) {
  // Otherwise a request sent by broadcast would draw a reply from every phone in range.
  if (context_.is_phone() && request.target != to_peer_target(face_.get_properties().local_address))
    return context_.environment.counters.increment("drop.unsolicited_request");
  if (request.lifetime == 0s) {
    if (UnicastDelivery* delivery = unicast_sender_.find_delivery(sender, request.key))
      unicast_sender_.erase_delivery(*delivery);
    return;
  }
  const bool is_phone = !context_.router.get_neighbor_role({face_.get_id(), sender});
  if (is_phone) {
    request.target = {};
    limit_viewer_count(sender, request);
    if (is_base_nearly_due(request)) on_late_request(sender, request);
    if (merger_.absorb_phone_request(sender, request)) return;
  } else {
    merger_.trim_pole_request(request);
  }

  const auto delivery = accept_request(sender, is_phone, request);
  if (!delivery) {
    // A pole needs every refusal to fail over, unless it asks for streams that do not exist.
    const bool is_unknown =
        delivery.error() == ErrorCode::not_ready && context_.directory.is_ready();
    if ((face_.get_properties().is_access || is_unknown) &&
        !context_.link.try_admit_refusal({face_.get_id(), sender}))
      return;
    face_.send_message(sender, MessageType::block_status,
                       encode_block_status({request.key, request.sequence, delivery.error()}));
    return;
  }
  admit_layers(**delivery, request);
  (*delivery)->apply_request(request, context_.now());
  PendingEntry& entry = (*delivery)->get_entry();
  // The route has reversed, so the two nodes would otherwise wait for each other.
  if (entry.upstream.neighbor == Neighbor{face_.get_id(), sender})
    entry.upstream.next_poll_at = std::min(entry.upstream.next_poll_at, context_.now() + 50ms);
  table_.schedule_service(entry);
  if (merger_.merge_delivery(**delivery)) return;
  if (is_answered_by_data(**delivery, request)) {
    (*delivery)->reported_ceiling = (*delivery)->get_ceiling();
  } else {
    unicast_sender_.send_status(**delivery);
  }
  unicast_sender_.on_delivery_updated(**delivery);
}

void Responder::limit_viewer_count(LinkAddress phone, BlockRequest& request) {
  request.viewer_count = std::min(request.viewer_count, kMaxPhoneViewerCount);
  if (!request.is_initial() || request.is_urgent) return;
  TokenBucket& quota = viewer_quotas_.get_bucket(static_cast<std::size_t>(phone));
  request.viewer_count = std::min(
      request.viewer_count, static_cast<std::uint16_t>(quota.get_token_count(context_.now())));
  quota.consume_tokens(request.viewer_count, context_.now());
}

bool Responder::try_admit_copy(LinkAddress phone, const BlockRequest& request) {
  return request.playback_layer_count == 0 || !request.is_initial() ||
         copy_quotas_.get_bucket(static_cast<std::size_t>(phone)).try_consume(context_.now()) ||
         get_viewer_count() < kMinSharedCellViewerCount;
}

void Responder::on_late_request(LinkAddress phone, BlockRequest& request) {
  // This channel is not to blame for a base layer that has not reached the node.
  const CachedSegment* segment = context_.store.find_segment(request.key);
  if (segment == nullptr) return;
  if (segment->get_complete_layer_count() > 0) admission_.record_late_receiver(phone);
  // No time remains for a held broadcast to fail again.
  if (!face_.are_broadcasts_held() || !request.is_after_broadcast ||
      unicast_sender_.get_active_count() >= kMaxRepairBacklog)
    return;
  request.is_unicast_only = true;
  request.playback_layer_count = 1;
}

AirtimeReport Responder::update_admission() {
  const AirtimeReport report = admission_.update_ceilings(unicast_sender_.has_transfer_backlog());
  if (admission_.is_overloaded()) unicast_sender_.trim_deliveries();
  return report;
}

tl::expected<UnicastDelivery*, ErrorCode> Responder::accept_request(LinkAddress sender,
                                                                    bool is_phone,
                                                                    const BlockRequest& request) {
  Environment& environment = context_.environment;
  UnicastDelivery* delivery = unicast_sender_.find_delivery(sender, request.key);
  if (delivery != nullptr) {
    if (table_.resize_demand(*delivery, UnicastDelivery::get_byte_count(request))) return delivery;
    unicast_sender_.erase_delivery(*delivery);
  }
  const auto stream = find_requested_stream(request.key);
  if (!stream) {
    environment.counters.increment("drop.unknown_segment");
    return tl::unexpected(stream.error());
  }

  const std::size_t free_count = table_.get_free_count();
  if (!is_within_quota(sender, is_phone, request.key) ||
      (is_phone && !try_admit_copy(sender, request))) {
    environment.counters.increment("drop.neighbor_quota");
    return tl::unexpected(ErrorCode::quota_exceeded);
  }
  const bool is_playback = request.transfer_layer_count == 0 || request.playback_layer_count > 0;
  // Enhancement layers pause before a base layer has to be refused.
  if (is_playback && free_count < context_.config.pending_limit / kDistressFreeDivisor)
    admission_.record_base_distress();
  const bool has_room =
      is_playback || free_count > context_.config.pending_limit / kPlaybackReserveDivisor;
  delivery = has_room ? unicast_sender_.create_delivery(sender, *stream, request) : nullptr;
  // Shedding frees bytes at once, but no entry.
  const bool can_shed = is_playback && context_.options.use_priorities &&
                        table_.get_entry_count() < context_.config.pending_limit;
  while (delivery == nullptr && can_shed && unicast_sender_.try_shed_enhancement())
    delivery = unicast_sender_.create_delivery(sender, *stream, request);
  if (delivery == nullptr) {
    environment.counters.increment("drop.pending_table_full");
    if (is_playback) environment.observer.on_base_layer_dropped({request.key, face_.get_id()});
    return tl::unexpected(ErrorCode::congestion);
  }
  delivery->is_for_phone = is_phone;
  delivery->is_on_access_face = is_phone || face_.get_properties().is_access;
  delivery->hit_layer_count = delivery->get_entry().get_complete_layer_count();
  return delivery;
}

bool Responder::is_within_quota(LinkAddress sender, bool is_phone, SegmentKey key) const {
  const bool is_sharing_full =
      table_.find_entry(key) == nullptr && table_.get_entry_count() >= kMaxSharedEntryCount;
  if (context_.is_phone() && (is_sharing_full || context_.config.sharing_kbps == 0)) return false;
  const std::size_t free_count = table_.get_free_count();
  const std::size_t used_count = unicast_sender_.get_delivery_count(sender);
  if (is_phone) return used_count <= std::min(free_count / kPhoneQuotaDivisor, kMaxPhoneQuota);
  // Phones can use up their pole's quota, so a feed whose segments are arriving has a larger one.
  const StreamState* state = context_.streams.find_state(key.stream);
  const bool is_arriving = state != nullptr && state->edge &&
                           context_.now() - state->edge->published_at < kMaxRequestLifetime;
  return used_count <= free_count / (is_arriving ? 1 : kPoleQuotaDivisor);
}

tl::expected<StreamPtr, ErrorCode> Responder::find_requested_stream(SegmentKey key) {
  const Result<StreamPtr> stream = context_.directory.find_stream(key.stream);
  if (!stream) {
    if (stream.error().code == ErrorCode::withdrawn) return tl::unexpected(ErrorCode::withdrawn);
    if (!stream_lookup_) {
      stream_lookup_ = context_.directory.resolve_stream(
          key.stream, 300ms, [this](const auto&) { stream_lookup_.reset(); });
    }
    return tl::unexpected(ErrorCode::not_ready);
  }
  if (key.segment == kAnySegment) return *stream;
  if (context_.directory.is_segment_expired(key)) return tl::unexpected(ErrorCode::withdrawn);
  const StreamState* state = context_.streams.find_state(key.stream);
  const bool is_far_ahead = state != nullptr && state->estimate_publication_time(key.segment) >
                                                    context_.now() + 6 * kMaxRequestLifetime;
  if (is_far_ahead || !(*stream)->can_have_segment(key.segment))
    return tl::unexpected(ErrorCode::not_found);
  return *stream;
}

void Responder::admit_layers(UnicastDelivery& delivery, const BlockRequest& request) {
  if (request.playback_layer_count == 0 || delivery.admitted_layer_count > 0) return;
  const PendingEntry& entry = delivery.get_entry();
  const BroadcastDelivery* broadcast = broadcast_sender_.find_delivery(request.key);
  if (request.is_after_broadcast && !request.is_unicast_only && broadcast != nullptr) {
    delivery.admitted_layer_count = std::min<unsigned>(
        broadcast->admitted_layer_count, count_repairable_layers(entry, request.missing));
    delivery.not_before = context_.now() + kRepairGatherTime;
    return;
  }

  const bool is_popular = delivery.is_for_phone && context_.options.use_broadcast &&
                          admission_.get_viewer_count(delivery.get_flow_key()) >
                              broadcast_sender_.get_break_even_count();

  delivery.is_catch_up = is_popular && entry.segment != nullptr && entry.segment->is_live() &&
                         request.established_layer_count == 0;
  delivery.is_uncounted = request.is_initial() && (is_popular || !request.is_urgent);
  delivery.admitted_layer_count = admission_.admit_request(
      delivery.get_flow_key(), delivery.is_for_phone ? kBroadcastAddress : delivery.receiver,
      entry.state.stream, request);
  if (delivery.is_for_phone && is_in_join_burst(entry, request)) delivery.admitted_layer_count = 1;
  if (is_popular && !request.is_urgent && !delivery.is_catch_up)
    delivery.not_before = context_.now() + std::min(kGatherTime, request.lifetime / 6);
}

bool Responder::is_in_join_burst(const PendingEntry& entry, const BlockRequest& request) const {
  if (entry.segment == nullptr || !context_.options.use_admission) return false;
  // Each latecomer to a live segment would restart its broadcast.
  if (entry.segment->is_live() && entry.segment->recent_request_count > kMaxLatecomerCount)
    return true;
  return request.is_initial() && request.established_layer_count == 0 &&
         unicast_sender_.get_active_count() >= kMaxJoinBacklog;
}

}  // namespace ridgecast
