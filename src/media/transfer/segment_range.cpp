#include "media/transfer/segment_range.hpp"

#include "runtime/failure.hpp"

namespace ridgecast::media {

SegmentRange select_segments(const StreamDescription& stream, SegmentNumber available_count,
                             const TimeRange& range) {
  const Duration length = stream.segment_count && stream.duration > 0s
                              ? stream.duration
                              : kSegmentDuration * available_count;
  const Duration start = range.last ? length - std::min(*range.last, length) : range.start;
  const Duration end = std::min(start + range.duration.value_or(length), length);
  if (start >= end) {
    throw_invalid_input("the range that starts at {:.1f} s is empty: {} is {:.1f} s long",
                        to_seconds(start), stream.name.to_uri(), to_seconds(length));
  }
  const SegmentNumber first = start / kSegmentDuration;
  const SegmentNumber count = (end - 1us) / kSegmentDuration + 1 - first;
  return {first, count, std::min(kSegmentDuration * count, length - kSegmentDuration * first)};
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
