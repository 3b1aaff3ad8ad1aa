#pragma once

#include <optional>

#include "media/format/media_parameters.hpp"

namespace ridgecast::media {

/// The frame width in each of a VP9 decoder's reference buffers; 0 if the buffer is empty.
using Vp9ReferenceWidths = std::array<std::uint32_t, 8>;

struct Vp9Header {
  bool is_key_frame = false;
  /// The length of uncompressed_header(), without the padding to a byte boundary.
  std::size_t bit_count = 0;
  /// Zero for an inter frame.
  FrameSize key_frame_size;
};

/// Parses the uncompressed header of a shown, error-resilient, profile 0 frame and rejects any
/// other. The header's length depends on the frame width, which an inter frame can inherit, so
/// frames must be parsed in decoding order with the same `reference_widths`.
std::optional<Vp9Header> parse_vp9_header(ByteSpan frame, Vp9ReferenceWidths& reference_widths);

}  // namespace ridgecast::media
