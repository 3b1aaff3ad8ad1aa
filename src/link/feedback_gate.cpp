#include "link/feedback_gate.hpp"

#include <algorithm>

namespace ridgecast {
namespace {

/// With their retries, this many control frames a second take about a seventh of the channel.
constexpr double kCellFrameRate = 600;
/// Enough for a name lookup, the live edge, a first segment and their retries.
constexpr int kBurstFrameCount = 6;
/// An overloaded pole misses requests and counts too few viewers, so a lower count applies slowly.
constexpr double kCrowdDecay = 0.97;
/// Both apply to a saturated channel, and shrink with the square of the busy ratio.
constexpr Duration kMinGateBackoff = 80ms;
constexpr Duration kMaxGateBackoff = 8s;

}  // namespace

Duration FeedbackGate::get_share_interval() const {
  return from_seconds(crowd_size_ / kCellFrameRate);
}

void FeedbackGate::record_crowd_size(double viewer_count) {
  crowd_size_ = std::max(viewer_count, kCrowdDecay * crowd_size_);
}

void FeedbackGate::record_transmission(TimePoint now, double busy_ratio, Random& random) {
  const Duration interval = get_share_interval();
  share_available_at_ =
      std::max(share_available_at_, now - (kBurstFrameCount - 1) * interval) + interval;

  const bool was_idle = now - backoff_end_ > 1s;
  backoff_ = std::clamp(was_idle ? Duration{} : 2 * backoff_, kMinGateBackoff, kMaxGateBackoff);
  backoff_end_ = now + from_seconds(to_seconds(backoff_) * busy_ratio * busy_ratio *
                                    (0.5 + random.draw_fraction()));
}

void FeedbackGate::record_reply() {
  if (backoff_ > 0s) share_available_at_ -= get_share_interval();
  backoff_ = {};
  backoff_end_ = {};
}

}  // namespace ridgecast
