#include "media/codec/track_lag.hpp"

#include <utility>

namespace ridgecast::media {
namespace {

/// Multiplexers and decoders put this much between two tracks that are on time.
constexpr Duration kInterleavingLag = 1s;
/// A decoder holds up to this much through a pause, which does not make its track late.
constexpr Duration kMaxDecoderDelay = 250ms;

}  // namespace

void TrackLag::begin_run(Duration time) {
  state_ = State::on_time;
  first_late_time_.reset();
  frame_time_ = arrival_time_ = padding_end_ = time;
}

void TrackLag::skip_outage(Duration duration) {
  frame_time_ += duration;
  arrival_time_ += duration;
}

void TrackLag::record_frame(Duration time, Duration leading_time) {
  frame_time_ = time;
  arrival_time_ = std::max(time, leading_time);
  if (time + kOverlapTolerance >= padding_end_) {
    state_ = State::on_time;
    first_late_time_.reset();
    return;
  }
  const Duration start = first_late_time_.emplace(first_late_time_.value_or(time));
  if (time < start + kMaxDecoderDelay || std::exchange(state_, State::late) == State::late) return;
  on_notice_(fmt::format("The {} arrives {:.1f} s late: it is dropped from {:.1f} s to {:.1f} s",
                         track_name_, to_seconds(leading_time - time), to_seconds(start),
                         to_seconds(padding_end_)));
}

Duration TrackLag::advance_padding(Duration leading_time, std::optional<Duration> timeout) {
  const bool has_ended = leading_time > arrival_time_ + limits_.maximum;
  const Duration max_lag = has_ended ? kInterleavingLag
                                     : std::clamp(arrival_time_ - frame_time_ + kInterleavingLag,
                                                  limits_.initial, limits_.maximum);
  padding_end_ = std::max(padding_end_, leading_time - timeout.value_or(max_lag));
  if (state_ == State::on_time && padding_end_ > frame_time_ + kOverlapTolerance) {
    state_ = State::missing;
    on_notice_(fmt::format("No {} since {:.1f} s: padding that track", track_name_,
                           to_seconds(frame_time_)));
  }
  return padding_end_;
}

}  // namespace ridgecast::media
