#include <cmath>

#include "forwarder/base_burst.hpp"
#include "forwarder/poll_timing.hpp"

namespace ridgecast {
namespace {

constexpr Duration kRetryTimeout = 150ms;
constexpr Duration kUrgentRetryTimeout = 50ms;
constexpr Duration kRepairTimeout = 110ms;
constexpr Duration kBaseTimeout = 350ms;
constexpr Duration kEnhancementTimeout = 800ms;
constexpr Duration kTransferTimeout = 1500ms;
constexpr Duration kBusySilenceTimeout = 200ms;
/// A hidden sender's burst deafens a neighbour, for longer on a slow link, and requests only damage
/// that burst. So each timeout grows by the airtime of this many frames.
constexpr double kRetryFrameCount = 20;
constexpr double kDataFrameCount = 150;
constexpr double kTransferFrameCount = 4000;
/// The longer a base layer takes on one hop, the more such bursts follow one another. With bursts
/// of kLongBaseBurst a healthy neighbour may be deaf for kLongDeafTime.
constexpr Duration kLongBaseBurst = 100ms;
constexpr Duration kLongDeafTime = 800ms;
constexpr Duration kMaxDeafTime = 4s;

/// Returns true if the next layer is one that only a transfer wants.
bool is_paced(const PendingEntry& entry) {
  return entry.get_complete_layer_count() >=
         std::max<unsigned>(entry.upstream.playback_layer_count, 1);
}

class BackboneTiming final : public PollTiming {
 public:
  using PollTiming::PollTiming;

  TimePoint get_retry_time(const UpstreamRequest& upstream) const override {
    return environment_.now() +
           back_off(get_radio_timeout(upstream.is_urgent ? kUrgentRetryTimeout : kRetryTimeout) +
                        get_airtime(kRetryFrameCount),
                    1.15, upstream.unanswered_count - 1);
  }

  TimePoint get_poll_time(const PendingEntry& entry) const override {
    const bool is_slow_backoff = face_.has_radio_statistics() && !entry.upstream.is_urgent;
    const Duration timeout = back_off(
        get_radio_timeout(get_data_timeout(entry)) + get_airtime(count_preceding_frames(entry)),
        is_slow_backoff ? 1.5 : 1.25, entry.upstream.idle_poll_count);
    return defer_until_overdue(entry, environment_.now() + timeout);
  }

  bool is_neighbor_silent(const PendingEntry& entry) const override {
    const UpstreamRequest& upstream = entry.upstream;
    return PollTiming::is_neighbor_silent(entry) &&
           environment_.now() - upstream.waiting_since >=
               get_radio_timeout(kBusySilenceTimeout) + estimate_deaf_time(*entry.state.stream);
  }

 private:
  Duration get_airtime(double frame_count) const {
    return face_.has_radio_statistics() ? from_seconds(frame_count * face_.get_frame_seconds(false))
                                        : 0s;
  }

  Duration estimate_deaf_time(const Stream& stream) const {
    const Duration burst = compute_base_burst_time(stream, to_seconds(get_airtime(1)));
    const double burst_ratio = to_seconds(burst) / to_seconds(kLongBaseBurst);
    return std::min(from_seconds(to_seconds(kLongDeafTime) * std::pow(burst_ratio, 3)),
                    kMaxDeafTime);
  }

  /// Returns about how many frames cross the channel before the entry's next packet does.
  static double count_preceding_frames(const PendingEntry& entry) {
    if (is_paced(entry)) return kTransferFrameCount;
    return entry.has_partial_layer() ? kRetryFrameCount : kDataFrameCount;
  }

  /// Returns the timeout on a saturated channel. A layer that has begun to arrive and then stops
  /// has lost frames; one that has not begun is probably still queued upstream.
  Duration get_data_timeout(const PendingEntry& entry) const {
    const UpstreamRequest& upstream = entry.upstream;
    if (is_paced(entry)) return kTransferTimeout;
    if (entry.has_partial_layer()) return kRepairTimeout;
    if (entry.get_complete_layer_count() > 0) return kEnhancementTimeout;
    return upstream.is_urgent ? kRepairTimeout : kBaseTimeout;
  }
};

}  // namespace

std::unique_ptr<PollTiming> create_backbone_timing(Face& face, Environment& environment) {
  if (face.get_properties().is_point_to_point) return create_wire_timing(face, environment);
  return std::make_unique<BackboneTiming>(face, environment);
}

}  // namespace ridgecast
