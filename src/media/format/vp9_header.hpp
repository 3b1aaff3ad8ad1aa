#pragma once

#include <optional>

#include "media/format/media_parameters.hpp"

namespace ridgecast::media {

/// frame_marker 2, profile 0, show_existing_frame 0, frame_type 1, show_frame 1, error_resilient 1.
/// The next byte is refresh_frame_flags.
inline constexpr std::uint8_t kVp9InterFrameFirstByte = 0b1000'0111;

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

/// Returns one bit for each reference buffer that a shown, error-resilient inter frame refreshes,
/// or nullopt for any other `frame`.
std::optional<unsigned> read_vp9_refresh_mask(ByteSpan frame);

}  // namespace ridgecast::media
