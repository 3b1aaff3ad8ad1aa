#include "link/pause_controller.hpp"

#include <cmath>

#include "link/tuning.hpp"

namespace ridgecast {

Duration PauseController::compute_lateness(const BaseWait& wait, double busy_ratio, TimePoint now) {
  const double slack_share =
      std::clamp(1 - busy_ratio, kLinkTuning.min_slack_share, kLinkTuning.max_slack_share);
  const Duration slack =
      std::clamp(wait.deadline - now, kLinkTuning.min_slack, kLinkTuning.max_slack);
  return std::max(now - wait.start - from_seconds(slack_share * to_seconds(slack)), Duration{});
}

void PauseController::record_lateness(Duration lateness, TimePoint now) {
  if (lateness <= 0s) return;
  const Duration pause = std::min(kCheckInterval + 2 * lateness, kMaxPause);
  extend_pause(pause, now);
  neighbor_end_ = std::max(neighbor_end_, now + pause);
}

void PauseController::record_neighbor_pause(Duration pause, double busy_ratio, TimePoint now) {
  pause = std::min(pause, kMaxPause);
  extend_pause(pause, now);
  if (pause <= kMaxHopDecrement) return;
  const Duration decrement = std::clamp(from_seconds((1 - busy_ratio) * to_seconds(kMaxPause)),
                                        kCheckInterval, kMaxHopDecrement);
  neighbor_end_ = std::max(neighbor_end_, now + pause - decrement);
}

void PauseController::record_channel(const ChannelState& channel, TimePoint now) {
  const double max_busy_ratio =
      std::lerp(kLinkTuning.max_enhancement_busy_ratio, 1.0, channel.contenders.compute_sparsity());
  if (channel.recent_busy_ratio > max_busy_ratio) extend_pause(kCheckInterval / 2, now);
}

void PauseController::extend_pause(Duration pause, TimePoint now) {
  const TimePoint start = std::max(end_, now);
  if (now + pause <= start) return;
  if (end_ < now) start_ = now;
  end_ = now + pause;
  total_time_ += end_ - start;
}

}  // namespace ridgecast
