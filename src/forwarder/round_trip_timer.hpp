#pragma once

#include "forwarder/recovery_state.hpp"
#include "link/face.hpp"

namespace ridgecast {

/// Measures the round-trip time of one face's requests, and derives timeouts. On an idle link a
/// retry is free and follows the round-trip time; the busier the link, the longer the timeout.
class RoundTripTimer {
 public:
  explicit RoundTripTimer(Face& face) : face_(face) {}

  void record_round_trip(Duration sample);
  /// Takes a sample from the status for `sequence`, the first after the unanswered requests.
  void record_status(const RecoveryState& recovery, std::uint8_t sequence, TimePoint now);
  /// Returns `saturated_timeout` scaled to the present load and by `contention_factor`, plus the
  /// time of `frame_count` frames.
  Duration scale_timeout(Duration saturated_timeout, double frame_count,
                         double contention_factor) const;

 private:
  Face& face_;
  std::optional<Duration> smoothed_round_trip_;
  Duration round_trip_deviation_{};
};

/// Returns `timeout` times `factor` to the power of `exponent`, within `max_backoff_time`.
Duration apply_backoff(Duration timeout, double factor, unsigned exponent);

}  // namespace ridgecast
