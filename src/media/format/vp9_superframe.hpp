#pragma once

#include "media/format/vp9_header.hpp"

namespace ridgecast::media {

/// Joins the layers of successive pictures, starting at a key picture.
class SuperframeBuilder {
 public:
  /// `frames` holds 1 to 8 layers of one picture, base first, each marked as shown. The result
  /// shows only the last. Returns nullopt if parse_vp9_header() rejects a frame.
  std::optional<Bytes> build_superframe(std::span<const ByteSpan> frames);

 private:
  Vp9ReferenceWidths reference_widths_{};
};

}  // namespace ridgecast::media
