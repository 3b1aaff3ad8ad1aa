#include "link/feedback_gate.hpp"

#include <algorithm>

#include "link/tuning.hpp"

namespace ridgecast {

Duration FeedbackGate::get_share_interval() const {
  return from_seconds(crowd_size_ / kLinkTuning.cell_frame_rate);
}

void FeedbackGate::record_crowd_size(double viewer_count) {
  crowd_size_ = std::max(viewer_count, kLinkTuning.crowd_decay * crowd_size_);
}

void FeedbackGate::record_transmission(TimePoint now, double busy_ratio, Random& random) {
  const Duration interval = get_share_interval();
  share_available_at_ =
      std::max(share_available_at_, now - (kLinkTuning.burst_frame_count - 1) * interval) +
      interval;

  const bool was_idle = now - backoff_end_ > 1s;
  backoff_ = std::clamp(was_idle ? Duration{} : 2 * backoff_, kLinkTuning.min_gate_backoff,
                        kLinkTuning.max_gate_backoff);
  backoff_end_ = now + from_seconds(to_seconds(backoff_) * busy_ratio * busy_ratio *
                                    (0.5 + random.draw_fraction()));
}

void FeedbackGate::record_reply() {
  if (backoff_ > 0s) share_available_at_ -= get_share_interval();
  backoff_ = {};
  backoff_end_ = {};
}

}  // namespace ridgecast
