#pragma once

#include "content/segment.hpp"
#include "directory/directory.hpp"

/// The bytes that a phone uploads.
namespace ridgecast::sharing {

/// Returns the manifest packet, followed by the payload of each layer.
Bytes encode_segment_copy(const Segment& segment);
/// Rebuilds the packets from `copy`. Returns nothing unless all of it is what the publisher signed
/// as segment `number`.
std::optional<Segment> verify_segment_copy(const Stream& stream, SegmentNumber number,
                                           ByteSpan copy);

/// Returns the certificate and the record of `stream`, after those of its source if it is a cut.
Bytes encode_record_copy(const Directory& directory, const Stream& stream);
/// Passes the records in `copy` to Directory::publish_offered_record(), which verifies them.
void publish_record_copy(Directory& directory, ByteSpan copy);

}  // namespace ridgecast::sharing
