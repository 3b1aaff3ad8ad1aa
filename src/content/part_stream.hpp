#pragma once

#include "content/segment.hpp"

/// The parts of a live feed's segments are named as the segments of another stream,
/// `<name>/32=parts<count>/v=<version>`, so they are packaged and verified like any segment. Inside
/// a node and on its links, a part's key has the feed's own id and a reserved segment number, so it
/// shares the feed's tree, flows and ceilings. See journal/signed-parts.md.
namespace ridgecast {

inline constexpr unsigned kMaxPartCount = 4;
/// Parts lower the live delay by up to 1.5 s. They are off until their cost in picture and in good
/// sessions is within the limits of journal/signed-parts.md; turn them on for a quiet site.
inline constexpr unsigned kDefaultPartCount = 1;
/// The segments from this number on have no parts. A feed reaches it after four years.
inline constexpr SegmentNumber kMaxPartedSegmentCount = 1U << 26;

/// Returns true if a segment can be published in `part_count` parts. 1 means that it has none.
constexpr bool is_valid_part_count(unsigned part_count) {
  return part_count == 1 || part_count == 2 || part_count == kMaxPartCount;
}

/// Part `index` of the `count` parts of `segment`. A count of 1 is the whole segment.
struct PartId {
  SegmentNumber segment = 0;
  std::uint8_t index = 0;
  std::uint8_t count = 1;

  /// Returns the inverse of encode_number().
  static constexpr PartId decode_number(SegmentNumber number) {
    const SegmentNumber tag = number >> kTagShift;
    const unsigned count = tag == kHalfTag ? 2 : tag == kQuarterTag ? kMaxPartCount : 1;
    const unsigned index = number % kMaxPartCount;
    if (count == 1 || index >= count) return {number};
    return {number / kMaxPartCount % kMaxPartedSegmentCount, static_cast<std::uint8_t>(index),
            static_cast<std::uint8_t>(count)};
  }
  /// Returns the segment number of the SegmentKey.
  constexpr SegmentNumber encode_number() const {
    if (count == 1) return segment;
    return (count == 2 ? kHalfTag : kQuarterTag) << kTagShift | (segment * kMaxPartCount + index);
  }
  /// Returns how long before the whole segment the part is published.
  constexpr Duration get_lead_time() const {
    return kSegmentDuration * (count - 1 - index) / count;
  }
  bool operator==(const PartId&) const = default;

  static constexpr unsigned kTagShift = 28;
  static constexpr SegmentNumber kHalfTag = 0xc;
  static constexpr SegmentNumber kQuarterTag = 0xd;
};

/// Returns true if `number` is the segment number of a part's key.
constexpr bool is_part_number(SegmentNumber number) {
  return PartId::decode_number(number).count > 1;
}

/// What a node holds of one part.
struct ReceivedPart {
  /// It has no manifest until the base layer is complete.
  Segment segment;
  /// No further layer is expected.
  bool is_final = false;
};

/// As package_segment(), for a part of `feed`.
Result<Segment> package_part(const Stream& feed, PartId part, std::span<const Bytes> payloads,
                             const Identity& publisher,
                             std::size_t packet_size = kDefaultPacketSize);

/// Checks that `packet` is a well-formed manifest of `part`, signed by the publisher of `feed`.
Result<ManifestPtr> verify_part_manifest(const Stream& feed, PartId part, const Buffer& packet);

/// Returns true if `keyword` is the text of the component that names a part stream.
bool is_part_keyword(std::string_view keyword);

}  // namespace ridgecast
