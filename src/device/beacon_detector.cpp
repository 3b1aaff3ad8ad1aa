#include "device/beacon_detector.hpp"

#include <utility>

namespace ridgecast {
namespace {

constexpr std::size_t kWaitHistorySize = 8;
constexpr int kMinExplainedWaitCount = 3;
/// A late reading, or a drift of the radio's clock, can contradict the true schedule.
constexpr int kWaitsPerContradiction = 4;
/// How far a short wait can advance the phase: the spread of the first frame's release time.
constexpr Duration kMaxPhaseCorrection = 3ms;

/// Returns how long the first frame may need after its beacon. A shorter wait shows nothing.
Duration get_release_tolerance(Duration period) { return period / 8; }

TimePoint find_last_beacon(const BeaconSchedule& schedule, TimePoint time) {
  const Duration offset = (time - schedule.last_beacon) % schedule.period;
  return time - (offset < 0s ? offset + schedule.period : offset);
}

}  // namespace

void BeaconDetector::record_wait(TimePoint start, TimePoint end, Duration period) {
  if (schedule_ && end - start <= get_release_tolerance(period) &&
      find_last_beacon(*schedule_, end) >= start)
    return;
  if (waits_.size() == kWaitHistorySize) waits_.erase(waits_.begin());
  waits_.push_back({start, end});
  const std::optional<BeaconSchedule> previous = std::exchange(schedule_, std::nullopt);
  int best_score = 1;
  for (const Wait& wait : waits_) {
    // Otherwise a frame that left without waiting, shortly before a beacon, would move the phase.
    if (wait.end - wait.start <= get_release_tolerance(period) &&
        (!previous || find_last_beacon(*previous, wait.end + kMaxPhaseCorrection) < wait.start))
      continue;
    const BeaconSchedule candidate{period, wait.end};
    const int score = score_schedule(candidate);
    if (score < best_score) continue;
    best_score = score;
    schedule_ = candidate;
  }
}

int BeaconDetector::score_schedule(const BeaconSchedule& candidate) const {
  const Duration tolerance = get_release_tolerance(candidate.period);
  int explained_count = 0;
  int contradiction_count = 0;
  int trailing_contradiction_count = 0;
  for (const auto& [start, end] : waits_) {
    const TimePoint beacon = find_last_beacon(candidate, end);
    if (beacon < start) {
      ++contradiction_count;
      ++trailing_contradiction_count;
    } else if (end - beacon <= tolerance && end - start > tolerance) {
      ++explained_count;
      trailing_contradiction_count = 0;
    }
  }
  const bool is_plausible = explained_count >= kMinExplainedWaitCount + contradiction_count / 2 &&
                            trailing_contradiction_count <= 1 &&
                            contradiction_count * kWaitsPerContradiction <= std::ssize(waits_);
  return is_plausible ? explained_count - contradiction_count : 0;
}

std::optional<BeaconSchedule> BeaconDetector::get_schedule(TimePoint now) const {
  if (!schedule_) return std::nullopt;
  return BeaconSchedule{schedule_->period, find_last_beacon(*schedule_, now)};
}

}  // namespace ridgecast
