#include "forwarder/requester.hpp"

#include "forwarder/base_burst.hpp"
#include "forwarder/broadcast_listener.hpp"
#include "forwarder/local_content.hpp"

namespace ridgecast {
namespace {

constexpr Duration kSelectionInterval = 50ms;

/// The radio's retries let later frames overtake earlier ones by up to this time.
constexpr Duration kReorderTime = 25ms;

/// A request that a later demand outlives is renewed this long before it expires.
constexpr Duration kRenewalLead = 500ms;
constexpr unsigned kMaxSegmentsInFlight = 3;
constexpr unsigned kMaxRefusalCount = 6;
/// After this many corrupt frames of one segment, the node prefers another neighbour.
constexpr unsigned kMaxCorruptCount = 4;
constexpr Duration kPolluterPenalty = 20s;
constexpr Duration kFailurePenalty = 500ms;

void increment_saturating(std::uint8_t& count) { count += count < 255 ? 1 : 0; }

DemandTerms merge_terms(const PendingEntry& entry) {
  DemandTerms merged;
  const NodeId origin = entry.state.stream->origin;
  // Every node ranks targets alike, so merged requests cannot wait for each other in a cycle.
  const auto rank_target = [&](NodeId target) {
    return std::pair(target != NodeId{} && target != origin, target);
  };
  for (const Demand& demand : entry.demands) {
    if (!rank_target(demand.terms.target).first || !entry.is_satisfied(demand.terms))
      merged.target = std::ranges::max(merged.target, demand.terms.target, {}, rank_target);
  }
  const bool is_target_custodian = rank_target(merged.target).first;
  for (const Demand& demand : entry.demands) {
    const DemandTerms& terms = demand.terms;
    merged.expiry = std::max(merged.expiry, terms.expiry);
    merged.viewer_count = std::min(merged.viewer_count + terms.viewer_count, 0xffff);
    merged.playback_layer_count = std::max(merged.playback_layer_count, terms.playback_layer_count);
    // A custodian refuses the whole request if it lacks a layer that was meant for another holder.
    if (!is_target_custodian || terms.target == merged.target)
      merged.transfer_layer_count =
          std::max(merged.transfer_layer_count, terms.transfer_layer_count);
    merged.established_layer_count =
        std::max(merged.established_layer_count, terms.established_layer_count);
    merged.is_urgent |= terms.is_urgent;
  }
  return merged;
}

/// The first demand for a segment triggers the request, so most bids come from earlier segments.
LayerBids sum_bids(const PendingEntry& entry, TimePoint now) {
  LayerBids bids = entry.state.bids.sum_bids(now);
  for (const Demand& demand : entry.demands) {
    if (demand.terms.is_local)
      for (float& bid : bids) bid += demand.terms.viewer_count;
  }
  return bids;
}

/// Returns how many layers of the segments before `entry` have arrived and are still admitted.
std::uint8_t count_established_layers(const ForwarderContext& context, const PendingEntry& entry) {
  if (context.now() >= entry.state.ceiling_expiry) return 0;
  unsigned layer_count = 1;
  for (SegmentNumber distance = 1; distance <= kMaxSegmentsInFlight; ++distance) {
    if (const CachedSegment* segment =
            context.store.find_segment({entry.get_key().stream, entry.segment_number - distance}))
      layer_count = std::max(layer_count, segment->get_complete_layer_count());
  }
  return std::min<unsigned>(layer_count, entry.state.ceiling);
}

bool exceeds_request(const DemandTerms& terms, const UpstreamRequest& upstream) {
  const unsigned certain_layer_count =
      std::max<unsigned>(upstream.transfer_layer_count, upstream.playback_layer_count > 0 ? 1 : 0);
  return terms.playback_layer_count > upstream.playback_layer_count ||
         terms.transfer_layer_count > certain_layer_count ||
         (terms.is_urgent && !upstream.is_urgent);
}

}  // namespace

Requester::Requester(ForwarderContext& context, BlockAssembler& assembler)
    : context_(context),
      assembler_(assembler),
      selector_(context.is_phone()
                    ? create_phone_selector(context, [this] { on_upstream_changed(); })
                    : create_backbone_selector(context)),
      table_(context, std::bind_front(&Requester::service_entry, this)) {
  for (std::size_t index = 0; index < context.link.get_face_count(); ++index) {
    Face& face = context.link.get_face(index);
    timings_.push_back(context.is_phone() ? create_access_timing(face, context.environment)
                                          : create_backbone_timing(face, context.environment));
  }

  if (context.is_phone()) {
    context.router.add_neighbor_listener([this](const NeighborInfo&) { on_upstream_changed(); });
  }
}

void Requester::service_entry(PendingEntry& entry) {
  const TimePoint now = context_.now();
  UpstreamRequest& upstream = entry.upstream;
  const auto is_expired = [&](const Demand& demand) { return demand.terms.expiry <= now; };
  // A peer that has lost its own pole goes on accepting requests, so it is never silent.
  if (context_.is_phone() && upstream.neighbor && entry.get_complete_layer_count() == 0 &&
      std::ranges::any_of(entry.demands, is_expired))
    selector_->avoid_neighbor(*upstream.neighbor, kFailurePenalty);
  entry.fail_demands(ErrorCode::timeout, is_expired);
  if (entry.demands.empty()) {
    cancel_request(entry);
    if (entry.get_complete_layer_count() > 0) assembler_.discard_symbols(entry.get_key());
    table_.erase_entry(entry);
    return;
  }

  const DemandTerms terms = merge_terms(entry);
  const bool had_manifest = entry.segment != nullptr;
  if (!entry.is_satisfied(terms)) load_local_content(context_, entry, terms);
  if (!had_manifest && entry.segment != nullptr) {
    assembler_.verify_held_symbols(*entry.segment);
    entry.notify_demands();
  }
  if (!entry.is_satisfied(terms) && !entry.prefetch) {
    if (!context_.is_phone() && upstream.neighbor && terms.expiry > upstream.expiry)
      upstream.next_poll_at =
          std::min(upstream.next_poll_at,
                   std::max(upstream.expiry - kRenewalLead, upstream.sent_at + kRenewalLead / 2));
    if (now >= upstream.next_poll_at || exceeds_request(terms, upstream))
      advance_request(entry, terms);
    entry.timer.start_no_later_than(upstream.next_poll_at);
  }
  for (const Demand& demand : entry.demands) entry.timer.start_no_later_than(demand.terms.expiry);
}

void Requester::advance_request(PendingEntry& entry, const DemandTerms& terms) {
  UpstreamRequest& upstream = entry.upstream;
  upstream.playback_layer_count = terms.playback_layer_count;
  upstream.transfer_layer_count = terms.transfer_layer_count;
  upstream.is_urgent = terms.is_urgent;
  upstream.next_poll_at = context_.now() + kSelectionInterval;

  if (upstream.neighbor && timings_[upstream.neighbor->face]->is_neighbor_silent(entry)) {
    context_.environment.counters.increment("forwarder.upstream_silent");
    context_.router.report_silence(*upstream.neighbor);
    selector_->avoid_neighbor(*upstream.neighbor, kFailurePenalty);
    entry.state.holder_expiry = {};
    change_neighbor(entry, std::nullopt);
  }

  const UpstreamSelector::Choice choice = selector_->select_upstream(entry, terms);
  if (!choice) {
    // A demand with another target, or none, gets its turn at the next selection.
    entry.fail_demands(choice.error(), [&](const Demand& demand) {
      return demand.terms.target == terms.target && !entry.is_satisfied(demand.terms);
    });
    return;
  }
  const bool is_new_neighbor = *choice != upstream.neighbor;
  if (is_new_neighbor) {
    cancel_request(entry);
    change_neighbor(entry, *choice);
  }
  if (!upstream.neighbor) return;
  DemandTerms sent_terms = terms;
  const bool is_suppressed =
      is_new_neighbor ? join_announced_broadcast(entry, sent_terms, context_.environment.random)
                      : is_repair_futile(entry, terms, assembler_);
  if (!is_suppressed) return send_request(entry, sent_terms);
  upstream.next_poll_at = timings_[upstream.neighbor->face]->get_poll_time(entry);
  entry.notify_demands();
}

void Requester::send_request(PendingEntry& entry, const DemandTerms& terms) {
  const TimePoint now = context_.now();
  UpstreamRequest& upstream = entry.upstream;
  BlockRequest request{
      .key = entry.get_key(),
      .sequence = ++upstream.sequence,
      .playback_layer_count = upstream.is_broadcast
                                  ? std::min(terms.playback_layer_count, upstream.ceiling)
                                  : terms.playback_layer_count,
      .transfer_layer_count = std::min(terms.transfer_layer_count, upstream.target_layer_count),
      .established_layer_count =
          std::max(terms.established_layer_count, count_established_layers(context_, entry)),
      .is_urgent = terms.is_urgent,
      .is_unicast_only = upstream.corrupt_count > 0,
      .is_after_broadcast = upstream.is_broadcast,
      .has_manifest = entry.segment != nullptr,
      .lifetime = terms.expiry - now,
      .viewer_count = terms.viewer_count,
      .bids = context_.is_phone() ? LayerBids{} : sum_bids(entry, now),
      .target = upstream.target};
  if (entry.segment != nullptr) {
    request.missing = assembler_.list_missing_packets(
        *entry.segment, std::max(request.playback_layer_count, terms.transfer_layer_count));
  }
  context_.link.send_message(*upstream.neighbor, MessageType::block_request,
                             encode_block_request(request));
  if (const Stream& stream = *entry.state.stream; stream.is_running_feed()) {
    // Each hop passes on a whole base layer, so the route shows a slow path before it is used.
    const double frame_seconds = to_seconds(context_.router.estimate_path_airtime(stream.origin));
    entry.state.record_request(entry.segment_number, compute_base_burst_time(stream, frame_seconds),
                               now);
    entry.state.path.has_long_bursts =
        !context_.is_phone() &&
        has_long_base_burst(stream, context_.link.get_face(upstream.neighbor->face));
  }
  if (request.is_unicast_only) upstream.is_broadcast = false;
  if (upstream.unanswered_count == 0) upstream.waiting_since = now;
  increment_saturating(upstream.unanswered_count);
  upstream.sent_at = now;
  upstream.expiry = terms.expiry;
  upstream.next_poll_at = timings_[upstream.neighbor->face]->get_retry_time(upstream);
}

void Requester::change_neighbor(PendingEntry& entry, std::optional<Neighbor> neighbor) {
  UpstreamRequest& upstream = entry.upstream;
  upstream.neighbor = neighbor;
  upstream.waiting_since = context_.now();
  upstream.unanswered_count = 0;
  upstream.idle_poll_count = 0;
  upstream.is_broadcast = false;
}

void Requester::cancel_request(const PendingEntry& entry) {
  const UpstreamRequest& upstream = entry.upstream;
  const DemandTerms requested{.playback_layer_count = upstream.playback_layer_count,
                              .transfer_layer_count = upstream.transfer_layer_count};
  if (!upstream.neighbor || upstream.is_broadcast || entry.is_satisfied(requested)) return;
  context_.link.send_message(*upstream.neighbor, MessageType::block_request,
                             encode_block_request({.key = entry.get_key()}));
}

void Requester::on_status(Neighbor sender, const BlockStatus& status) {
  record_announcement(context_, sender, status);
  PendingEntry* entry = table_.find_entry(status.key);
  if (entry == nullptr || entry->upstream.neighbor != sender ||
      is_unrelated_announcement(*entry, status))
    return;

  const TimePoint now = context_.now();
  UpstreamRequest& upstream = entry->upstream;
  const bool is_for_others = status.is_repeat && upstream.is_broadcast;
  if (upstream.unanswered_count > 0) {
    if (status.sequence == upstream.sequence)
      timings_[sender.face]->record_round_trip(now - upstream.sent_at);
    const std::uint8_t later_request_count = upstream.sequence - status.sequence;
    timings_[sender.face]->record_lost_requests(upstream.unanswered_count - 1 -
                                                later_request_count);
    increment_saturating(upstream.idle_poll_count);
  }
  upstream.is_broadcast |= status.is_broadcast;
  record_reply(*entry);
  table_.schedule_service(*entry);
  if (status.refusal) return on_refusal(*entry, *status.refusal);
  if (upstream.playback_layer_count > 0 && !is_for_others) {
    upstream.ceiling = status.ceiling;
    const auto published_at = entry->state.estimate_publication_time(entry->segment_number);
    const bool is_catch_up = context_.is_phone() && published_at && *published_at < now;
    if (!is_catch_up) entry->state.record_ceiling(entry->segment_number, status.ceiling, now);
  }
  entry->notify_demands();
}

void Requester::on_refusal(PendingEntry& entry, ErrorCode reason) {
  UpstreamRequest& upstream = entry.upstream;
  const bool is_absent = reason == ErrorCode::not_found || reason == ErrorCode::no_route;
  if (is_absent) upstream.failed_target = upstream.target;
  // Another neighbour may be able to answer, so one refusal ends nothing.
  if (!is_absent || context_.is_phone())
    selector_->avoid_neighbor(*upstream.neighbor, kFailurePenalty);
  change_neighbor(entry, std::nullopt);
  increment_saturating(upstream.refusal_count);
  upstream.next_poll_at =
      context_.now() + (is_absent ? 0 : upstream.refusal_count) * kSelectionInterval;
  if (upstream.refusal_count >= kMaxRefusalCount) {
    entry.fail_demands(reason,
                       [&](const Demand& demand) { return !entry.is_satisfied(demand.terms); });
  }
}

void Requester::on_data_received(PendingEntry& entry, Neighbor sender,
                                 BlockAssembler::Outcome outcome,
                                 std::optional<unsigned> symbol_layer) {
  UpstreamRequest& upstream = entry.upstream;
  if (upstream.neighbor != sender) return;
  if (outcome == BlockAssembler::Outcome::corrupt) {
    increment_saturating(upstream.corrupt_count);
    if (upstream.corrupt_count % kMaxCorruptCount == 0)
      selector_->avoid_neighbor(sender, kPolluterPenalty);
    return;
  }
  if (symbol_layer > entry.get_complete_layer_count()) {
    // The higher layers of a broadcast can take seconds, and must not postpone a lower one's
    // repair.
    if (upstream.is_broadcast) return;
    // A unicast sender finishes each layer before it starts the next.
    if (!context_.link.get_properties(sender.face).is_access) return on_gap_detected(entry);
  }
  if (outcome == BlockAssembler::Outcome::duplicate) return;
  upstream.idle_poll_count = 0;
  if (symbol_layer == 0U && !std::exchange(upstream.has_symbols, true)) on_base_started(entry);
  // The manifest that the phone has just asked for lets it say which packets it lacks.
  const bool can_list_losses =
      upstream.is_broadcast && upstream.unanswered_count > 0 && !symbol_layer;
  record_reply(entry);
  if (can_list_losses || is_target_exhausted(entry)) upstream.next_poll_at = context_.now();
  if (!context_.is_phone() && (entry.segment == nullptr || entry.has_end_of_partial_layer()))
    on_gap_detected(entry);
  entry.timer.start_no_later_than(upstream.next_poll_at);
}

void Requester::on_base_started(const PendingEntry& entry) {
  entry.state.record_arrival(entry.segment_number, entry.upstream.created_at, context_.now());
  if (entry.state.path.has_long_bursts) prefetcher_.prefetch_next_segment(entry, context_.now());
}

void Requester::on_gap_detected(PendingEntry& entry) {
  UpstreamRequest& upstream = entry.upstream;
  if (upstream.unanswered_count == 0)
    upstream.next_poll_at =
        std::min(upstream.next_poll_at,
                 std::max(context_.now() + kReorderTime, upstream.sent_at + 4 * kReorderTime));
  entry.timer.start_no_later_than(upstream.next_poll_at);
}

void Requester::record_reply(PendingEntry& entry) {
  UpstreamRequest& upstream = entry.upstream;
  if (std::exchange(upstream.unanswered_count, 0) > 0) {
    context_.router.report_reply(*upstream.neighbor);
    context_.link.get_face(upstream.neighbor->face).record_reply(upstream.neighbor->address);
  }
  upstream.next_poll_at = timings_[upstream.neighbor->face]->get_poll_time(entry);
}

void Requester::on_upstream_changed() {
  context_.streams.clear_announcements();
  table_.visit_entries([&](PendingEntry& entry) {
    entry.upstream.next_poll_at = {};
    table_.schedule_service(entry);
  });
}

}  // namespace ridgecast
