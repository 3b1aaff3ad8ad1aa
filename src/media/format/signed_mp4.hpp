#pragma once

#include "base/buffer.hpp"

namespace ridgecast::media {

/// Appends the signed `packets` to an fMP4 file, in a `free` box, which players skip.
void append_signed_packets(Bytes& file, ByteSpan packets);

/// Returns the signed packets of `file` and then, if it is a media segment, the layer payloads from
/// which build_media_segment() made it. Returns no bytes if `file` is malformed.
Bytes extract_signed_content(ByteSpan file);

}  // namespace ridgecast::media
