#include "forwarder/request_timer.hpp"

#include <cmath>

#include "forwarder/segment_rate.hpp"
#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

Duration back_off(Duration timeout, double factor, unsigned exponent) {
  if (exponent == 0) return timeout;
  return from_seconds(std::min(to_seconds(timeout) * std::pow(factor, exponent),
                               to_seconds(2 * timeout + kTransportTuning.max_backoff_time)));
}

/// Returns how many times longer than `reply_timeout` a backbone request waits for the channel.
/// With many senders, retries at a fixed rate would fill the channel, and then keep it full.
double compute_contention_factor(Face& face) {
  if (face.get_gate() != nullptr) return 1;
  const ChannelState& channel = face.get_channel();
  const double idle_ratio =
      1 - std::max(channel.recent_busy_ratio, channel.neighbor_total.busy_ratio);
  return std::clamp(std::min(kTransportTuning.uncontended_idle_ratio / idle_ratio,
                             1 / channel.contenders.compute_local_share()),
                    1.0, kTransportTuning.max_contention_factor);
}

/// Returns the extra wait before a request for enhancement layers is repeated. Neither end of a
/// link sends them while its channel is saturated.
Duration compute_enhancement_delay(const ChannelState& channel, unsigned held_layer_count) {
  if (held_layer_count == 0) return {};
  return 2 * (channel.neighbor_total.busy_ratio > kTransportTuning.saturated_neighbor_busy_ratio
                  ? ChannelState::kMaxSaturationDelay
                  : channel.compute_saturation_delay());
}

/// Returns the time before which a live segment that has not begun to arrive is not late.
TimePoint get_overdue_time(const PendingEntry& entry) {
  if (entry.segment != nullptr || entry.upstream.has_symbols || entry.segment_number == kAnySegment)
    return {};
  const auto published_at = entry.state.estimate_publication_time(entry.segment_number);
  // Long bursts wait for each other, so their transit time varies by as much again.
  const LivePath& path = entry.state.path;
  const Duration transit_time =
      path.has_long_bursts ? 2 * path.get_bounded_transit_time()
                           : std::min(path.transit_time, kTransportTuning.max_usual_transit_time);
  return published_at ? *published_at + transit_time + kTransportTuning.transit_allowance
                      : TimePoint{};
}

}  // namespace

void RequestTimer::record_round_trip(Duration sample) {
  // One sample shows no jitter, and on a tunnel a retry that crosses its data fetches it again.
  if (!smoothed_round_trip_ && face_.get_properties().is_point_to_point)
    round_trip_deviation_ = sample / 4;
  const Duration smoothed = smoothed_round_trip_.value_or(sample);
  round_trip_deviation_ += (std::chrono::abs(sample - smoothed) - round_trip_deviation_) / 4;
  smoothed_round_trip_ = smoothed + (sample - smoothed) / 8;
}

void RequestTimer::record_status(const UpstreamRequest& upstream, std::uint8_t sequence) {
  const std::uint8_t later_request_count = upstream.sequence - sequence;
  if (later_request_count == 0) return record_round_trip(environment_.now() - upstream.sent_at);
  // While the timeout is below a tunnel's round-trip time, no status answers the latest request.
  if (face_.get_properties().is_point_to_point &&
      later_request_count + 1 == upstream.unanswered_count)
    record_round_trip(environment_.now() - upstream.waiting_since);
}

TimePoint RequestTimer::get_retry_time(const UpstreamRequest& upstream,
                                       unsigned held_layer_count) const {
  const ChannelState& channel = face_.get_channel();
  // A request that the radio has dropped needs a prompt retry; see is_request_queued().
  const Duration delay =
      channel.compute_saturation_delay() / 6 + compute_enhancement_delay(channel, held_layer_count);
  const Duration timeout =
      scale_timeout(kTransportTuning.reply_timeout / (upstream.is_urgent ? 2 : 1),
                    kTransportTuning.reply_frame_count);
  return add_crowd_delay(
      environment_.now() + delay +
          back_off(timeout, std::clamp(compute_contention_factor(face_), 1.15, 1.5),
                   upstream.unanswered_count - 1),
      upstream);
}

TimePoint RequestTimer::get_repair_time(const PendingEntry& entry) const {
  const UpstreamRequest& upstream = entry.upstream;
  const TimePoint now = environment_.now();
  const double factor =
      face_.has_radio_statistics() && (entry.get_complete_layer_count() > 0 ||
                                       (entry.segment == nullptr && !upstream.is_urgent))
          ? 1.5
          : 1.15;
  TimePoint time =
      std::max(now + back_off(get_data_timeout(entry), factor, upstream.idle_retry_count),
               get_overdue_time(entry));
  const ChannelState& channel = face_.get_channel();
  time += compute_enhancement_delay(channel, entry.get_complete_layer_count());
  // A base layer that has not begun to arrive is probably queued upstream.
  if (entry.get_complete_layer_count() == 0 && !entry.has_partial_layer())
    time += channel.compute_saturation_delay() / 2;
  if (entry.get_complete_layer_count() > 0) time = std::max(time, face_.get_pause().get_end());
  // The first requests of a crowd can then suppress the rest.
  if (upstream.is_broadcast)
    time += environment_.random.draw_duration(0ms, kTransportTuning.broadcast_quiet_time);
  if (face_.get_gate() != nullptr && entry.get_complete_layer_count() == 0 &&
      !entry.waiters.empty()) {
    time = std::min(
        time, std::max(entry.waiters.front().terms.expiry - kTransportTuning.final_repair_time,
                       now + kTransportTuning.final_repair_time / 3));
  }
  return add_crowd_delay(time, upstream);
}

bool RequestTimer::is_request_queued(const UpstreamRequest& upstream) const {
  return upstream.unanswered_count > 0 && face_.get_channel().compute_saturation_delay() > 0s &&
         face_.has_best_effort_backlog() &&
         environment_.now() < upstream.sent_at + ChannelState::kMaxSaturationDelay;
}

bool RequestTimer::is_neighbor_silent(const PendingEntry& entry) const {
  const UpstreamRequest& upstream = entry.upstream;
  if (upstream.unanswered_count < kTransportTuning.silent_request_count) return false;
  // A neighbour cannot answer while it receives the base layers of a hidden sender.
  const Duration burst_time =
      compute_base_burst_time(*entry.state.stream, face_.get_channel().unicast.frame_seconds);
  // Contention slows retries down, but not the detection of a dead neighbour.
  const Duration silence_timeout = from_seconds(
      to_seconds(kTransportTuning.saturated_silence_timeout) / compute_contention_factor(face_));
  const TimePoint start = environment_.now() - kTransportTuning.silence_timeout -
                          scale_timeout(silence_timeout, 0) - 4 * burst_time -
                          2 * face_.get_channel().compute_saturation_delay();
  // A neighbour that this node hears is merely busy, and looking for another would add to the load.
  return upstream.waiting_since <= start &&
         (upstream.unanswered_count >= 4 * kTransportTuning.silent_request_count ||
          !face_.was_heard_since(upstream.neighbor->address, start));
}

bool RequestTimer::is_base_layer_stuck(const PendingEntry& entry) const {
  const UpstreamRequest& upstream = entry.upstream;
  const ChannelState& channel = face_.get_channel();
  return (upstream.has_symbols || entry.segment != nullptr) &&
         entry.get_complete_layer_count() == 0 && !upstream.is_broadcast &&
         upstream.is_base_available &&
         upstream.idle_retry_count >= kTransportTuning.silent_request_count &&
         environment_.now() - upstream.progress_at > kTransportTuning.delivery_timeout &&
         std::max(channel.recent_busy_ratio, channel.neighbor_total.busy_ratio) <
             kTransportTuning.max_delivery_busy_ratio;
}

Duration RequestTimer::scale_timeout(Duration saturated_timeout, double frame_count) const {
  const ChannelState& channel = face_.get_channel();
  Duration round_trip_timeout =
      smoothed_round_trip_.value_or(kTransportTuning.initial_round_trip) +
      std::max(4 * round_trip_deviation_, kTransportTuning.min_timeout_margin);
  // On a radio, a long round trip was a wait for the channel, and says little about the next.
  if (face_.has_radio_statistics())
    round_trip_timeout = std::min(round_trip_timeout, saturated_timeout);
  // A pole has far more phones than backbone neighbours in its queue.
  const double load_factor =
      std::sqrt(channel.recent_busy_ratio) * (face_.get_gate() != nullptr ? 2 : 1);
  return std::max({round_trip_timeout, face_.get_retry_time(),
                   from_seconds(to_seconds(saturated_timeout) * load_factor *
                                compute_contention_factor(face_))}) +
         from_seconds(face_.has_radio_statistics() ? frame_count * channel.unicast.frame_seconds
                                                   : 0);
}

Duration RequestTimer::get_data_timeout(const PendingEntry& entry) const {
  const UpstreamRequest& upstream = entry.upstream;
  const unsigned layer = entry.get_complete_layer_count();
  if (upstream.is_broadcast) return kTransportTuning.broadcast_quiet_time;
  if (layer >= std::max<unsigned>(upstream.playback_layer_count, 1))
    return scale_timeout(kTransportTuning.enhancement_queue_factor * kTransportTuning.reply_timeout,
                         kTransportTuning.transfer_frame_count);
  // A layer that has begun to arrive and then stops has lost frames, unless asking brought nothing.
  unsigned factor =
      layer == 0 ? kTransportTuning.base_queue_factor : kTransportTuning.enhancement_queue_factor;
  if (entry.has_partial_layer() && upstream.idle_retry_count == 0) factor = 1;
  // The repair may have been lost too, and a pole's whole subtree waits, so it backs off gradually.
  if (entry.has_partial_layer() && layer > 0 && face_.get_gate() == nullptr)
    factor = std::clamp<unsigned>(upstream.idle_retry_count, 1, factor);
  const bool is_pressing = layer == 0 && (upstream.is_urgent || entry.has_partial_layer());
  return scale_timeout((is_pressing ? 1 : factor) * kTransportTuning.reply_timeout,
                       factor * factor * kTransportTuning.reply_frame_count);
}

TimePoint RequestTimer::add_crowd_delay(TimePoint time, const UpstreamRequest& upstream) const {
  const FeedbackGate* gate = face_.get_gate();
  if (gate == nullptr) return time;
  // One lost broadcast makes a whole crowd ask again, so the random delay grows with the crowd.
  if (!upstream.is_urgent)
    time += environment_.random.draw_duration(0ms, gate->get_share_interval() / 3);
  // A request that waited at the gate would be stale by the time it left.
  return std::max(time, gate->get_share_time());
}

}  // namespace ridgecast
