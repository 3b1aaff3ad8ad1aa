#pragma once

#include "content/segment_transport.hpp"
#include "producer/producer.hpp"

namespace ridgecast {

/// Signs the parts of a live publication's next segment, and puts them into the node's cache. They
/// are never stored or handed over to custody.
class PartWriter {
 public:
  /// `publication` and `transport` outlive the writer. `part_count` is 2 or 4.
  PartWriter(Publication& publication, SegmentTransport& transport, Identity publisher,
             unsigned part_count);

  /// Adds the next part, with one payload for each layer. Returns the key of the segment to which
  /// it belongs if the part was published. It is not published while the feed has no version, or if
  /// its name has been used, or if it is the short end of the feed; the segment still includes it.
  Result<std::optional<SegmentKey>> append_part(std::vector<Bytes> payloads);
  bool has_parts() const { return !parts_.empty(); }
  /// Returns the join of the parts since the previous call. Append exactly that as the segment, so
  /// that it cannot contradict them.
  Result<std::vector<Bytes>> take_segment_payloads();

 private:
  Publication& publication_;
  SegmentTransport& transport_;
  Identity publisher_;
  unsigned part_count_;
  std::vector<std::vector<Bytes>> parts_;
  /// The segment whose parts were signed last, and how many of the current `parts_` were signed.
  std::optional<SegmentKey> signed_key_;
  std::size_t signed_count_ = 0;
};

}  // namespace ridgecast
