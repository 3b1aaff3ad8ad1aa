#include "forwarder/request_timer.hpp"

#include <cmath>

#include "forwarder/segment_rate.hpp"

namespace ridgecast {
namespace {

constexpr Duration kInitialRoundTrip = 20ms;
constexpr Duration kMinTimeoutMargin = 2ms;
constexpr Duration kMaxBackoffTime = 500ms;
/// How long after its usual arrival a live segment is overdue.
constexpr Duration kTransitAllowance = 450ms;
/// With short bursts, a longer transit time came from losses, and must not delay the next repair.
constexpr Duration kMaxUsualTransitTime = 700ms;
/// On a saturated channel, the wait for a reply or for the rest of a burst, and the frames ahead.
constexpr Duration kReplyTimeout = 120ms;
constexpr double kReplyFrameCount = 20;
/// See compute_contention_factor().
constexpr double kUncontendedIdleRatio = 0.6;
constexpr double kMaxContentionFactor = 4;
constexpr double kUncontendedSenderCount = 20;
/// How many times longer a layer can be queued upstream before it begins.
constexpr unsigned kBaseQueueFactor = 3;
constexpr unsigned kEnhancementQueueFactor = 8;
constexpr double kTransferFrameCount = 4000;
/// A paced broadcast that has been quiet for this long has ended; above one DTIM period.
constexpr Duration kBroadcastQuietTime = 230ms;
/// A phone that lacks a base layer repeats its request three times in this period before it is due.
constexpr Duration kFinalRepairTime = 500ms;
/// A neighbour is silent after this long with no reply, and this much longer on a saturated
/// channel.
constexpr Duration kSilenceTimeout = 200ms;
constexpr Duration kSaturatedSilenceTimeout = 1s;
constexpr unsigned kSilentRequestCount = 3;

Duration back_off(Duration timeout, double factor, unsigned exponent) {
  if (exponent == 0) return timeout;
  return from_seconds(std::min(to_seconds(timeout) * std::pow(factor, exponent),
                               to_seconds(2 * timeout + kMaxBackoffTime)));
}

/// Returns how many times longer than kReplyTimeout a backbone request waits for the channel. With
/// many senders, retries at a fixed rate would fill the channel, and then keep it full.
double compute_contention_factor(Face& face) {
  if (face.get_gate() != nullptr) return 1;
  const ChannelState& channel = face.get_channel();
  const double idle_ratio =
      1 - std::max(channel.recent_busy_ratio, channel.neighbor_total.busy_ratio);
  return std::clamp(std::min(kUncontendedIdleRatio / idle_ratio,
                             channel.contender_count / kUncontendedSenderCount),
                    1.0, kMaxContentionFactor);
}

/// Returns the time before which a live segment that has not begun to arrive is not late.
TimePoint get_overdue_time(const PendingEntry& entry) {
  if (entry.segment != nullptr || entry.upstream.has_symbols || entry.segment_number == kAnySegment)
    return {};
  const auto published_at = entry.state.estimate_publication_time(entry.segment_number);
  // Long bursts wait for each other, so their transit time varies by as much again.
  const LivePath& path = entry.state.path;
  const Duration transit_time = path.has_long_bursts
                                    ? 2 * path.transit_time
                                    : std::min(path.transit_time, kMaxUsualTransitTime);
  return published_at ? *published_at + transit_time + kTransitAllowance : TimePoint{};
}

}  // namespace

void RequestTimer::record_round_trip(Duration sample) {
  const Duration smoothed = smoothed_round_trip_.value_or(sample);
  round_trip_deviation_ += (std::chrono::abs(sample - smoothed) - round_trip_deviation_) / 4;
  smoothed_round_trip_ = smoothed + (sample - smoothed) / 8;
}

TimePoint RequestTimer::get_retry_time(const UpstreamRequest& upstream) const {
  const Duration timeout =
      scale_timeout(kReplyTimeout / (upstream.is_urgent ? 2 : 1), kReplyFrameCount);
  return add_crowd_delay(
      environment_.now() + back_off(timeout,
                                    std::clamp(compute_contention_factor(face_), 1.15, 1.5),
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
  if (entry.get_complete_layer_count() > 0) time = std::max(time, face_.get_pause().get_end());
  // The first requests of a crowd can then suppress the rest.
  if (upstream.is_broadcast) time += environment_.random.draw_duration(0ms, kBroadcastQuietTime);
  if (face_.get_gate() != nullptr && entry.get_complete_layer_count() == 0 &&
      !entry.waiters.empty()) {
    time = std::min(time, std::max(entry.waiters.front().terms.expiry - kFinalRepairTime,
                                   now + kFinalRepairTime / 3));
  }
  return add_crowd_delay(time, upstream);
}

bool RequestTimer::is_neighbor_silent(const PendingEntry& entry) const {
  const UpstreamRequest& upstream = entry.upstream;
  if (upstream.unanswered_count < kSilentRequestCount) return false;
  // A neighbour cannot answer while it receives the base layers of a hidden sender.
  const Duration burst_time =
      compute_base_burst_time(*entry.state.stream, face_.get_channel().unicast.frame_seconds);
  // Contention slows retries down, but not the detection of a dead neighbour.
  const Duration silence_timeout =
      from_seconds(to_seconds(kSaturatedSilenceTimeout) / compute_contention_factor(face_));
  const TimePoint start =
      environment_.now() - kSilenceTimeout - scale_timeout(silence_timeout, 0) - 4 * burst_time;
  // A neighbour that this node hears is merely busy, and looking for another would add to the load.
  return upstream.waiting_since <= start &&
         (upstream.unanswered_count >= 4 * kSilentRequestCount ||
          !face_.was_heard_since(upstream.neighbor->address, start));
}

Duration RequestTimer::scale_timeout(Duration saturated_timeout, double frame_count) const {
  const ChannelState& channel = face_.get_channel();
  Duration round_trip_timeout = smoothed_round_trip_.value_or(kInitialRoundTrip) +
                                std::max(4 * round_trip_deviation_, kMinTimeoutMargin);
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
  if (upstream.is_broadcast) return kBroadcastQuietTime;
  if (layer >= std::max<unsigned>(upstream.playback_layer_count, 1))
    return scale_timeout(kEnhancementQueueFactor * kReplyTimeout, kTransferFrameCount);
  // A layer that has begun to arrive and then stops has lost frames, unless asking brought nothing.
  unsigned factor = layer == 0 ? kBaseQueueFactor : kEnhancementQueueFactor;
  if (entry.has_partial_layer() && upstream.idle_retry_count == 0) factor = 1;
  // The repair may have been lost too, and a pole's whole subtree waits, so it backs off gradually.
  if (entry.has_partial_layer() && layer > 0 && face_.get_gate() == nullptr)
    factor = std::clamp<unsigned>(upstream.idle_retry_count, 1, factor);
  const bool is_pressing = layer == 0 && (upstream.is_urgent || entry.has_partial_layer());
  return scale_timeout((is_pressing ? 1 : factor) * kReplyTimeout,
                       factor * factor * kReplyFrameCount);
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
