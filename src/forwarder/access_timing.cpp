#include "forwarder/poll_timing.hpp"

namespace ridgecast {
namespace {

/// A paced broadcast that has been quiet for this long has ended; above one DTIM period.
constexpr Duration kBroadcastQuietTime = 230ms;
/// Spreads a crowd's requests for repair, so that the first ones can suppress the rest.
constexpr Duration kBroadcastPollSpread = 250ms;
constexpr Duration kLastPollLead = 500ms;

class AccessTiming final : public PollTiming {
 public:
  using PollTiming::PollTiming;

  TimePoint get_retry_time(const UpstreamRequest& upstream) const override {
    return add_crowd_delay(environment_.now() + back_off(get_radio_timeout(250ms), 1.15,
                                                         upstream.unanswered_count - 1),
                           upstream, 0ms);
  }

  TimePoint get_poll_time(const PendingEntry& entry) const override {
    const UpstreamRequest& upstream = entry.upstream;
    const Duration timeout =
        back_off(upstream.is_broadcast ? get_broadcast_timeout(entry)
                                       : get_radio_timeout(get_unicast_timeout(entry)),
                 face_.has_radio_statistics() ? 1.5 : 1.25, upstream.idle_poll_count);
    const TimePoint time = defer_until_overdue(entry, environment_.now() + timeout);
    return std::min(
        add_crowd_delay(time, upstream, upstream.is_broadcast ? kBroadcastPollSpread : 0ms),
        get_last_poll_time(entry));
  }

  bool is_neighbor_silent(const PendingEntry& entry) const override {
    const UpstreamRequest& upstream = entry.upstream;
    // A pole that a phone can hear is merely busy, and looking for another would add to its load.
    return PollTiming::is_neighbor_silent(entry) &&
           (upstream.unanswered_count >= 4 * kSilentRequestCount ||
            !face_.was_heard_since(
                upstream.neighbor->address,
                environment_.now() - std::max(kSilenceTimeout, get_radio_timeout(1s))));
  }

 private:
  /// Returns the latest poll that can still bring a missing base layer in time.
  TimePoint get_last_poll_time(const PendingEntry& entry) const {
    if (entry.get_complete_layer_count() > 0 || entry.demands.empty()) return TimePoint::max();
    const TimePoint time = std::max(entry.demands.front().terms.expiry - kLastPollLead,
                                    environment_.now() + kLastPollLead / 3);
    return add_crowd_delay(time, entry.upstream, 0ms);
  }

  /// One lost broadcast makes a whole crowd poll, so the random delay grows with the crowd.
  TimePoint add_crowd_delay(TimePoint time, const UpstreamRequest& upstream,
                            Duration min_spread) const {
    const FeedbackGate* gate = face_.get_gate();
    if (gate == nullptr) return time;
    const Duration spread =
        std::max(min_spread, upstream.is_urgent ? 0ms : gate->get_share_interval() / 3);
    // A request that waited at the gate would be stale by the time it left.
    return std::max(time + environment_.random.draw_duration(0ms, spread), gate->get_share_time());
  }

  Duration get_broadcast_timeout(const PendingEntry& entry) const {
    const bool can_wait = entry.get_complete_layer_count() > 0 && !entry.demands.empty() &&
                          entry.demands.front().terms.expiry - environment_.now() > 1500ms;
    return kBroadcastQuietTime * (can_wait ? 2 : 1);
  }

  /// Returns the timeout on a saturated channel. A layer that has begun to arrive and then stops
  /// has lost frames; one that has not begun is probably still queued at the pole.
  Duration get_unicast_timeout(const PendingEntry& entry) const {
    const unsigned layer = entry.get_complete_layer_count();
    if (layer == 0 && entry.upstream.is_urgent)
      return 200ms + from_seconds(1000 * face_.get_frame_seconds(false));
    if (layer == 0) return entry.segment != nullptr ? 400ms : 700ms;
    if (entry.upstream.playback_layer_count == 0) return 3s;
    return entry.segment->get_top_layer() >= layer ? 600ms : 2400ms;
  }
};

}  // namespace

std::unique_ptr<PollTiming> create_access_timing(Face& face, Environment& environment) {
  return std::make_unique<AccessTiming>(face, environment);
}

}  // namespace ridgecast
