#include "forwarder/upstream_requester.hpp"

#include "forwarder/backbone_recovery.hpp"
#include "forwarder/phone_recovery.hpp"
#include "forwarder/transport_tuning.hpp"
#include "link/link_layer.hpp"

namespace ridgecast {
namespace {

bool exceeds_request(const RequestTerms& terms, const UpstreamRequest& upstream) {
  const unsigned certain_layer_count =
      std::max<unsigned>(upstream.transfer_layer_count, upstream.playback_layer_count > 0 ? 1 : 0);
  return terms.playback_layer_count > upstream.playback_layer_count ||
         terms.transfer_layer_count > certain_layer_count ||
         (terms.is_urgent && !upstream.is_urgent) || (terms.needs_parts && !upstream.needs_parts);
}

template <typename Policy>
auto create_recovery_policies(Environment& environment, LinkLayer& link,
                              const BlockAssembler& assembler, NeighborFeedback& feedback) {
  std::vector<std::unique_ptr<RecoveryPolicy>> policies(link.get_face_count());
  for (std::size_t face = 0; face < policies.size(); ++face)
    policies[face] =
        std::make_unique<Policy>(environment, link.get_face(face), assembler, feedback);
  return policies;
}

}  // namespace

void UpstreamRequester::update_request(PendingEntry& entry, const RequestTerms& terms) {
  UpstreamRequest& upstream = entry.upstream;
  if (upstream.neighbor) get_recovery_policy(entry).schedule_renewal(entry, terms.expiry);
  // On a congested channel, more layers or urgency are worth no request until the base layer is
  // here.
  const bool can_wait = upstream.neighbor && upstream.playback_layer_count > 0 &&
                        terms.transfer_layer_count == 0 && entry.get_complete_layer_count() == 0 &&
                        get_recovery_policy(entry).is_congested();
  if (scheduler_.now() >= upstream.retry_at || (!can_wait && exceeds_request(terms, upstream)))
    advance_request(entry, terms);
  entry.table.schedule_service(entry, upstream.retry_at);
}

void UpstreamRequester::expire_waiters(PendingEntry& entry) {
  for (Waiter& waiter : entry.waiters) {
    if (waiter.terms.expiry > scheduler_.now()) continue;
    waiter.failure = ErrorCode::timeout;
    if (entry.upstream.neighbor) get_recovery_policy(entry).on_waiter_expired(entry);
  }
}

void UpstreamRequester::advance_request(PendingEntry& entry, const RequestTerms& terms) {
  UpstreamRequest& upstream = entry.upstream;
  upstream.playback_layer_count = terms.playback_layer_count;
  upstream.transfer_layer_count = terms.transfer_layer_count;
  upstream.is_urgent = terms.is_urgent;
  upstream.needs_parts = terms.needs_parts;
  upstream.retry_at = scheduler_.now() + kTransportTuning.selection_interval;
  if (refusal_policy_->should_defer_request(entry)) return;
  if (upstream.neighbor) check_neighbor(entry);

  const UpstreamSelector::Choice choice = selector_.select_upstream(entry, terms);
  if (!choice) {
    // A waiter with another target, or none, gets its turn at the next selection.
    for (Waiter& waiter : entry.waiters) {
      if (waiter.terms.target == terms.target && !entry.is_satisfied(waiter.terms))
        waiter.failure = choice.error();
    }
    return;
  }
  const bool is_new_neighbor = *choice != upstream.neighbor;
  if (is_new_neighbor) {
    cancel_request(entry);
    change_neighbor(entry, *choice);
  }
  RequestTerms sent_terms = terms;
  if (upstream.neighbor &&
      !get_recovery_policy(entry).try_omit_request(entry, sent_terms, is_new_neighbor))
    send_request(entry, sent_terms);
}

void UpstreamRequester::check_neighbor(PendingEntry& entry) {
  using enum RecoveryPolicy::NeighborStatus;
  const RecoveryPolicy::NeighborStatus status = get_recovery_policy(entry).check_neighbor(entry);
  if (status == silent) entry.state.holder_expiry = {};
  // The selector leaves a next hop that does not deliver only if it has another.
  if (status == silent || (status == not_delivering && entry.selection.copy.is_in_use()))
    abandon_neighbor(entry);
}

void UpstreamRequester::send_request(PendingEntry& entry, const RequestTerms& terms) {
  BlockRequest request{
      .key = entry.get_key(),
      .playback_layer_count = entry.recovery.is_group_member() || entry.is_repairing_capture()
                                  ? std::min(terms.playback_layer_count, entry.upstream.ceiling)
                                  : terms.playback_layer_count,
      .transfer_layer_count = terms.transfer_layer_count,
      .established_layer_count =
          std::max(terms.established_layer_count, refusal_policy_->count_established_layers(entry)),
      .is_urgent = terms.is_urgent,
      .lifetime = terms.expiry - scheduler_.now(),
      .viewer_count = terms.viewer_count,
      .bids = entry.state.bids,
      .is_repair = terms.is_repair,
      .is_handover = terms.is_handover,
      .needs_parts = terms.needs_parts};
  std::uint8_t layer_count = std::max(request.playback_layer_count, request.transfer_layer_count);
  if (entry.selection.copy.is_in_use())
    layer_count = std::min(layer_count, entry.selection.copy.layer_count);
  entry.selection.limit_request(request);
  entry.upstream.expiry = terms.expiry;
  const std::optional<std::uint8_t> ceiling =
      standing_requester_ != nullptr ? standing_requester_->cover_request(entry, request)
                                     : std::nullopt;
  if (!ceiling)
    return get_recovery_policy(entry).send_request(entry, std::move(request), layer_count);
  record_implied_request(entry);
  apply_ceiling(entry, *ceiling);
}

void UpstreamRequester::abandon_neighbor(PendingEntry& entry) {
  const Neighbor neighbor = *entry.upstream.neighbor;
  change_neighbor(entry, std::nullopt);
  if (standing_requester_ != nullptr)
    standing_requester_->record_failure(neighbor, entry.get_key().stream);
}

void UpstreamRequester::change_neighbor(PendingEntry& entry, std::optional<Neighbor> neighbor) {
  entry.upstream.neighbor = neighbor;
  entry.upstream.is_target_stalled = false;
  entry.recovery.restart(scheduler_.now());
}

void UpstreamRequester::cancel_request(const PendingEntry& entry) {
  if (entry.upstream.neighbor && !entry.is_request_satisfied())
    get_recovery_policy(entry).send_cancellation(entry);
}

void UpstreamRequester::suspend_request(PendingEntry& entry) {
  cancel_request(entry);
  change_neighbor(entry, std::nullopt);
  entry.selection.search.operation.reset();
}

void UpstreamRequester::record_implied_request(PendingEntry& entry) {
  RecoveryState& recovery = entry.recovery;
  if (recovery.get_sequence() == 0) recovery.record_request(scheduler_.now());
  recovery.record_reply();
  recovery.record_status({.sequence = recovery.get_sequence()}, false, scheduler_.now());
  entry.upstream.retry_at = get_recovery_policy(entry).compute_repair_time(entry);
}

void UpstreamRequester::on_status(PendingEntry& entry, Neighbor sender, const BlockStatus& status) {
  UpstreamRequest& upstream = entry.upstream;
  const bool is_for_others = status.is_repeat && entry.recovery.is_group_member();
  if (upstream.neighbor != sender || !get_recovery_policy(entry).on_status(entry, status)) return;
  entry.table.schedule_service(entry);
  if (status.refusal) return on_refusal(entry, *status.refusal);
  if (status.is_target_stalled && entry.selection.copy.is_in_use()) {
    get_recovery_policy(entry).send_cancellation(entry);
    return on_refusal(entry, ErrorCode::no_route);
  }
  if (!std::exchange(upstream.is_target_stalled, status.is_target_stalled) &&
      status.is_target_stalled)
    upstream.retry_at = scheduler_.now();
  if (upstream.playback_layer_count > 0 && !is_for_others) apply_ceiling(entry, status.ceiling);
}

void UpstreamRequester::on_standing_status(Neighbor sender, const BlockStatus& status) {
  if (standing_requester_ == nullptr) return;
  for (PendingEntry* entry : standing_requester_->record_status(sender, status)) {
    if (entry->upstream.playback_layer_count == 0) continue;
    apply_ceiling(*entry, status.ceiling);
    entry->table.schedule_service(*entry);
  }
}

void UpstreamRequester::apply_ceiling(PendingEntry& entry, std::uint8_t ceiling) {
  if (NearbyCopyState& copy = entry.selection.copy; copy.is_in_use()) {
    copy.layer_count = std::clamp<std::uint8_t>(ceiling, 1, copy.layer_count);
    if (is_target_exhausted(entry)) entry.upstream.retry_at = scheduler_.now();
    return;
  }
  entry.upstream.ceiling = ceiling;
  // An earlier request may have gone to the holder of fewer layers.
  if (!entry.is_part() && entry.created_at >= entry.state.fuller_holder_found_at &&
      refusal_policy_->is_ceiling_lasting(entry))
    entry.state.record_ceiling(entry.segment_number, ceiling, scheduler_.now());
}

void UpstreamRequester::on_refusal(PendingEntry& entry, ErrorCode reason) {
  UpstreamRequest& upstream = entry.upstream;
  const bool is_final = refusal_policy_->on_refusal(entry, reason);
  const bool is_absent = is_absence(reason);
  if (is_absent && !entry.selection.copy.is_in_use())
    entry.selection.failed_target = entry.selection.target;
  abandon_neighbor(entry);
  increment_saturating(upstream.refusal_count);
  upstream.retry_at = scheduler_.now() + (is_absent ? 0 : upstream.refusal_count) *
                                             kTransportTuning.selection_interval;
  // Another neighbour may be able to answer, so one refusal ends nothing.
  if (!is_final && upstream.refusal_count < kTransportTuning.max_refusal_count) return;
  // One neighbour's lack of a segment does not show that the segment does not exist.
  for (Waiter& waiter : entry.waiters) {
    if (!entry.is_satisfied(waiter.terms))
      waiter.failure = is_absent ? ErrorCode::no_route : reason;
  }
}

void UpstreamRequester::on_reception(Neighbor sender, const Reception& reception) {
  PendingEntry& entry = *reception.entry;
  const bool had_symbols = entry.recovery.has_symbols();
  if (!entry.upstream.neighbor || !get_recovery_policy(entry).on_reception(sender, reception))
    return;
  const TimePoint now = scheduler_.now();
  refusal_policy_->record_progress(entry);
  if (!reception.symbol_layer && standing_requester_ != nullptr)
    standing_requester_->check_schedule(entry);
  if (reception.symbol_layer == 0U && entry.recovery.has_symbols()) {
    entry.table.get_ingress_schedule().record_reception(entry, now);
    if (!had_symbols) entry.state.record_arrival(entry.get_key().segment, entry.created_at, now);
  }
  if (is_target_exhausted(entry)) entry.upstream.retry_at = now;
  entry.table.schedule_service(entry, entry.upstream.retry_at);
}

UpstreamRequester create_upstream_requester(NodeRole role, Environment& environment,
                                            LinkLayer& link, const ContentStore& store,
                                            const BlockAssembler& assembler,
                                            UpstreamSelector& selector,
                                            StandingRequester* standing_requester) {
  const Scheduler& scheduler = environment.scheduler;
  if (role == NodeRole::phone) {
    return {scheduler, selector,
            create_phone_refusal_policy(scheduler, environment.random, store, selector),
            create_recovery_policies<PhoneRecovery>(environment, link, assembler, selector)};
  }
  return {scheduler, selector, create_pole_refusal_policy(scheduler, store, selector),
          create_recovery_policies<BackboneRecovery>(environment, link, assembler, selector),
          standing_requester};
}

}  // namespace ridgecast
