#pragma once

#include "content/stream.hpp"

namespace ridgecast::media {

/// A part of a stream as a user states it. The default is the whole stream.
struct TimeRange {
  Duration start{};
  /// If present, the range starts this long before the end of the stream, instead of at `start`.
  std::optional<Duration> last;
  std::optional<Duration> duration;

  bool is_whole() const { return start <= 0s && !last && !duration; }
  /// Returns the start and the end in a stream of `length`. They can lie outside the stream.
  std::pair<Duration, Duration> get_interval(Duration length) const;
};

struct SegmentRange {
  SegmentNumber first = 0;
  SegmentNumber count = 0;
  Duration duration{};

  SegmentNumber get_end() const { return first + count; }
  Duration get_start_time() const { return kSegmentDuration * first; }
  Duration get_end_time() const { return get_start_time() + duration; }
  /// Returns the segments of this range from `from_segment` up to, but excluding, `end_segment`.
  SegmentRange select_subrange(SegmentNumber from_segment, SegmentNumber end_segment) const;
  /// Returns the segments of this range that overlap an interval, measured from the range's start.
  SegmentRange select_interval(Duration start, Duration end) const;
  bool operator==(const SegmentRange&) const = default;
};

/// Returns the start and end of `range` within the part of `stream` from `min_time` to `length`.
/// Throws Failure (invalid_input) if that is empty.
std::pair<Duration, Duration> resolve_time_range(const StreamDescription& stream, Duration min_time,
                                                 Duration length, const TimeRange& range);

/// Returns the description, without name and title, of a replay that refers to `range` of `source`.
StreamDescription describe_cut(const Stream& source, const SegmentRange& range);

}  // namespace ridgecast::media
