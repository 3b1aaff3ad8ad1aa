#include "media/transfer/segment_range.hpp"

#include "runtime/failure.hpp"

namespace ridgecast::media {

std::pair<Duration, Duration> TimeRange::get_interval(Duration length) const {
  if (!last) return {start, duration ? start + *duration : length};
  return {length - *last, length - *last + duration.value_or(*last)};
}

SegmentRange SegmentRange::select_subrange(SegmentNumber from_segment,
                                           SegmentNumber end_segment) const {
  from_segment = std::clamp(from_segment, first, get_end());
  end_segment = std::clamp(end_segment, from_segment, get_end());
  const auto get_time = [&](SegmentNumber number) {
    return std::min(kSegmentDuration * (number - first), duration);
  };
  return {from_segment, end_segment - from_segment, get_time(end_segment) - get_time(from_segment)};
}

SegmentRange SegmentRange::select_interval(Duration start, Duration end) const {
  start = std::clamp<Duration>(start, 0s, duration);
  end = std::clamp(end, start, duration);
  const SegmentNumber end_segment =
      end == duration ? get_end() : first + (end + kSegmentDuration - 1us) / kSegmentDuration;
  return select_subrange(start == end ? end_segment : first + start / kSegmentDuration,
                         end_segment);
}

std::pair<Duration, Duration> resolve_time_range(const StreamDescription& stream, Duration min_time,
                                                 Duration length, const TimeRange& range) {
  const auto [start, requested_end] = range.get_interval(length);
  const Duration end = std::min(requested_end, length);
  if (std::max(start, min_time) >= end) {
    throw_invalid_input(
        "the range that starts {} is empty: {} is {:.1f} s long{}",
        range.last ? fmt::format("{:.1f} s before the end", to_seconds(*range.last))
                   : fmt::format("at {:.1f} s", to_seconds(start)),
        stream.name.to_uri(), to_seconds(length),
        min_time > 0s ? fmt::format(", and its first {} s have expired", min_time / 1s) : "");
  }
  return {std::max(start, min_time), end};
}

StreamDescription describe_cut(const Stream& source, const SegmentRange& range) {
  StreamDescription::Cut cut = source.cut.value_or(StreamDescription::Cut{source.id, 0});
  cut.first_segment += range.first;
  if (source.cut) cut.parents.push_back(source.id);
  return {.layer_kbps = source.layer_kbps,
          .segment_count = range.count,
          .duration = range.duration,
          .media_parameters = source.media_parameters,
          .cut = cut};
}

}  // namespace ridgecast::media
