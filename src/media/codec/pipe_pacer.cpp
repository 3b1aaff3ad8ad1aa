#include "media/codec/pipe_pacer.hpp"

#include <algorithm>

namespace ridgecast::media {
namespace {

/// A camera that is taken for a recording may still run this much faster than real time.
constexpr double kMaxPipeSpeed = 1.002;
/// A source that needs no pacing for this long, and takes as long to within the tolerance, is a
/// camera. Pacing would turn a fast clock into a backlog in the sender, which nothing measures.
constexpr Duration kObservationDuration = 10s;
constexpr Duration kObservationTolerance = 1500ms;

}  // namespace

Duration PipePacer::get_due_time(bool is_audio, Duration timestamp, Duration now) {
  if (!first_timestamp_) first_read_time_ = now;
  const Duration time = timestamp - first_timestamp_.emplace(first_timestamp_.value_or(timestamp));
  if (is_audio) {
    audio_time_ = time;
  } else {
    audio_lead_ = std::max(audio_time_ - time, Duration{});
  }
  // The video sets the pace, so that a fast audio clock cannot hold it up.
  const auto due_time =
      duration_cast<Duration>((is_audio ? time - audio_lead_ : time) / kMaxPipeSpeed);
  if (source_kind_ == SourceKind::unknown && due_time > now) source_kind_ = SourceKind::recording;
  if (source_kind_ == SourceKind::unknown && time >= kObservationDuration) {
    const bool is_real_time = abs(now - first_read_time_ - time) < kObservationTolerance;
    source_kind_ = is_real_time ? SourceKind::camera : SourceKind::recording;
  }
  return source_kind_ == SourceKind::camera ? now : due_time;
}

}  // namespace ridgecast::media
