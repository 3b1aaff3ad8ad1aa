#pragma once

#include <optional>

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

struct TrackLagLimits {
  /// The output waits this long for a track that stops arriving, since it may be only late.
  Duration initial;
  /// The longest wait for a track that keeps arriving late.
  Duration maximum;
};

inline constexpr TrackLagLimits kLiveLagLimits{.initial = 6s, .maximum = 30s};
/// The encoded video that waits for its audio takes 23 MB a minute.
inline constexpr TrackLagLimits kClipLagLimits{.initial = 10min, .maximum = 10min};
/// A frame that is further than this in the padding is late.
inline constexpr Duration kOverlapTolerance = 100ms;

/// Decides when a track that is behind the other one is padded, and reports what that costs. All
/// times are output times; `leading_time` is the end of the track that is ahead.
class TrackLag {
 public:
  TrackLag(std::string_view track_name, TrackLagLimits limits, NoticeHandler on_notice)
      : track_name_(track_name), limits_(limits), on_notice_(std::move(on_notice)) {}

  /// The track has been output up to `time`, and its next frame is expected there.
  void begin_run(Duration time);
  /// Both tracks were extended by `duration`.
  void skip_outage(Duration duration);
  void record_frame(Duration time, Duration leading_time);
  /// Returns the time up to which the track must be output now, with padding if necessary. A
  /// `timeout` replaces the limits.
  Duration advance_padding(Duration leading_time, std::optional<Duration> timeout);
  Duration get_padding_end() const { return padding_end_; }

 private:
  enum class State { on_time, missing, late };

  std::string_view track_name_;
  TrackLagLimits limits_;
  NoticeHandler on_notice_;
  State state_ = State::on_time;
  Duration frame_time_{};
  /// The `leading_time` at which the newest frame arrived.
  Duration arrival_time_{};
  Duration padding_end_{};
  std::optional<Duration> first_late_time_;
};

}  // namespace ridgecast::media
