#include "link/dtim_batch.hpp"

namespace ridgecast {
namespace {

/// One aggregate that began before the beacon, and the driver's delay in reporting it.
constexpr Duration kDrainReportDelay = 5ms;
constexpr Duration kSubmissionLead = 3ms;
constexpr Duration kExclusionLifetime = 3s;
constexpr int kPhaseCount = 128;
constexpr Duration kPhaseStep = DtimBatch::kPeriod / kPhaseCount;
/// The estimate is a lower bound.
constexpr Duration kPauseLag = 12ms;
/// The preamble and the shortest wait for the channel.
constexpr Duration kMinFrameOverhead = 54us;

std::size_t get_phase_index(TimePoint time) {
  return time.time_since_epoch() / kPhaseStep % kPhaseCount;
}

}  // namespace

void DtimBatch::add_frame(Frame frame, TimePoint now) {
  skip_missed_beacons(now);
  frames_.push_back(std::move(frame));
}

void DtimBatch::record_drain(TimePoint now) {
  if (excluded_until_.empty()) return;
  const TimePoint end = std::min(now - kDrainReportDelay, submitted_at_ + kPeriod);
  for (TimePoint time = std::max(submitted_at_, now - submitted_airtime_) + kPhaseStep; time < end;
       time += kPhaseStep)
    excluded_until_[get_phase_index(time)] = now + kExclusionLifetime;

  for (TimePoint time = beacon_at_; time < beacon_at_ + kPeriod; time += kPhaseStep) {
    if (now < excluded_until_[get_phase_index(time)]) continue;
    beacon_at_ = time;
    return;
  }
  // With no phase left, the beacon has moved.
  std::ranges::fill(excluded_until_, TimePoint{});
}

void DtimBatch::submit_frames(LinkDevice& device, Random& random, TimePoint now) {
  skip_missed_beacons(now);
  if (frames_.empty() || now < beacon_at_ - pause_lead_ || device.get_unicast_queue_depth() > 0)
    return;
  // Hidden poles whose beacons coincide would otherwise collide in every period.
  if (is_colliding_ && !is_full() && random.draw_index(2) == 0) {
    beacon_at_ += kPeriod;
    return;
  }
  excluded_until_.resize(kPhaseCount);
  submitted_at_ = now;
  submitted_airtime_ = {};
  // In random order, a fade or a hidden pole's batch costs each block the same share.
  for (; !frames_.empty(); frames_.pop_back()) {
    std::swap(frames_[random.draw_index(frames_.size())], frames_.back());
    const double megabits = static_cast<double>(frames_.back().get_wire_size()) * 8e-6;
    submitted_airtime_ +=
        kMinFrameOverhead + from_seconds(megabits / device.get_properties().broadcast_mbps);
    device.send_frame(kBroadcastAddress, std::move(frames_.back()), AccessCategory::best_effort);
  }
  // A pause that outlasted the batch would hide a wrong estimate.
  paused_until_ = beacon_at_ + std::min(kPauseLag, submitted_airtime_ / 2);
  beacon_at_ += kPeriod;
  pause_lead_ = std::max(pause_lead_ * 3 / 4, kMinPauseLead);
}

bool DtimBatch::are_unicasts_paused(TimePoint now) const {
  return now < paused_until_ || (!frames_.empty() && now >= beacon_at_ - pause_lead_);
}

std::optional<TimePoint> DtimBatch::get_next_event_time(TimePoint now) const {
  if (now < paused_until_) return paused_until_;
  if (frames_.empty()) return std::nullopt;
  return beacon_at_ - (are_unicasts_paused(now) ? kSubmissionLead : pause_lead_);
}

void DtimBatch::skip_missed_beacons(TimePoint now) {
  const Duration overdue = now + kSubmissionLead - beacon_at_;
  if (overdue < 0s) return;
  if (!frames_.empty()) pause_lead_ = std::min(2 * pause_lead_, kPeriod);
  beacon_at_ += (overdue / kPeriod + 1) * kPeriod;
}

}  // namespace ridgecast
