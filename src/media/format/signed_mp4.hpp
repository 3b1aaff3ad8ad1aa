#pragma once

#include <optional>

#include "base/buffer.hpp"

namespace ridgecast::media {

/// Appends the signed `packets` to an fMP4 file, in a `free` box, which players skip.
void append_signed_packets(Bytes& file, ByteSpan packets);

struct SignedContent {
  ByteSpan packets;  ///< A view of the file.
  /// The layer payloads from which build_media_segment() made the file; none for an init segment.
  std::vector<Bytes> payloads;
};

/// Returns nothing if `file` is malformed.
std::optional<SignedContent> parse_signed_file(ByteSpan file);

/// Returns the concatenated members of parse_signed_file(), or no bytes if `file` is malformed.
Bytes extract_signed_content(ByteSpan file);

}  // namespace ridgecast::media
