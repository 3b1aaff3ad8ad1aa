#pragma once

#include "content/stream.hpp"

/// The parts of a live feed's segments are the segments of another stream,
/// `<name>/32=parts<count>/v=<version>`, so they are packaged and verified like any segment. See
/// journal/signed-parts.md.
namespace ridgecast {

/// Returns true if a segment can be published in `part_count` parts. 1 means that it has none.
constexpr bool is_valid_part_count(unsigned part_count) {
  return part_count == 1 || part_count == 2 || part_count == 4;
}

/// Returns the number that part `index` of `segment` has in its part stream.
constexpr SegmentNumber get_part_number(SegmentNumber segment, unsigned index,
                                        unsigned part_count) {
  return segment * part_count + index;
}

/// Returns the part stream of `feed`. It has no record of its own: that of `feed` authorises its
/// publisher. `part_count` is 2 or 4.
StreamPtr derive_part_stream(const Stream& feed, unsigned part_count);

/// Returns true if `keyword` is the text of the component that names a part stream.
bool is_part_keyword(std::string_view keyword);

}  // namespace ridgecast
