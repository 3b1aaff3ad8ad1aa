#pragma once

#include "content/part_stream.hpp"

namespace ridgecast {

/// The quarters [first_quarter, end_quarter) of a segment, which a viewer is sent at once: one
/// part, the rest of a segment whose first parts it has, or by default all of it.
struct SegmentSlice {
  static constexpr unsigned kQuarterCount = kMaxPartCount;
  static constexpr Duration kQuarterDuration = kSegmentDuration / kQuarterCount;

  unsigned first_quarter = 0;
  unsigned end_quarter = kQuarterCount;

  static constexpr SegmentSlice from_part(PartId part) {
    return {part.index * kQuarterCount / part.count, (part.index + 1) * kQuarterCount / part.count};
  }
  constexpr bool is_last() const { return end_quarter == kQuarterCount; }
  constexpr bool is_whole() const { return first_quarter == 0 && is_last(); }
  /// These times count from the start of the segment.
  constexpr Duration get_start_time() const { return first_quarter * kQuarterDuration; }
  constexpr Duration get_end_time() const { return end_quarter * kQuarterDuration; }
  constexpr Duration get_duration() const { return get_end_time() - get_start_time(); }
  bool operator==(const SegmentSlice&) const = default;
};

/// Returns what a viewer who needs the quarters from `first_quarter` on gets of `segment`, which is
/// a part that starts there or a whole segment.
inline SegmentSlice get_slice(const Segment& segment, unsigned first_quarter) {
  const PartId part = PartId::decode_number(segment.manifest->key.segment);
  return part.count > 1 ? SegmentSlice::from_part(part) : SegmentSlice{first_quarter};
}

}  // namespace ridgecast
