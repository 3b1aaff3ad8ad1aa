#include "forwarder/phone_recovery.hpp"

#include <bit>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

void record_notice(StreamState& state, const BlockStatus& status, TimePoint now) {
  state.record_ceiling(status.key.segment, status.ceiling, now);
  if (StreamState::BroadcastNotice* known = state.find_notice(status.key.segment)) {
    known->ceiling = status.ceiling;
  } else {
    state.notices.push_back({status.key.segment, status.ceiling});
  }
}

bool PhoneRecovery::try_omit_request(PendingEntry& entry, RequestTerms& terms, bool is_first) {
  return is_first ? try_join_broadcast(entry, terms) : try_wait_for_group(entry, terms);
}

void PhoneRecovery::on_waiter_expired(const PendingEntry& entry) {
  // A peer that has lost its own pole goes on accepting requests, so it is never silent.
  if (entry.get_complete_layer_count() == 0)
    get_feedback().avoid_neighbor(*entry.upstream.neighbor, kTransportTuning.failure_penalty);
}

TimePoint PhoneRecovery::compute_retry_time(const PendingEntry& entry) {
  return add_crowd_delay(get_environment().now() + compute_reply_timeout(entry, 1.15), entry);
}

TimePoint PhoneRecovery::compute_repair_time(const PendingEntry& entry) {
  // The estimator takes a sample only when it is read, and the feedback gate needs a recent one.
  get_face().get_channel();
  TimePoint time = compute_data_deadline(entry, 0s);
  if (entry.get_complete_layer_count() == 0 && !entry.waiters.empty()) {
    time = std::min(
        time, std::max(entry.waiters.front().terms.expiry - kTransportTuning.final_repair_time,
                       get_environment().now() + kTransportTuning.final_repair_time / 3));
  }
  return add_crowd_delay(time, entry);
}

Duration PhoneRecovery::compute_silence_allowance() {
  return scale_timeout(kTransportTuning.saturated_silence_timeout, 0);
}

bool PhoneRecovery::check_delivery(const PendingEntry& entry) {
  const bool is_base_stuck = is_base_layer_stuck(entry);
  // A peer accepts a request for layers that it lacks, and may have no way to get them.
  const bool is_transfer_stuck =
      entry.get_complete_layer_count() < entry.upstream.transfer_layer_count &&
      (entry.segment != nullptr || !entry.state.stream->is_running_feed()) &&
      get_environment().now() - entry.recovery.get_progress_time() >
          kTransportTuning.delivery_timeout;
  if (is_base_stuck || is_transfer_stuck)
    get_feedback().avoid_neighbor(*entry.upstream.neighbor, kTransportTuning.failure_penalty);
  return is_base_stuck;
}

unsigned PhoneRecovery::compute_repair_factor(unsigned /*idle_retry_count*/) const {
  return kTransportTuning.enhancement_queue_factor;
}

bool PhoneRecovery::try_join_broadcast(PendingEntry& entry, RequestTerms& terms) {
  const StreamState::BroadcastNotice* notice = entry.state.find_notice(entry.segment_number);
  if (notice == nullptr || terms.is_urgent || terms.transfer_layer_count > 0) return false;
  const unsigned sample_interval = std::bit_ceil(static_cast<unsigned>(std::clamp<double>(
      get_face().get_gate()->get_crowd_size() / kTransportTuning.sampled_viewer_count, 4,
      kMaxPhoneViewerCount)));
  // A fixed period makes the pole's count exact over that many segments.
  std::optional<std::uint8_t>& phase = entry.state.sample_phase;
  if (!phase) phase = get_environment().random.draw_index(kMaxPhoneViewerCount);
  if ((entry.segment_number + *phase) % sample_interval == 0) {
    terms.viewer_count *= sample_interval;
    return false;
  }
  entry.recovery.join_group();
  entry.upstream.ceiling = notice->ceiling;
  entry.upstream.retry_at = compute_repair_time(entry);
  return true;
}

TimePoint PhoneRecovery::add_crowd_delay(TimePoint time, const PendingEntry& entry) {
  const FeedbackGate& gate = *get_face().get_gate();
  // One lost broadcast makes a whole crowd ask again, so the random delay grows with the crowd.
  if (!entry.upstream.is_urgent)
    time += get_environment().random.draw_duration(0ms, gate.get_share_interval() / 3);
  // A request that waited at the gate would be stale by the time it left.
  return std::max(time, gate.get_share_time());
}

}  // namespace ridgecast
