#include "media/codec/source_delay_meter.hpp"

#include <utility>

#include "media/codec/conversion.hpp"

namespace ridgecast::media {
namespace {

constexpr Duration kLagWindowDuration = 5s;
constexpr auto kMaxSteadyLagChange = duration_cast<Duration>(kLagWindowDuration * 2 * kMaxSlewRate);
/// A track that has been silent for longer says nothing about the other one's delay.
constexpr Duration kMaxTrackSilence = 1s;

}  // namespace

void SourceDelayMeter::record_frame(const FrameTiming& frame) {
  Track& track = tracks_[frame.is_audio ? 1 : 0];
  if (!track.arrival_time) track.window_start = frame.arrival_time;
  track.arrival_time = arrival_time_ = frame.arrival_time;
  track.lag = frame.arrival_time - frame.timestamp;
  track.on_time_lag = std::min(track.on_time_lag, track.lag);
  track.window_min_lag = std::min(track.window_min_lag, track.lag);
  if (frame.arrival_time < track.window_start + kLagWindowDuration) return;
  // A sender with a backlog falls further behind or catches up. One that keeps exactly to real time
  // has none: its clock has stopped for a while, or drifts.
  const Duration min_lag = std::exchange(track.window_min_lag, Duration::max());
  const auto previous_lag = std::exchange(track.previous_min_lag, min_lag);
  const bool is_fast =
      min_lag == track.on_time_lag && previous_lag > min_lag + kMaxSteadyLagChange / 2;
  track.fast_window_count = is_fast ? track.fast_window_count + 1 : 0;
  if (previous_lag && abs(min_lag - *previous_lag) < kMaxSteadyLagChange)
    track.on_time_lag = min_lag;
  track.window_start = frame.arrival_time;
}

Duration SourceDelayMeter::get_delay() const {
  std::optional<Duration> delay;
  for (const Track& track : tracks_) {
    if (track.arrival_time >= arrival_time_ - kMaxTrackSilence)
      delay = std::min(delay.value_or(Duration::max()), track.lag - track.on_time_lag);
  }
  return delay.value_or(0s);
}

}  // namespace ridgecast::media
