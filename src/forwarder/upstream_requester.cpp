#include "forwarder/upstream_requester.hpp"

#include "forwarder/broadcast_listener.hpp"
#include "forwarder/segment_rate.hpp"
#include "forwarder/transport_tuning.hpp"
#include "link/airtime.hpp"

namespace ridgecast {
namespace {

void increment_saturating(std::uint8_t& count) { count += count < 255 ? 1 : 0; }

bool exceeds_request(const RequestTerms& terms, const UpstreamRequest& upstream) {
  const unsigned certain_layer_count =
      std::max<unsigned>(upstream.transfer_layer_count, upstream.playback_layer_count > 0 ? 1 : 0);
  return terms.playback_layer_count > upstream.playback_layer_count ||
         terms.transfer_layer_count > certain_layer_count ||
         (terms.is_urgent && !upstream.is_urgent);
}

bool is_request_satisfied(const PendingEntry& entry) {
  return entry.is_satisfied({.playback_layer_count = entry.upstream.playback_layer_count,
                             .transfer_layer_count = entry.upstream.transfer_layer_count});
}

/// Returns the most layers that `store` has of the segments just before that of `entry`.
unsigned count_recent_layers(const ContentStore& store, const PendingEntry& entry) {
  unsigned layer_count = 0;
  for (SegmentNumber distance = 1; distance <= kTransportTuning.max_segments_in_flight;
       ++distance) {
    if (const CachedSegment* segment =
            store.find_segment({entry.get_key().stream, entry.segment_number - distance}))
      layer_count = std::max(layer_count, segment->get_complete_layer_count());
  }
  return layer_count;
}

}  // namespace

UpstreamRequester::UpstreamRequester(Environment& environment, LinkLayer& link,
                                     const ContentStore& store, const BlockAssembler& assembler,
                                     UpstreamSelector& selector, bool is_phone)
    : environment_(environment),
      link_(link),
      store_(store),
      assembler_(assembler),
      selector_(selector),
      is_phone_(is_phone),
      last_symbol_times_(link.get_face_count()) {
  for (std::size_t face = 0; face < link.get_face_count(); ++face)
    timers_.emplace_back(link.get_face(face), environment);
}

void UpstreamRequester::update_request(PendingEntry& entry, const RequestTerms& terms) {
  UpstreamRequest& upstream = entry.upstream;
  if (!is_phone_ && upstream.neighbor && terms.expiry > upstream.expiry) {
    upstream.retry_at =
        std::min(upstream.retry_at, std::max(upstream.expiry - kTransportTuning.renewal_lead,
                                             upstream.sent_at + kTransportTuning.renewal_lead / 2));
  }
  if (environment_.now() >= upstream.retry_at || exceeds_request(terms, upstream))
    advance_request(entry, terms);
  entry.table.schedule_service(entry, upstream.retry_at);
}

void UpstreamRequester::expire_waiters(PendingEntry& entry) {
  for (Waiter& waiter : entry.waiters) {
    if (waiter.terms.expiry > environment_.now()) continue;
    waiter.failure = ErrorCode::timeout;
    // A peer that has lost its own pole goes on accepting requests, so it is never silent.
    if (is_phone_ && entry.upstream.neighbor && entry.get_complete_layer_count() == 0)
      selector_.avoid_neighbor(*entry.upstream.neighbor, kTransportTuning.failure_penalty);
  }
}

void UpstreamRequester::advance_request(PendingEntry& entry, const RequestTerms& terms) {
  UpstreamRequest& upstream = entry.upstream;
  upstream.playback_layer_count = terms.playback_layer_count;
  upstream.transfer_layer_count = terms.transfer_layer_count;
  upstream.is_urgent = terms.is_urgent;
  upstream.retry_at = environment_.now() + kTransportTuning.selection_interval;
  if (environment_.now() < next_admission_at_ && is_new_viewer(entry)) return;

  if (upstream.neighbor && get_timer(entry).is_neighbor_silent(entry)) {
    environment_.counters.increment("forwarder.upstream_silent");
    selector_.report_liveness(*upstream.neighbor, false);
    selector_.avoid_neighbor(*upstream.neighbor, kTransportTuning.failure_penalty);
    entry.state.holder_expiry = {};
    change_neighbor(entry, std::nullopt);
  }
  if (upstream.neighbor) check_delivery(entry);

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
  if (!upstream.neighbor || get_timer(entry).is_request_queued(upstream)) return;
  RequestTerms sent_terms = terms;
  const FeedbackGate* gate = link_.get_face(upstream.neighbor->face).get_gate();
  const bool is_suppressed =
      is_new_neighbor ? gate != nullptr && join_broadcast(entry, sent_terms, gate->get_crowd_size(),
                                                          environment_.random)
                      : is_layer_unheard(entry, terms, assembler_);
  if (!is_suppressed) return send_request(entry, sent_terms);
  upstream.retry_at = get_timer(entry).get_repair_time(entry);
}

bool UpstreamRequester::is_enhancement_transfer_stuck(const PendingEntry& entry) const {
  const UpstreamRequest& upstream = entry.upstream;
  const unsigned layer_count = entry.get_complete_layer_count();
  if (layer_count == 0 || layer_count >= upstream.transfer_layer_count ||
      !upstream.is_base_available ||
      upstream.idle_retry_count < kTransportTuning.silent_request_count)
    return false;
  // A transfer can wait behind other segments, so any symbol shows that the link works.
  Face& face = link_.get_face(upstream.neighbor->face);
  const TimePoint waiting_since =
      std::max({upstream.progress_at, last_symbol_times_[upstream.neighbor->face],
                face.get_pause().get_end()});
  const ChannelState& channel = face.get_channel();
  return environment_.now() - waiting_since > 2 * kTransportTuning.delivery_timeout &&
         std::max(channel.recent_busy_ratio, channel.neighbor_total.busy_ratio) <
             kTransportTuning.max_delivery_busy_ratio;
}

void UpstreamRequester::check_delivery(PendingEntry& entry) {
  UpstreamRequest& upstream = entry.upstream;
  const TimePoint now = environment_.now();
  const bool is_base_stuck = get_timer(entry).is_base_layer_stuck(entry);
  // A peer accepts a request for layers that it lacks, and may have no way to get them.
  const bool is_transfer_stuck =
      entry.get_complete_layer_count() < upstream.transfer_layer_count &&
      (entry.segment != nullptr || !entry.state.stream->is_running_feed()) &&
      now - upstream.progress_at > kTransportTuning.delivery_timeout;
  if (is_phone_ && (is_base_stuck || is_transfer_stuck))
    selector_.avoid_neighbor(*upstream.neighbor, kTransportTuning.failure_penalty);
  if (!is_base_stuck && (is_phone_ || !is_enhancement_transfer_stuck(entry))) return;
  environment_.counters.increment("forwarder.delivery_failed");
  upstream.progress_at = now;
  selector_.report_delivery_failure(*upstream.neighbor, entry.get_key().stream);
  if (upstream.copy_layer_count > 0) change_neighbor(entry, std::nullopt);
}

void UpstreamRequester::send_request(PendingEntry& entry, const RequestTerms& terms) {
  const TimePoint now = environment_.now();
  UpstreamRequest& upstream = entry.upstream;
  BlockRequest request{
      .key = entry.get_key(),
      .sequence = ++upstream.sequence,
      .playback_layer_count = upstream.is_broadcast
                                  ? std::min(terms.playback_layer_count, upstream.ceiling)
                                  : terms.playback_layer_count,
      .transfer_layer_count = std::min(terms.transfer_layer_count, upstream.target_layer_count),
      .established_layer_count =
          std::max(terms.established_layer_count, count_established_layers(entry)),
      .is_urgent = terms.is_urgent,
      .is_unicast_only = upstream.corrupt_count > 0,
      .is_after_broadcast = upstream.is_broadcast,
      .has_manifest = entry.segment != nullptr,
      .lifetime = terms.expiry - now,
      .viewer_count = terms.viewer_count,
      .bids = entry.state.bids,
      .pause = link_.get_face(upstream.neighbor->face).get_pause().get_neighbor_end() - now,
      .target = upstream.target,
      .is_repair = terms.is_repair};
  std::uint8_t layer_count = std::max(request.playback_layer_count, terms.transfer_layer_count);
  if (upstream.copy_layer_count > 0) {
    request.target = upstream.copy_holder;
    // The copy can have more layers than the target that was found before it.
    request.transfer_layer_count = terms.transfer_layer_count;
    for (std::uint8_t* count :
         {&layer_count, &request.playback_layer_count, &request.transfer_layer_count})
      *count = std::min(*count, upstream.copy_layer_count);
  }
  if (entry.segment != nullptr) {
    request.missing = assembler_.list_missing_packets(*entry.segment, layer_count);
  } else if (!is_phone_ && upstream.has_symbols) {
    request.missing.emplace_back();
  }
  link_.send_message(*upstream.neighbor, MessageType::block_request, encode_block_request(request));
  const LinkProperties& link = link_.get_properties(upstream.neighbor->face);
  entry.state.path.has_long_bursts =
      !is_phone_ && link.is_backbone_radio() &&
      compute_base_burst_time(*entry.state.stream, compute_unicast_seconds(link)) >=
          kTransportTuning.min_long_burst_time;
  if (request.is_unicast_only) upstream.is_broadcast = false;
  if (upstream.unanswered_count == 0) upstream.waiting_since = now;
  increment_saturating(upstream.unanswered_count);
  upstream.sent_at = now;
  upstream.expiry = terms.expiry;
  upstream.retry_at = get_timer(entry).get_retry_time(upstream, entry.get_complete_layer_count());
}

void UpstreamRequester::change_neighbor(PendingEntry& entry, std::optional<Neighbor> neighbor) {
  UpstreamRequest& upstream = entry.upstream;
  upstream.neighbor = neighbor;
  upstream.waiting_since = upstream.progress_at = environment_.now();
  upstream.unanswered_count = 0;
  upstream.idle_retry_count = 0;
  upstream.is_broadcast = upstream.has_status = false;
  upstream.is_target_stalled = upstream.is_base_available = false;
}

std::uint8_t UpstreamRequester::count_established_layers(const PendingEntry& entry) const {
  const bool has_ceiling = environment_.now() < entry.state.ceiling_expiry;
  if (!has_ceiling && !is_phone_) return 0;
  // A phone also learns ceilings from notices about other segments, which do not admit its session.
  const unsigned layer_count = std::max(is_phone_ && !entry.upstream.has_status ? 0U : 1U,
                                        count_recent_layers(store_, entry));
  return std::min<unsigned>(layer_count, has_ceiling ? entry.state.ceiling : 1);
}

bool UpstreamRequester::is_new_viewer(const PendingEntry& entry) const {
  return is_phone_ && entry.upstream.playback_layer_count > 0 &&
         count_established_layers(entry) == 0;
}

void UpstreamRequester::cancel_request(const PendingEntry& entry) {
  if (!is_request_satisfied(entry)) send_cancellation(entry);
}

void UpstreamRequester::suspend_request(PendingEntry& entry) {
  cancel_request(entry);
  change_neighbor(entry, std::nullopt);
  entry.upstream.holder_search.reset();
}

void UpstreamRequester::send_cancellation(const PendingEntry& entry) {
  const UpstreamRequest& upstream = entry.upstream;
  if (!upstream.neighbor || upstream.is_broadcast) return;
  link_.send_message(*upstream.neighbor, MessageType::block_request,
                     encode_block_request({.key = entry.get_key()}));
}

void UpstreamRequester::on_status(PendingEntry& entry, Neighbor sender, const BlockStatus& status) {
  UpstreamRequest& upstream = entry.upstream;
  if (upstream.neighbor != sender || is_unrelated_notice(entry, status)) return;
  const TimePoint now = environment_.now();
  const bool is_for_others = status.is_repeat && upstream.is_broadcast;
  if (upstream.unanswered_count > 0) {
    get_timer(entry).record_status(upstream, status.sequence);
    increment_saturating(upstream.idle_retry_count);
  }
  upstream.has_status |= !status.refusal;
  if (status.has_base_layer && !std::exchange(upstream.is_base_available, true))
    upstream.progress_at = now;
  // From here on the flag is about the lowest layer that this node lacks.
  if (entry.get_complete_layer_count() > 0) upstream.is_base_available = status.has_base_layer;
  upstream.acknowledged_sequence = status.sequence;
  upstream.is_broadcast |= status.is_broadcast;
  record_reply(entry);
  entry.table.schedule_service(entry);
  if (status.refusal) return on_refusal(entry, *status.refusal);
  if (status.is_target_stalled && upstream.copy_layer_count > 0) {
    send_cancellation(entry);
    return on_refusal(entry, ErrorCode::no_route);
  }
  if (!std::exchange(upstream.is_target_stalled, status.is_target_stalled) &&
      status.is_target_stalled)
    upstream.retry_at = now;
  if (upstream.playback_layer_count == 0 || is_for_others) return;
  if (upstream.copy_layer_count > 0) {
    upstream.copy_layer_count =
        std::clamp<std::uint8_t>(status.ceiling, 1, upstream.copy_layer_count);
    if (is_target_exhausted(entry)) upstream.retry_at = now;
    return;
  }
  upstream.ceiling = status.ceiling;
  // This request may have gone to the holder of fewer layers.
  if (upstream.created_at < entry.state.fuller_holder_found_at) return;
  // A phone that joins after a broadcast gets fewer layers than the stream's ceiling.
  const auto published_at = entry.state.estimate_publication_time(entry.segment_number);
  if (!is_phone_ || published_at.value_or(now) >= now)
    entry.state.record_ceiling(entry.segment_number, status.ceiling, now);
}

bool UpstreamRequester::is_serving_other_playback(const PendingEntry& entry) const {
  return last_playback_ && last_playback_->sender == entry.upstream.neighbor &&
         environment_.now() < last_playback_->received_at + 2 * kSegmentDuration &&
         (last_playback_->stream != entry.get_key().stream ||
          entry.upstream.playback_layer_count == 0);
}

void UpstreamRequester::on_refusal(PendingEntry& entry, ErrorCode reason) {
  UpstreamRequest& upstream = entry.upstream;
  // Each refusal costs a full pole airtime, and a phone has no other neighbour to ask.
  // A pole that has accepted a viewer's first request passes on the refusal of a full backbone.
  const bool is_first_request = is_phone_ && upstream.playback_layer_count > 0 &&
                                entry.segment == nullptr && count_recent_layers(store_, entry) == 0;
  const bool is_final =
      reason == ErrorCode::congestion && (is_first_request || is_new_viewer(entry));
  if (is_final)
    next_admission_at_ = environment_.now() + environment_.random.draw_duration(
                                                  kTransportTuning.admission_retry_delay,
                                                  2 * kTransportTuning.admission_retry_delay);
  const bool is_absent = reason == ErrorCode::not_found || reason == ErrorCode::no_route;
  if (is_absent && upstream.copy_layer_count == 0) upstream.failed_target = upstream.target;
  if (is_phone_ && reason == ErrorCode::no_route && !is_serving_other_playback(entry))
    selector_.report_delivery_failure(*upstream.neighbor, entry.get_key().stream);
  // Another neighbour may be able to answer, so one refusal ends nothing.
  if (!is_absent || is_phone_)
    selector_.avoid_neighbor(*upstream.neighbor, kTransportTuning.failure_penalty);
  change_neighbor(entry, std::nullopt);
  increment_saturating(upstream.refusal_count);
  upstream.retry_at = environment_.now() + (is_absent ? 0 : upstream.refusal_count) *
                                               kTransportTuning.selection_interval;
  if (!is_final && upstream.refusal_count < kTransportTuning.max_refusal_count) return;
  // One neighbour's lack of a segment does not show that the segment does not exist.
  for (Waiter& waiter : entry.waiters) {
    if (!entry.is_satisfied(waiter.terms))
      waiter.failure = is_absent ? ErrorCode::no_route : reason;
  }
}

void UpstreamRequester::on_reception(Neighbor sender, const Reception& reception) {
  PendingEntry& entry = *reception.entry;
  UpstreamRequest& upstream = entry.upstream;
  if (upstream.neighbor != sender) return;
  if (reception.outcome == BlockAssembler::Outcome::corrupt) {
    increment_saturating(upstream.corrupt_count);
    // Anyone can send symbols under a pole's address, but a manifest has a credential. A pole whose
    // own symbols are corrupt fails to deliver; see check_delivery().
    const bool may_blame_sender =
        is_phone_ || (!reception.symbol_layer && entry.segment == nullptr);
    if (may_blame_sender && upstream.corrupt_count % kTransportTuning.max_corrupt_count == 0)
      selector_.avoid_neighbor(sender, kTransportTuning.polluter_penalty);
    return;
  }
  if (reception.symbol_layer) last_symbol_times_[sender.face] = environment_.now();
  if (reception.symbol_layer > entry.get_complete_layer_count()) {
    // The higher layers of a broadcast end later, and must not postpone a lower one's repair.
    if (upstream.is_broadcast) return;
    // A unicast sender finishes each layer before it starts the next.
    if (!link_.get_properties(sender.face).is_access) return on_gap_detected(entry);
  }
  if (reception.outcome == BlockAssembler::Outcome::duplicate) return;
  upstream.idle_retry_count = 0;
  upstream.progress_at = environment_.now();
  if (is_phone_ && upstream.playback_layer_count > 0)
    last_playback_ = {sender, entry.get_key().stream, environment_.now()};
  if (reception.symbol_layer == 0U)
    entry.table.get_ingress_schedule().record_reception(entry, environment_.now());
  if (reception.symbol_layer == 0U && !std::exchange(upstream.has_symbols, true))
    entry.state.record_arrival(entry.segment_number, upstream.created_at, environment_.now());
  if (!reception.symbol_layer) upstream.manifest_received_at = environment_.now();
  // The manifest that the node has just asked for lets it say which packets it lacks.
  const bool can_list_losses =
      !reception.symbol_layer && ((upstream.is_broadcast && upstream.unanswered_count > 0) ||
                                  (!is_phone_ && upstream.has_symbols && upstream.sequence > 1));
  record_reply(entry);
  // A repair request can wait in the driver for a whole burst, and would then fetch it again.
  if (!is_phone_ && reception.symbol_layer && is_request_satisfied(entry) &&
      std::exchange(upstream.acknowledged_sequence, upstream.sequence) != upstream.sequence)
    send_cancellation(entry);
  if (can_list_losses || is_target_exhausted(entry)) upstream.retry_at = environment_.now();
  if (!is_phone_ && (entry.segment == nullptr || entry.has_end_of_partial_layer()))
    on_gap_detected(entry);
  entry.table.schedule_service(entry, upstream.retry_at);
}

void UpstreamRequester::on_gap_detected(PendingEntry& entry) {
  UpstreamRequest& upstream = entry.upstream;
  if (upstream.unanswered_count > 0) return;
  upstream.retry_at =
      std::min(upstream.retry_at, std::max(environment_.now() + kTransportTuning.reorder_time,
                                           upstream.sent_at + 4 * kTransportTuning.reorder_time));
  entry.table.schedule_service(entry, upstream.retry_at);
}

void UpstreamRequester::record_reply(PendingEntry& entry) {
  UpstreamRequest& upstream = entry.upstream;
  if (std::exchange(upstream.unanswered_count, 0) > 0) {
    selector_.report_liveness(*upstream.neighbor, true);
    link_.get_face(upstream.neighbor->face).record_reply(upstream.neighbor->address);
  }
  upstream.retry_at = get_timer(entry).get_repair_time(entry);
}

}  // namespace ridgecast
