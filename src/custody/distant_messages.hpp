#pragma once

#include "custody/custody_context.hpp"
#include "custody/segment_set_table.hpp"

// The datagrams of DatagramPort::distant_copy, encoded as in docs/reference/link-protocol.md.
namespace ridgecast::custody {

using SegmentSets = std::map<StreamId, SegmentSet>;

/// A fourth copy is at least this many hops from the other three.
inline constexpr unsigned kMinDistantHopCount = 4;
inline constexpr std::size_t kMaxNamedCustodianCount = 16;
/// The ranges that fit in one datagram.
inline constexpr std::size_t kMaxDistantRangeCount = 60;

/// Asks a pole which of `segments` it has, and whether it takes fourth copies for the sender.
struct DistantOffer {
  /// The pole should fetch the segments that it lacks.
  bool should_fetch = false;
  /// The poles with which the sender shares custody.
  std::vector<NodeId> custodians;
  SegmentSets segments;
};

struct DistantReply {
  /// Changes when the pole starts, and when it finds that it has lost fourth copies.
  std::uint32_t epoch = 0;
  bool has_room = false;
  /// The links that the offer has crossed, and an estimate for the nearest of its custodians.
  std::uint8_t hop_count = 0;
  std::uint8_t min_hop_count = 0;
  /// The offered segments that the pole has whole.
  SegmentSets segments;

  bool is_accepting() const { return has_room && min_hop_count >= kMinDistantHopCount; }
};

/// Returns at least one and at most `max_count` parts of `sets`, each of which fits in a datagram.
/// It omits the ranges for which they have no room.
std::vector<SegmentSets> split_segment_sets(const SegmentSets& sets, std::size_t max_count);

Bytes encode_distant_offer(const DistantOffer& offer);
std::optional<DistantOffer> decode_distant_offer(ByteSpan body);
Bytes encode_distant_reply(const DistantReply& reply);
std::optional<DistantReply> decode_distant_reply(ByteSpan body);

}  // namespace ridgecast::custody
