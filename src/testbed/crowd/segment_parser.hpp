#pragma once

#include <deque>
#include <map>

#include "base/identifiers.hpp"
#include "testbed/browser/messages.hpp"

namespace ridgecast::testbed {

/// Turns the fMP4 files of a real gateway back into the payloads that were published, whose digests
/// a viewer records. The pages of one process share it, so most files cost one comparison.
class SegmentParser {
 public:
  /// A malformed `file` becomes one payload, which matches no publication.
  MessageBody parse_segment(ByteSpan file, SegmentNumber number);

 private:
  struct ParsedFile {
    Bytes file;
    MessageBody body;
  };

  Buffer intern_payload(ByteSpan payload);

  std::deque<ParsedFile> recent_files_;  ///< Newest first.
  std::size_t recent_bytes_ = 0;
  /// Footage is looped, so its length bounds this table, and the memory of the pages' copies.
  std::map<Digest, Buffer> payloads_;
};

MessageBody parse_init_segment(ByteSpan file);

}  // namespace ridgecast::testbed
