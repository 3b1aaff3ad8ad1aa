#include "forwarder/recovery_policy.hpp"

#include <bit>

#include "forwarder/segment_rate.hpp"
#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

/// Returns the time before which a live segment that has not begun to arrive is not late.
TimePoint get_overdue_time(const PendingEntry& entry) {
  if (entry.segment != nullptr || entry.recovery.has_symbols() ||
      entry.segment_number == kAnySegment)
    return {};
  const LivePath& path = entry.state.path;
  const bool is_first_part_due = entry.upstream.needs_parts && entry.parts == nullptr;
  const auto published_at = entry.state.estimate_publication_time(
      is_first_part_due ? PartId{entry.segment_number, 0, path.part_count}.encode_number()
                        : entry.get_key().segment);
  // Long bursts wait for each other, so their transit time varies by as much again.
  const Duration transit_time =
      path.has_long_bursts ? 2 * path.get_bounded_transit_time()
                           : std::min(path.transit_time, kTransportTuning.max_usual_transit_time);
  return published_at ? *published_at + transit_time + kTransportTuning.transit_allowance
                      : TimePoint{};
}

/// Returns true if `status` is a notice for other receivers, which must not postpone the request of
/// `entry`.
bool is_unrelated_notice(const PendingEntry& entry, const BlockStatus& status) {
  const RecoveryState& recovery = entry.recovery;
  if (!status.is_broadcast) return false;
  if (recovery.has_corrupt_frame()) return true;
  if (recovery.is_unanswered() || (!recovery.has_status() && !recovery.is_group_member()))
    return false;
  const bool lacks_base = entry.segment != nullptr && entry.get_complete_layer_count() == 0;
  return status.is_repeat ||
         (recovery.is_group_member() && lacks_base && status.ceiling == entry.upstream.ceiling);
}

}  // namespace

RecoveryPolicy::NeighborStatus RecoveryPolicy::check_neighbor(PendingEntry& entry) {
  const Neighbor neighbor = *entry.upstream.neighbor;
  if (is_neighbor_silent(entry)) {
    environment_.counters.increment("forwarder.upstream_silent");
    feedback_.report_liveness(neighbor, false);
    feedback_.avoid_neighbor(neighbor, kTransportTuning.failure_penalty);
    return NeighborStatus::silent;
  }
  if (!check_delivery(entry)) return NeighborStatus::working;
  environment_.counters.increment("forwarder.delivery_failed");
  entry.recovery.record_delivery_failure(environment_.now());
  feedback_.report_delivery_failure(neighbor, entry.get_key().stream);
  return NeighborStatus::not_delivering;
}

void RecoveryPolicy::send_request(PendingEntry& entry, BlockRequest request, unsigned layer_count) {
  const TimePoint now = environment_.now();
  request.is_unicast_only = entry.recovery.has_corrupt_frame();
  request.is_after_broadcast = entry.recovery.is_group_member();
  request.has_manifest = entry.segment != nullptr;
  request.pause = face_.get_pause().get_neighbor_end() - now;
  if (request.has_manifest)
    request.missing = assembler_.list_missing_packets(*entry.segment, layer_count);
  // Once the neighbour has begun the segment, only its manifest can say what is lost.
  if (!request.has_manifest && entry.recovery.has_overheard() && !entry.recovery.has_symbols() &&
      !request.is_unicast_only) {
    request.missing = assembler_.estimate_missing_packets(request.key);
    request.has_captured_blocks = !request.missing.empty();
  }
  prepare_request(entry, request);
  request.sequence = entry.recovery.record_request(now);
  face_.send_message(entry.upstream.neighbor->address, MessageType::block_request,
                     encode_block_request(request));
  if (request.needs_no_status) return assume_acceptance(entry);
  feedback_.expect_reply(*entry.upstream.neighbor);
  entry.upstream.retry_at = compute_retry_time(entry);
}

void RecoveryPolicy::assume_acceptance(PendingEntry& entry) {
  RecoveryState& recovery = entry.recovery;
  if (recovery.get_sequence() == 0) recovery.record_request(environment_.now());
  recovery.record_status({.sequence = recovery.get_sequence()}, false, environment_.now());
  recovery.record_reply();
  entry.upstream.retry_at = compute_repair_time(entry);
}

void RecoveryPolicy::send_cancellation(const PendingEntry& entry) {
  if (entry.recovery.is_group_member()) return;
  face_.send_message(entry.upstream.neighbor->address, MessageType::block_request,
                     encode_block_request({.key = entry.get_key()}));
}

bool RecoveryPolicy::on_status(PendingEntry& entry, const BlockStatus& status) {
  if (is_unrelated_notice(entry, status)) return false;
  const TimePoint now = environment_.now();
  if (entry.recovery.is_unanswered())
    round_trip_timer_.record_status(entry.recovery, status.sequence, now);
  entry.recovery.record_status(status, entry.get_complete_layer_count() > 0, now);
  record_reply(entry);
  return true;
}

bool RecoveryPolicy::on_reception(Neighbor sender, const Reception& reception) {
  PendingEntry& entry = *reception.entry;
  RecoveryState& recovery = entry.recovery;
  if (reception.is_overheard) return on_overheard(sender, reception);
  if (entry.upstream.neighbor != sender) return false;
  if (reception.outcome == BlockAssembler::Outcome::corrupt) {
    if (recovery.record_corrupt_frame() % kTransportTuning.max_corrupt_count == 0 &&
        is_sender_known(reception))
      feedback_.avoid_neighbor(sender, kTransportTuning.polluter_penalty);
    // The neighbour has left out the packets that the discarded symbols stood for.
    if (recovery.has_overheard()) on_gap_detected(entry);
    return false;
  }
  if (reception.symbol_layer) {
    on_symbol();
    recovery.record_started_layer(*reception.symbol_layer);
  }
  if (reception.symbol_layer > entry.get_complete_layer_count()) {
    // The higher layers of a broadcast end later, and must not postpone a lower one's repair.
    if (recovery.is_group_member()) return false;
    // A unicast sender finishes each layer before it starts the next.
    if (!face_.get_properties().is_access) {
      on_gap_detected(entry);
      return false;
    }
  }
  if (reception.outcome == BlockAssembler::Outcome::duplicate) return false;
  recovery.record_data(reception.symbol_layer, environment_.now());
  // The manifest that the node has just asked for lets it say which packets it lacks.
  const bool can_list_losses =
      !reception.symbol_layer && recovery.is_group_member() && recovery.is_unanswered();
  record_reply(entry);
  if (can_list_losses) entry.upstream.retry_at = environment_.now();
  on_progress(reception);
  return true;
}

bool RecoveryPolicy::on_overheard(Neighbor sender, const Reception& reception) {
  PendingEntry& entry = *reception.entry;
  RecoveryState& recovery = entry.recovery;
  const TimePoint now = environment_.now();
  const bool had_symbols = recovery.has_symbols();
  const unsigned layer = reception.symbol_layer.value_or(0);
  recovery.record_capture();
  // The symbol that completes a block may not be the one that has spoiled it, so nobody is blamed.
  if (reception.outcome == BlockAssembler::Outcome::corrupt) {
    recovery.record_corrupt_frame();
    entry.schedule_retry();
    return false;
  }
  const bool is_upstream = entry.upstream.neighbor == sender;
  if (is_upstream) {
    recovery.record_shared_layer(layer, now);
    if (reception.outcome != BlockAssembler::Outcome::duplicate)
      recovery.record_data(reception.symbol_layer, now);
  }
  // Only the neighbour's own symbols show that it is still sending the layer that is due.
  const bool is_reply =
      is_upstream && (entry.segment != nullptr
                          ? !reception.symbol_layer || layer == entry.get_complete_layer_count()
                          : layer == 0 && !had_symbols);
  if (is_reply) {
    record_reply(entry);
  } else if (recovery.is_unanswered()) {
    return is_upstream;
  } else if (reception.has_completed_layer) {
    entry.upstream.retry_at = compute_repair_time(entry);
  } else if (is_upstream && entry.segment != nullptr && layer > entry.get_complete_layer_count()) {
    entry.upstream.retry_at = std::min(entry.upstream.retry_at, compute_repair_time(entry));
  }
  return is_upstream || reception.has_completed_layer;
}

Duration RecoveryPolicy::compute_reply_timeout(const PendingEntry& entry, double backoff_factor) {
  return apply_backoff(
      scale_timeout(kTransportTuning.reply_timeout / (entry.upstream.is_urgent ? 2 : 1),
                    kTransportTuning.reply_frame_count),
      backoff_factor, entry.recovery.get_unanswered_count() - 1);
}

TimePoint RecoveryPolicy::compute_data_deadline(const PendingEntry& entry, Duration queue_delay) {
  const double factor =
      face_.has_radio_statistics() && (entry.get_complete_layer_count() > 0 ||
                                       (entry.segment == nullptr && !entry.upstream.is_urgent))
          ? 1.5
          : 1.15;
  const Duration timeout =
      apply_backoff(compute_data_timeout(entry), factor, entry.recovery.get_idle_retry_count());
  TimePoint time = std::max(environment_.now() + timeout, get_overdue_time(entry)) + queue_delay;
  if (entry.get_complete_layer_count() > 0) time = std::max(time, face_.get_pause().get_end());
  // The first requests of a group can then suppress the rest.
  if (entry.recovery.is_group_member())
    time += environment_.random.draw_duration(0ms, kTransportTuning.broadcast_quiet_time);
  return time;
}

bool RecoveryPolicy::try_wait_for_group(PendingEntry& entry, const RequestTerms& terms) {
  const unsigned layer_count = entry.get_complete_layer_count();
  if (!entry.recovery.is_group_member() || entry.recovery.has_corrupt_frame() || layer_count == 0 ||
      terms.transfer_layer_count > 0 || layer_count >= entry.segment->get_layer_count())
    return false;
  std::size_t missing_count = 0;
  for (const auto& [block, mask] : assembler_.list_missing_packets(*entry.segment, layer_count + 1))
    missing_count += std::popcount(mask);
  if (missing_count != entry.segment->get_manifest()->get_packet_count(layer_count)) return false;
  entry.upstream.retry_at = compute_repair_time(entry);
  return true;
}

Duration RecoveryPolicy::scale_timeout(Duration saturated_timeout, double frame_count) {
  return round_trip_timer_.scale_timeout(saturated_timeout, frame_count,
                                         compute_contention_factor());
}

bool RecoveryPolicy::is_base_layer_stuck(const PendingEntry& entry) {
  const RecoveryState& recovery = entry.recovery;
  return has_spare_airtime() && (recovery.has_symbols() || entry.segment != nullptr) &&
         entry.get_complete_layer_count() == 0 && !recovery.is_group_member() &&
         recovery.is_next_layer_available() &&
         recovery.get_idle_retry_count() >= kTransportTuning.silent_request_count &&
         environment_.now() - recovery.get_progress_time() > kTransportTuning.delivery_timeout;
}

bool RecoveryPolicy::has_spare_airtime() {
  const ChannelState& channel = face_.get_channel();
  return std::max(channel.recent_busy_ratio, channel.neighbor_total.busy_ratio) <
         kTransportTuning.max_delivery_busy_ratio;
}

void RecoveryPolicy::on_gap_detected(PendingEntry& entry) {
  if (entry.recovery.is_unanswered()) return;
  entry.schedule_retry(
      std::max(environment_.now() + kTransportTuning.reorder_time + compute_queue_delay(),
               entry.recovery.get_request_time() + 4 * kTransportTuning.reorder_time));
}

bool RecoveryPolicy::is_neighbor_silent(const PendingEntry& entry) {
  const unsigned unanswered_count = entry.recovery.get_unanswered_count();
  if (unanswered_count < kTransportTuning.silent_request_count) return false;
  // A neighbour cannot answer while it receives the base layers of a hidden sender.
  const Duration burst_time =
      compute_base_burst_time(*entry.state.stream, face_.get_channel().unicast.frame_seconds);
  const TimePoint start = environment_.now() - kTransportTuning.silence_timeout -
                          compute_silence_allowance() - 4 * burst_time;
  // A neighbour that this node hears is merely busy, and looking for another would add to the load.
  return entry.recovery.get_wait_start() <= start &&
         (unanswered_count >= 4 * kTransportTuning.silent_request_count ||
          !face_.was_heard_since(entry.upstream.neighbor->address, start));
}

Duration RecoveryPolicy::compute_data_timeout(const PendingEntry& entry) {
  const UpstreamRequest& upstream = entry.upstream;
  const unsigned layer = entry.get_complete_layer_count();
  if (entry.recovery.is_group_member()) return kTransportTuning.broadcast_quiet_time;
  if (layer >= std::max<unsigned>(upstream.playback_layer_count, 1))
    return scale_timeout(kTransportTuning.enhancement_queue_factor * kTransportTuning.reply_timeout,
                         kTransportTuning.transfer_frame_count);
  // A layer that has begun to arrive and then stops has lost frames, unless asking brought nothing.
  const bool has_partial_layer = entry.has_partial_layer();
  const unsigned idle_retry_count = entry.recovery.get_idle_retry_count();
  unsigned factor =
      layer == 0 ? kTransportTuning.base_queue_factor : kTransportTuning.enhancement_queue_factor;
  if (has_partial_layer && idle_retry_count == 0) {
    factor = 1;
  } else if (has_partial_layer && layer > 0) {
    factor = compute_repair_factor(idle_retry_count);
  }
  const bool is_pressing = layer == 0 && (upstream.is_urgent || has_partial_layer);
  return scale_timeout((is_pressing ? 1 : factor) * kTransportTuning.reply_timeout,
                       factor * factor * kTransportTuning.reply_frame_count);
}

void RecoveryPolicy::record_reply(PendingEntry& entry) {
  if (entry.recovery.record_reply()) {
    feedback_.report_liveness(*entry.upstream.neighbor, true);
    face_.record_reply(entry.upstream.neighbor->address);
  }
  entry.upstream.retry_at = compute_repair_time(entry);
}

}  // namespace ridgecast
