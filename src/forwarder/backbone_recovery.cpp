#include "base/knob.hpp"
#include "forwarder/backbone_recovery.hpp"

#include "forwarder/segment_rate.hpp"
#include "forwarder/symbol_capture.hpp"
#include "forwarder/transport_tuning.hpp"
#include "link/airtime.hpp"

namespace ridgecast {
namespace {

/// Returns the extra wait before a request for enhancement layers is repeated. Neither end of a
/// link sends them while its channel is saturated.
Duration compute_enhancement_delay(const ChannelState& channel, const PendingEntry& entry) {
  if (entry.get_complete_layer_count() == 0) return {};
  return 2 * (channel.neighbor_total.busy_ratio > kTransportTuning.saturated_neighbor_busy_ratio
                  ? ChannelState::kMaxSaturationDelay
                  : channel.compute_saturation_delay());
}

}  // namespace

void BackboneRecovery::schedule_renewal(PendingEntry& entry, TimePoint expiry) {
  UpstreamRequest& upstream = entry.upstream;
  if (expiry <= upstream.expiry) return;
  upstream.retry_at =
      std::min(upstream.retry_at,
               std::max(upstream.expiry - kTransportTuning.renewal_lead,
                        entry.recovery.get_request_time() + kTransportTuning.renewal_lead / 2));
}

bool BackboneRecovery::try_omit_request(PendingEntry& entry, RequestTerms& terms, bool is_first) {
  const RecoveryState& recovery = entry.recovery;
  if (recovery.is_unanswered() && get_face().has_best_effort_backlog() &&
      get_environment().now() - recovery.get_request_time() <
          std::min(6 * compute_queue_delay(), ChannelState::kMaxSaturationDelay))
    return true;
  return !is_first && try_wait_for_group(entry, terms);
}

TimePoint BackboneRecovery::compute_retry_time(const PendingEntry& entry) {
  const ChannelState& channel = get_face().get_channel();
  // A request that the radio has dropped needs a prompt retry; see try_omit_request().
  const Duration delay = compute_queue_delay() + compute_enhancement_delay(channel, entry);
  return get_environment().now() + delay +
         compute_reply_timeout(entry, std::clamp(compute_contention_factor(), 1.15, 1.5));
}

TimePoint BackboneRecovery::compute_repair_time(const PendingEntry& entry) {
  const ChannelState& channel = get_face().get_channel();
  Duration delay = compute_enhancement_delay(channel, entry);
  const unsigned layer = entry.get_complete_layer_count();
  if (const auto shared_at = entry.recovery.get_sharing_time(layer);
      shared_at && entry.segment != nullptr) {
    // Other neighbours may yet send what is missing, but a subtree cannot wait for them.
    const Duration wait = (entry.state.is_relayed ? kTransportTuning.relay_capture_wait
                                                  : kTransportTuning.leaf_capture_wait) /
                          (layer == 0 ? 2 : 1);
    const TimePoint time = std::min(get_environment().now() + wait,
                                    *shared_at + kTransportTuning.max_overhearing_time) +
                           delay + from_seconds(KNOB(RQ, 1) * to_seconds(compute_queue_delay()));
    return layer > 0 ? std::max(time, get_face().get_pause().get_end()) : time;
  }
  // The rest of a base layer is in the neighbour's driver. One that has not begun to arrive is
  // queued further upstream, and each hop there repairs its own losses.
  if (entry.get_complete_layer_count() == 0)
    delay += (entry.has_partial_layer() ? 1 : 3) * compute_queue_delay();
  if (get_face().is_congested() && !entry.has_partial_layer()) delay = std::max(delay, from_seconds(KNOB(QWAIT, 0.6)));
  if (entry.segment_number == kAnySegment && get_face().is_contended_backbone()) delay = std::max(delay, from_seconds(KNOB(EWAIT, 0.4)));
  return compute_data_deadline(entry, delay);
}

Duration BackboneRecovery::compute_queue_delay() {
  if (!get_face().get_estimator().get_contenders().can_be_many()) return {};
  const double contention =
      (compute_contention_factor() - 1) / (kTransportTuning.max_contention_factor - 1);
  return from_seconds(std::max(contention, get_face().is_congested() ? KNOB(QMIN, 0) : 0) * to_seconds(kTransportTuning.max_contention_delay)) +
         get_face().get_channel().compute_saturation_delay() / 6;
}

double BackboneRecovery::compute_contention_factor() {
  // With many senders, retries at a fixed rate would fill the channel, and then keep it full.
  const ChannelState& channel = get_face().get_channel();
  const double idle_ratio =
      1 - std::max(channel.recent_busy_ratio, channel.neighbor_total.busy_ratio);
  return std::clamp(std::min(kTransportTuning.uncontended_idle_ratio / idle_ratio,
                             1 / channel.contenders.compute_local_share()),
                    1.0, kTransportTuning.max_contention_factor);
}

Duration BackboneRecovery::compute_silence_allowance() {
  // Contention slows retries down, but not the detection of a dead neighbour.
  const Duration timeout = from_seconds(to_seconds(kTransportTuning.saturated_silence_timeout) /
                                        compute_contention_factor());
  return scale_timeout(timeout, 0) + 2 * get_face().get_channel().compute_saturation_delay();
}

bool BackboneRecovery::check_delivery(const PendingEntry& entry) {
  return is_base_layer_stuck(entry) || is_enhancement_transfer_stuck(entry);
}

unsigned BackboneRecovery::compute_repair_factor(unsigned idle_retry_count) const {
  // The repair may have been lost too, and a pole's whole subtree waits, so it backs off gradually.
  return std::min(idle_retry_count, kTransportTuning.enhancement_queue_factor);
}

bool BackboneRecovery::is_sender_known(const Reception& reception) const {
  // Anyone can send symbols under a pole's address, but a manifest has a credential. A pole whose
  // own symbols are corrupt fails to deliver; see check_delivery().
  return !reception.symbol_layer && reception.entry->segment == nullptr;
}

void BackboneRecovery::prepare_request(PendingEntry& entry, BlockRequest& request) {
  if (!request.has_manifest && (entry.recovery.has_symbols() || entry.parts != nullptr))
    request.missing.emplace_back();
  const LinkProperties& link = get_face().get_properties();
  request.is_listener = entry.is_listener && !request.is_unicast_only && can_share_unicasts(link);
  request.is_relay = entry.state.is_relayed;
  request.is_repeated_repair = KNOB(PLAIN, 1) && request.is_listener && request.has_manifest && entry.has_partial_layer() && !request.missing.empty() &&
                               entry.recovery.record_repair(request.missing.front().block);
  request.needs_no_status = KNOB(QUIET, 1) && (get_face().is_congested() || (KNOB(QEDGE, 1) && entry.segment_number == kAnySegment && entry.recovery.get_sequence() == 0 && get_face().is_contended_backbone())) && !request.repeat_delay && request.transfer_layer_count == 0 &&
                            (entry.recovery.get_sequence() == 0 || get_face().was_heard_since(entry.upstream.neighbor->address, get_environment().now() - 2s));
  request.is_after_broadcast |= entry.is_repairing_capture();
  entry.state.path.has_long_bursts =
      link.is_backbone_radio() &&
      compute_base_burst_time(*entry.state.stream, compute_unicast_seconds(link)) >=
          kTransportTuning.min_long_burst_time;
}

void BackboneRecovery::on_progress(const Reception& reception) {
  PendingEntry& entry = *reception.entry;
  RecoveryState& recovery = entry.recovery;
  // A repair request can wait in the driver for a whole burst, and would then fetch it again.
  // A listener's repair gets no status, and is small.
  if (reception.symbol_layer && entry.is_request_satisfied() && !entry.is_repairing_capture() &&
      recovery.acknowledge_request())
    send_cancellation(entry);
  // The manifest of symbols that came first lets the node say which packets it lacks.
  if (!reception.symbol_layer && recovery.has_symbols() && recovery.get_sequence() > 1)
    entry.upstream.retry_at = get_environment().now();
  if (entry.segment == nullptr || entry.has_end_of_partial_layer()) on_gap_detected(entry);
}

bool BackboneRecovery::is_enhancement_transfer_stuck(const PendingEntry& entry) {
  const RecoveryState& recovery = entry.recovery;
  const unsigned layer_count = entry.get_complete_layer_count();
  if (layer_count == 0 || layer_count >= entry.upstream.transfer_layer_count ||
      !recovery.is_next_layer_available() ||
      recovery.get_idle_retry_count() < kTransportTuning.silent_request_count)
    return false;
  // A transfer can wait behind other segments, so any symbol shows that the link works.
  const TimePoint waiting_since =
      std::max({recovery.get_progress_time(), last_symbol_at_, get_face().get_pause().get_end()});
  return get_environment().now() - waiting_since > 2 * kTransportTuning.delivery_timeout &&
         has_spare_airtime();
}

}  // namespace ridgecast
