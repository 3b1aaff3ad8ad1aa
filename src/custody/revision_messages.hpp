#pragma once

#include "content/stream.hpp"

// docs/reference/link-protocol.md gives the encoding of these messages.
namespace ridgecast::custody {

/// Asks a pole to confirm a revision of a stream's record, or gives that confirmation.
struct RevisionMessage {
  /// The sender has synced this revision, or a higher one, to its disk.
  bool is_confirmation = false;
  StreamId stream{};
  std::uint32_t revision = 0;
};

Bytes encode_revision_message(const RevisionMessage& message);
std::optional<RevisionMessage> decode_revision_message(ByteSpan body);

}  // namespace ridgecast::custody
