#include "forwarder/round_trip_timer.hpp"

#include <cmath>

#include "forwarder/transport_tuning.hpp"

namespace ridgecast {

void RoundTripTimer::record_round_trip(Duration sample) {
  // One sample shows no jitter, and on a tunnel a retry that crosses its data fetches it again.
  if (!smoothed_round_trip_ && face_.get_properties().is_point_to_point)
    round_trip_deviation_ = sample / 4;
  const Duration smoothed = smoothed_round_trip_.value_or(sample);
  round_trip_deviation_ += (std::chrono::abs(sample - smoothed) - round_trip_deviation_) / 4;
  smoothed_round_trip_ = smoothed + (sample - smoothed) / 8;
}

void RoundTripTimer::record_status(const RecoveryState& recovery, std::uint8_t sequence,
                                   TimePoint now) {
  const std::uint8_t later_request_count = recovery.get_sequence() - sequence;
  if (later_request_count == 0) return record_round_trip(now - recovery.get_request_time());
  // While the timeout is below a tunnel's round-trip time, no status answers the latest request.
  if (face_.get_properties().is_point_to_point &&
      later_request_count + 1U == recovery.get_unanswered_count())
    record_round_trip(now - recovery.get_wait_start());
}

Duration RoundTripTimer::scale_timeout(Duration saturated_timeout, double frame_count,
                                       double contention_factor) const {
  const ChannelState& channel = face_.get_channel();
  Duration round_trip_timeout =
      smoothed_round_trip_.value_or(kTransportTuning.initial_round_trip) +
      std::max(4 * round_trip_deviation_, kTransportTuning.min_timeout_margin);
  // On a radio, a long round trip was a wait for the channel, and says little about the next.
  if (face_.has_radio_statistics())
    round_trip_timeout = std::min(round_trip_timeout, saturated_timeout);
  return std::max({round_trip_timeout, face_.get_retry_time(),
                   from_seconds(to_seconds(saturated_timeout) *
                                std::sqrt(channel.recent_busy_ratio) * contention_factor)}) +
         from_seconds(face_.has_radio_statistics() ? frame_count * channel.unicast.frame_seconds
                                                   : 0);
}

Duration apply_backoff(Duration timeout, double factor, unsigned exponent) {
  if (exponent == 0) return timeout;
  return from_seconds(std::min(to_seconds(timeout) * std::pow(factor, exponent),
                               to_seconds(2 * timeout + kTransportTuning.max_backoff_time)));
}

}  // namespace ridgecast
