#include "forwarder/poll_timing.hpp"

#include <cmath>

namespace ridgecast {
namespace {

constexpr Duration kInitialTimeout = 20ms;
/// A radio goes on retrying a frame for about this long.
constexpr Duration kRadioRetryTime = 35ms;
constexpr Duration kMinTimeoutMargin = 2ms;
constexpr Duration kMaxPollInterval = 500ms;
/// How long after its usual arrival a live segment is overdue.
constexpr Duration kTransitAllowance = 450ms;

}  // namespace

void PollTiming::record_round_trip(Duration sample) {
  const Duration smoothed = smoothed_round_trip_.value_or(sample);
  round_trip_deviation_ += (std::chrono::abs(sample - smoothed) - round_trip_deviation_) / 4;
  smoothed_round_trip_ = smoothed + (sample - smoothed) / 8;
}

bool PollTiming::is_neighbor_silent(const PendingEntry& entry) const {
  const UpstreamRequest& upstream = entry.upstream;
  return upstream.unanswered_count >= kSilentRequestCount &&
         environment_.now() - upstream.waiting_since >= kSilenceTimeout;
}

Duration PollTiming::back_off(Duration timeout, double factor, unsigned exponent) {
  if (exponent == 0) return timeout;
  return from_seconds(std::min(to_seconds(timeout) * std::pow(factor, exponent),
                               to_seconds(2 * timeout + kMaxPollInterval)));
}

TimePoint PollTiming::defer_until_overdue(const PendingEntry& entry, TimePoint time) {
  if (entry.segment != nullptr || entry.upstream.has_symbols || entry.segment_number == kAnySegment)
    return time;
  const auto published_at = entry.state.estimate_publication_time(entry.segment_number);
  if (!published_at) return time;
  const Duration transit_time = entry.state.path.transit_time;
  // Long bursts wait for each other, so their transit time varies by as much again.
  const Duration variation = entry.state.path.has_long_bursts ? transit_time : 0s;
  return std::max(time, *published_at + transit_time + variation + kTransitAllowance);
}

Duration PollTiming::get_round_trip_timeout() const {
  return smoothed_round_trip_
             ? *smoothed_round_trip_ + std::max(4 * round_trip_deviation_, kMinTimeoutMargin)
             : kInitialTimeout;
}

Duration PollTiming::get_radio_timeout(Duration busy_channel_timeout) const {
  const Duration retry_time = face_.has_radio_statistics() ? kRadioRetryTime : 0s;
  return std::max({get_round_trip_timeout(), retry_time,
                   from_seconds(to_seconds(busy_channel_timeout) *
                                std::sqrt(face_.get_monitor().get_busy_ratio()))});
}

}  // namespace ridgecast
