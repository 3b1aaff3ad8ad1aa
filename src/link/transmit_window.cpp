#include "link/transmit_window.hpp"

namespace ridgecast {
namespace {

/// The time that frames may wait for the channel, beyond their own airtime and the report delay.
constexpr Duration kProgressTimeout = 1ms;
constexpr Duration kFirstBackoff = 500us;
constexpr unsigned kMaxBackoffExponent = 5;

/// Longer bursts than this are worth a proportionally longer wait for a free channel.
constexpr Duration kShortBurst = 15ms;
/// A burst needs one more prompt probe for each such time that it lasts, up to kMaxProbeCount.
constexpr Duration kBurstTimePerProbe = 30ms;
constexpr unsigned kMaxProbeCount = 4;
/// A probe can destroy a frame nearby, so the backoff is at least this share of the burst.
constexpr double kFirstBackoffShare = 0.003;

}  // namespace

void TransmitWindow::record_frame(double seconds, TimePoint now) {
  queued_seconds_ += frame_seconds_.emplace_back(seconds);
  if (now <= progress_deadline_) progress_deadline_ += from_seconds(seconds);
}

void TransmitWindow::record_depth(std::size_t depth, TimePoint now) {
  if (frame_seconds_.size() <= depth) return;
  // A probe is not to blame for the frames ahead of it.
  if (probe_position_ > 1) extend_progress_deadline(now);
  for (; frame_seconds_.size() > depth; frame_seconds_.pop_front()) {
    queued_seconds_ -= frame_seconds_.front();
    if (is_probing() && --probe_position_ == 0) finish_probe(now);
  }
  if (now <= progress_deadline_) extend_progress_deadline(now);
}

void TransmitWindow::start_probe(LinkAddress destination, Duration burst_time, TimePoint now) {
  if (destination != probed_destination_ || missing_probe_count_ == 0 || now > progress_deadline_)
    missing_probe_count_ = std::min<unsigned>(1 + burst_time / kBurstTimePerProbe, kMaxProbeCount);
  probe_position_ = frame_seconds_.size();
  if (!is_probing()) missing_probe_count_ = 0;
  probed_destination_ = destination;
  probed_at_ = now;
  burst_time_ = burst_time;
  extend_progress_deadline(now);
}

bool TransmitWindow::is_confirmed(LinkAddress destination, TimePoint now) const {
  return missing_probe_count_ == 0 && destination == probed_destination_ &&
         now <= progress_deadline_;
}

TimePoint TransmitWindow::get_next_probe_time(LinkAddress destination) const {
  const auto backoff = std::ranges::find(backoffs_, destination, &Backoff::destination);
  return backoff == backoffs_.end() ? TimePoint{} : backoff->next_probe_at;
}

void TransmitWindow::finish_probe(TimePoint now) {
  // The estimate creeps up, so that a slow driver or a saturated channel cannot fail every probe.
  const double creep_factor =
      to_seconds(kShortBurst) / to_seconds(std::max(burst_time_, kShortBurst));
  report_delay_ =
      std::min(now - probed_at_,
               report_delay_ + from_seconds(to_seconds(report_delay_ / 4 + 100us) * creep_factor));
  const auto backoff = std::ranges::find(backoffs_, probed_destination_, &Backoff::destination);
  const unsigned failure_count = backoff == backoffs_.end() ? 0 : backoff->failure_count;
  const bool is_prompt = now <= progress_deadline_;
  if (is_prompt && --missing_probe_count_ > 0) return;
  if (backoff != backoffs_.end()) backoffs_.erase(backoff);
  if (is_prompt) return;
  const Duration first_backoff =
      std::max(kFirstBackoff, from_seconds(to_seconds(burst_time_) * kFirstBackoffShare));
  backoffs_.push_back({probed_destination_, std::min(failure_count + 1, kMaxBackoffExponent),
                       now + first_backoff * ((1 << failure_count) - 1)});
}

void TransmitWindow::extend_progress_deadline(TimePoint now) {
  progress_deadline_ = now + report_delay_ + kProgressTimeout + from_seconds(queued_seconds_);
}

}  // namespace ridgecast
