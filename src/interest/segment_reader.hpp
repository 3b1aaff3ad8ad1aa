#pragma once

#include <list>
#include <map>

#include "content/naming.hpp"
#include "interest/interest_plane.hpp"

namespace ridgecast::interest {

/// A packet that does not exist gives ErrorCode::no_route.
Result<Buffer> extract_packet(const Segment& segment, const PacketName& name);

/// Fetches whole segments and holds them for a few seconds, to answer the next Interests at once.
/// For a client that reads consecutive segments, it fetches one segment ahead.
class SegmentReader {
 public:
  explicit SegmentReader(const InterestContext& context);

  /// Returns an empty buffer unless a held or cached segment has the packet.
  Buffer find_packet(const PacketName& name);
  /// Has no timeout: a live segment is awaited until the handle is destroyed. A segment that
  /// does not exist gives ErrorCode::no_route.
  [[nodiscard]] OperationHandle fetch_segment(const StreamPtr& stream, SegmentNumber number,
                                              unsigned layer_count, Callback<Segment> on_done);

 private:
  class Fetch;
  struct HeldSegment {
    Segment segment;
    std::size_t byte_count = 0;
    std::uint8_t top_read_layer = 0;
    OperationHandle readahead;  ///< The fetch of the next segment.
  };

  /// Asks for the layers that were read of the segment before `current`, if that is held.
  OperationHandle start_readahead(const StreamPtr& stream, SegmentNumber current);
  void hold_segment(const Segment& segment);
  void release_segments();

  const InterestContext& context_;
  std::map<SegmentKey, HeldSegment> held_segments_;
  std::list<std::pair<TimePoint, SegmentKey>> release_queue_;
  std::size_t held_bytes_ = 0;
  Timer release_timer_;
};

}  // namespace ridgecast::interest
