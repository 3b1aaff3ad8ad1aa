#include "media/codec/timestamp_corrector.hpp"

namespace ridgecast::media {
namespace {

constexpr Duration kMaxBackwardStep = 500ms;
/// A live track can advance this much more than the wall clock or the other track.
constexpr Duration kMaxForwardStep = 1500ms;
/// A recording has no wall clock. A step in both tracks is probably a splice, whereas a screen
/// recorder writes no picture while nothing changes.
constexpr Duration kMaxRecordedPause = 10s;
constexpr Duration kMaxRecordedStill = 10min;
/// A track that starts further than this from the other one has a clock of its own.
constexpr Duration kMaxStartSkew = 30s;
/// Even a container that keeps its pauses has no longer one; padding it would take too long.
constexpr Duration kMaxPause = 24h;

/// Returns how far `time` is ahead of `reference`, or 0.
Duration get_lead(std::optional<Duration> time, Duration reference) {
  return std::max(time.value_or(reference), reference) - reference;
}

}  // namespace

void TimestampCorrector::correct_packet(AVPacket& packet, bool is_audio,
                                        std::optional<Duration> arrival_time) {
  Track& track = is_audio ? audio_ : video_;
  const Track& other = is_audio ? video_ : audio_;
  const Duration max_step = get_max_step(track, other, arrival_time);
  const Duration duration = std::min(Duration(packet.duration), kMaxBackwardStep);
  // An MP4 edit list repeats earlier packets, which are decoded but not shown.
  const bool is_shown = (packet.flags & AV_PKT_FLAG_DISCARD) == 0;
  if (packet.dts != AV_NOPTS_VALUE && is_shown) {
    // Matroska stores no DTS, and the one that libavformat derives can step back at any B-frame.
    const bool is_false_step = should_keep_pauses_ && !is_audio && is_reordered(track, packet) &&
                               Duration(packet.dts) + track.offset < track.next_timestamp;
    if (!is_false_step) track.offset = choose_offset(track, other, Duration(packet.dts), max_step);
    track.next_timestamp = Duration(packet.dts) + track.offset + duration;
    track.arrival_time = arrival_time;
  }
  if (packet.dts != AV_NOPTS_VALUE) packet.dts += track.offset.count();
  if (packet.pts == AV_NOPTS_VALUE) return;
  packet.pts += track.offset.count();
  if (!is_shown) return;
  // RTP has no DTS. With B-frames, the one that libavformat derives steps some packets too late.
  const Duration time(packet.pts);
  if (track.next_timestamp && (time > *track.next_timestamp + max_step ||
                               time < *track.next_timestamp - duration - kMaxBackwardStep)) {
    packet.pts = AV_NOPTS_VALUE;
    return;
  }
  track.presentation_end = std::max(track.presentation_end.value_or(time), time + duration);
  if ((packet.flags & AV_PKT_FLAG_KEY) != 0)
    track.key_frame_times = {track.key_frame_times[1], time};
}

bool TimestampCorrector::is_reordered(const Track& track, const AVPacket& packet) {
  if (packet.pts == AV_NOPTS_VALUE) return false;
  const Duration time = Duration(packet.pts) + track.offset;
  // In an open GOP, pictures are shown before the key frame that they follow.
  if ((packet.flags & AV_PKT_FLAG_KEY) == 0) return time > track.key_frame_times[0];
  return time + kMaxBackwardStep >= track.presentation_end;
}

Duration TimestampCorrector::get_max_step(const Track& track, const Track& other,
                                          std::optional<Duration> arrival_time) const {
  if (should_keep_pauses_) return kMaxPause;
  if (!track.next_timestamp) return kMaxStartSkew;
  const Duration expected = *track.next_timestamp;
  // A pause shows first in the other track, or in the PTS of reordered pictures.
  const Duration lead = std::max(get_lead(other.next_timestamp, expected),
                                 get_lead(track.presentation_end, expected));
  if (arrival_time && track.arrival_time)
    return std::max(lead, *arrival_time - *track.arrival_time) + kMaxForwardStep;
  return other.next_timestamp > expected - kMaxRecordedPause ? lead + kMaxRecordedPause
                                                             : kMaxRecordedStill;
}

Duration TimestampCorrector::choose_offset(const Track& track, const Track& other,
                                           Duration timestamp, Duration max_step) const {
  if (!track.next_timestamp) {
    const Duration skew = timestamp + other.offset - other.next_timestamp.value_or(timestamp);
    return abs(skew) > max_step ? remove_step(other.offset, skew) : other.offset;
  }
  const Duration expected = *track.next_timestamp;
  const Duration step = timestamp + track.offset - expected;
  const Duration adopted_step = timestamp + other.offset - expected;
  const bool is_continuous = step >= -kMaxBackwardStep && step <= kMaxForwardStep;
  if (other.offset != track.offset && adopted_step >= -kMaxForwardStep &&
      adopted_step <= max_step && (!is_continuous || abs(adopted_step) < abs(step))) {
    return other.offset;
  }
  if (step >= -kMaxBackwardStep && step <= max_step) return track.offset;
  return remove_step(track.offset, step - get_lead(other.next_timestamp, expected));
}

Duration TimestampCorrector::remove_step(Duration offset, Duration step) const {
  on_reset_(step);
  return offset - step;
}

}  // namespace ridgecast::media
