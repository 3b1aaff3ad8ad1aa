#pragma once

#include <variant>

#include "content/stream.hpp"

/// The messages by which holders list their copies and poles read them; see
/// docs/reference/link-protocol.md.
namespace ridgecast::sharing {

/// So that a message fits one frame.
inline constexpr std::size_t kMaxRangeCount = 64;
inline constexpr std::size_t kMaxReadChunkCount = 64;
inline constexpr std::size_t kChunkHeaderSize = 9;
inline constexpr Duration kMinOfferInterval = 10s;
inline constexpr Duration kMaxOfferInterval = 600s;
/// The segment number under which a phone keeps the signed records of a clip.
inline constexpr SegmentNumber kRecordSegment = kAnySegment;

/// Consecutive segments of which a holder has equally many layers.
struct CopyRange {
  SegmentKey first;
  std::uint16_t segment_count = 1;
  std::uint8_t layer_count = 1;

  bool operator==(const CopyRange&) const = default;
};
using CopyRanges = std::vector<CopyRange>;

/// Extends the last of `ranges` if possible.
void append_copy(CopyRanges& ranges, SegmentKey key, unsigned layer_count);
unsigned count_listed_layers(const CopyRanges& ranges, SegmentKey key);

/// From a phone to its pole. It replaces the phone's previous offer.
struct CopyOffer {
  CopyRanges ranges;
};

struct OfferReply {
  std::uint16_t next_offer_delay_s = 0;
};

/// From a pole to a phone. The phone ignores indices beyond the end of its copy.
struct ReadRequest {
  std::uint16_t upload_id = 0;
  SegmentKey key;
  std::uint8_t layer_count = 1;
  std::uint16_t chunk_size = 0;
  std::vector<std::uint16_t> chunk_indices;
};

struct CopyChunk {
  std::uint16_t upload_id = 0;
  /// 0 if the phone has no such copy or declines.
  std::uint32_t copy_size = 0;
  std::uint16_t index = 0;
  ByteSpan bytes;
};

/// From a pole to its neighbours: who has more than `held_layer_count` layers of `key`?
struct NeighborQuery {
  SegmentKey key;
  std::uint8_t held_layer_count = 0;
};

/// What a pole and its phones hold of one stream, from the queried segment on.
struct NeighborSummary {
  StreamId stream{};
  CopyRanges pole_ranges;
  CopyRanges phone_ranges;
};

using Message =
    std::variant<CopyOffer, OfferReply, ReadRequest, CopyChunk, NeighborQuery, NeighborSummary>;
using MessageSender = std::function<void(const Message&)>;

Bytes encode_message(const Message& message);
/// A decoded CopyChunk refers to `bytes`.
std::optional<Message> decode_message(ByteSpan bytes);

}  // namespace ridgecast::sharing
