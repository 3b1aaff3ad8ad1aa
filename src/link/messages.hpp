#pragma once

#include "base/identifiers.hpp"
#include "base/live_path.hpp"
#include "base/result.hpp"
#include "base/time.hpp"
#include "link/link_device.hpp"

// The messages of the block transport. docs/reference/link-protocol.md gives their wire formats.

namespace ridgecast {

/// The largest encoded SymbolHeader, ManifestHeader or BlockStatus.
inline constexpr std::size_t kMaxHeaderSize = 21;

/// The most viewers that one phone's request may stand for.
inline constexpr std::uint16_t kMaxPhoneViewerCount = 16;

/// Bit i stands for packet i of a block.
using PacketMask = std::uint64_t;

constexpr PacketMask get_full_mask(unsigned packet_count) {
  return (PacketMask{1} << packet_count) - 1;
}

/// By layer: the viewers behind a request, less what the hops on their way charge for that layer.
/// The base layer is free.
using LayerBids = std::array<float, 4>;

/// Describes the fragment of its frame: packet `symbol` of a block or, from `packet_count` up, one
/// of the block's repair symbols.
struct SymbolHeader {
  SegmentKey key;
  std::uint8_t block = 0;
  std::uint8_t symbol = 0;
  std::uint8_t layer = 0;
  std::uint8_t packet_count = 0;
};

/// Says that the fragment of its frame is the manifest that was requested as `key`.
struct ManifestHeader {
  SegmentKey key;
  /// The time since a live segment was published, if the sender knows it.
  std::optional<Duration> age;
  LivePath path;
  /// The base layer has just been sent to another neighbour, for this one to capture.
  bool is_after_symbols = false;
};

/// How many further segments a standing request asks for.
inline constexpr SegmentNumber kStandingSegmentCount = 4;

/// Asks for one segment, and replaces the sender's earlier request for it.
struct BlockRequest {
  struct MissingPackets {
    std::uint8_t block = 0;
    PacketMask mask = 0;
  };

  SegmentKey key;
  std::uint8_t sequence = 0;
  std::uint8_t playback_layer_count = 0;
  std::uint8_t transfer_layer_count = 0;
  /// How many layers the sender has been getting, perhaps from another neighbour.
  std::uint8_t established_layer_count = 0;
  bool is_urgent = false;
  /// Repair symbols from this neighbour failed verification, so send the packets themselves.
  bool is_unicast_only = false;
  /// The sender listened to the broadcast of the segment, and asks for what it lost.
  bool is_after_broadcast = false;
  /// If true, only `missing` is requested. Otherwise the manifest is, and every block unless
  /// `missing` has an element: the sender then holds symbols, which it cannot list yet.
  bool has_manifest = false;
  /// Zero cancels the request.
  Duration lifetime{};
  /// How many viewers the request stands for.
  std::uint16_t viewer_count = 0;
  /// Phones leave them zero.
  LayerBids bids{};
  /// The pause of the sender's AirtimeReport, whose broadcast a busy neighbour seldom receives.
  Duration pause{};
  /// The node to route towards. A phone leaves it zero, or names its peer with to_peer_target().
  NodeId target{};
  std::vector<MissingPackets> missing;
  /// See FetchRequest. Both count only from a pole.
  bool is_repair = false;
  bool is_handover = false;
  /// The sender captures the symbols of this segment that are addressed to other neighbours.
  bool is_listener = false;
  /// Other poles get the stream from the sender, so they would wait for its repairs too.
  bool is_relay = false;
  /// With no manifest: `missing` covers the blocks from 0 up of which the sender has captured
  /// symbols. All later blocks are requested too.
  bool has_captured_blocks = false;
  /// The request also stands for the segment's parts; see PartRelay. It counts only from a pole.
  bool needs_parts = false;
  /// Makes this a standing request: the receiver repeats it for the next segment after this time,
  /// and for each further one a segment duration later. With a zero `lifetime`, it cancels the
  /// sender's standing request, and the requests for all segments from this one up.
  std::optional<Duration> repeat_delay;
  /// The sender assumes that the request is accepted, so only a refusal needs a status at once. It
  /// counts only from a pole.
  bool needs_no_status = false;
  /// A repair of the first block of `missing` has not completed it. The sender may hold the next
  /// repair symbols too, from other neighbours, so it asks for that block's packets themselves.
  bool is_repeated_repair = false;

  /// Returns false if the request only asks again for lost packets.
  bool is_initial() const { return !has_manifest || sequence == 1; }
};

constexpr NodeId to_peer_target(LinkAddress peer) { return static_cast<NodeId>(peer); }

/// Accepts or refuses a request. Broadcast, it is a notice that the segment will be broadcast.
struct BlockStatus {
  SegmentKey key;
  std::uint8_t sequence = 0;
  std::optional<ErrorCode> refusal;
  /// The most layers that the sender passes for playback.
  std::uint8_t ceiling = 0;
  bool is_broadcast = false;
  /// The first broadcast has begun, so `ceiling` applies only to phones that did not expect it.
  bool is_repeat = false;
  /// The request stays pending, but its target's disk is slow to read the segment. Only a unicast
  /// status has this flag.
  bool is_target_stalled = false;
  /// The sender has the whole base layer or, for a requester that has it, the next layer, which is
  /// not paused. Only a unicast status has this flag.
  bool has_base_layer = false;
  /// The sender has the requester's standing request, and `ceiling` applies to the later segments
  /// too. Only a unicast status for a segment that has not begun to arrive has this flag.
  bool is_standing = false;
};

/// A phone's query for a neighbouring phone that can supply `key`, or the offer that answers it.
struct PeerMessage {
  SegmentKey key;
  /// A phone that would fetch the segment from its pole may offer too.
  bool accepts_forwarder = false;
  /// A holder must have at least this many layers. An offer repeats the value of its query.
  std::uint8_t layer_count = 1;
  std::vector<LinkAddress> rejected_peers;
};

Frame build_symbol_frame(const SymbolHeader& header, Buffer symbol);
/// Returns the bytes with which Frame::fields starts for every symbol.
Bytes encode_symbol_prefix();
Frame build_manifest_frame(const ManifestHeader& header, Buffer manifest);
Bytes encode_block_request(const BlockRequest& request);
Bytes encode_block_status(const BlockStatus& status);
Bytes encode_peer_message(const PeerMessage& message);

std::optional<SymbolHeader> decode_symbol_header(ByteSpan body);
std::optional<ManifestHeader> decode_manifest_header(ByteSpan body);
std::optional<BlockRequest> decode_block_request(ByteSpan body);
std::optional<BlockStatus> decode_block_status(ByteSpan body);
std::optional<PeerMessage> decode_peer_message(ByteSpan body);

}  // namespace ridgecast
