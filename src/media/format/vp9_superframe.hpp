#pragma once

#include "media/format/vp9_header.hpp"

namespace ridgecast::media {

/// Returns the frames that the index of `superframe` lists, `superframe` itself if it has no
/// index, or an empty vector if the index does not match the data.
std::vector<ByteSpan> split_superframe(ByteSpan superframe);

/// Returns a frame of a built superframe as it was before SuperframeBuilder hid it. See
/// parse_vp9_header() for `reference_widths`.
std::optional<Bytes> restore_shown_frame(ByteSpan frame, Vp9ReferenceWidths& reference_widths);

/// Joins the layers of successive pictures, starting at a key picture.
class SuperframeBuilder {
 public:
  /// `frames` holds 1 to 8 layers of one picture, base first, each marked as shown. Appends to
  /// `output` a superframe that shows only the last. Returns false if parse_vp9_header() rejects a
  /// frame.
  bool append_superframe(std::span<const ByteSpan> frames, Bytes& output);

 private:
  Vp9ReferenceWidths reference_widths_{};
};

}  // namespace ridgecast::media
