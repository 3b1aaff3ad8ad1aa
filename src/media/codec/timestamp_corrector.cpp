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

}  // namespace

void TimestampCorrector::correct_packet(AVPacket& packet, bool is_audio,
                                        std::optional<Duration> arrival_time) {
  Track& track = is_audio ? audio_ : video_;
  if (packet.dts != AV_NOPTS_VALUE) {
    track.offset =
        choose_offset(track, is_audio ? video_ : audio_, Duration(packet.dts), arrival_time);
    packet.dts += track.offset.count();
    track.next_timestamp =
        Duration(packet.dts) + std::min(Duration(packet.duration), kMaxBackwardStep);
    track.arrival_time = arrival_time;
  }
  if (packet.pts != AV_NOPTS_VALUE) packet.pts += track.offset.count();
}

Duration TimestampCorrector::choose_offset(const Track& track, const Track& other,
                                           Duration timestamp,
                                           std::optional<Duration> arrival_time) const {
  if (!track.next_timestamp) {
    const Duration skew = timestamp + other.offset - other.next_timestamp.value_or(timestamp);
    return abs(skew) > kMaxStartSkew ? remove_step(other.offset, skew) : other.offset;
  }
  const Duration expected = *track.next_timestamp;
  const Duration other_lead =
      std::max(other.next_timestamp.value_or(expected), expected) - expected;
  Duration max_step = kMaxRecordedStill;
  if (arrival_time && track.arrival_time) {
    max_step = std::max(other_lead, *arrival_time - *track.arrival_time) + kMaxForwardStep;
  } else if (other.next_timestamp > expected - kMaxRecordedPause) {
    max_step = other_lead + kMaxRecordedPause;
  }

  const Duration step = timestamp + track.offset - expected;
  const Duration adopted_step = timestamp + other.offset - expected;
  const bool is_continuous = step >= -kMaxBackwardStep && step <= kMaxForwardStep;
  if (other.offset != track.offset && adopted_step >= -kMaxForwardStep &&
      adopted_step <= max_step && (!is_continuous || abs(adopted_step) < abs(step))) {
    return other.offset;
  }
  if (step >= -kMaxBackwardStep && step <= max_step) return track.offset;
  return remove_step(track.offset, step - other_lead);
}

Duration TimestampCorrector::remove_step(Duration offset, Duration step) const {
  on_reset_(step);
  return offset - step;
}

}  // namespace ridgecast::media
