#include "link/messages.hpp"

#include <boost/container/static_vector.hpp>
#include <cmath>

#include "link/magnitude.hpp"

namespace ridgecast {
namespace {

constexpr std::uint8_t kUrgentFlag = 1;
constexpr std::uint8_t kUnicastOnlyFlag = 2;
constexpr std::uint8_t kHasManifestFlag = 4;
constexpr std::uint8_t kAfterBroadcastFlag = 8;
constexpr std::uint8_t kRepairFlag = 128;
/// This one is in the byte of the layer counts.
constexpr std::uint8_t kHandoverFlag = 8;
/// These are in the second byte of flags.
constexpr std::uint8_t kListenerFlag = 1;
constexpr std::uint8_t kRelayFlag = 2;
constexpr std::uint8_t kCapturedBlocksFlag = 4;
constexpr std::uint8_t kNeedsPartsFlag = 8;
constexpr std::uint8_t kNoStatusFlag = 16;
constexpr std::uint8_t kRepeatedRepairFlag = 32;
constexpr std::uint8_t kStandingFlag = 128;
/// A manifest's flags.
constexpr std::uint8_t kLongBurstsFlag = 1;
constexpr std::uint8_t kAfterSymbolsFlag = 2;
constexpr std::uint8_t kTwoPartsFlag = 4;
constexpr std::uint8_t kFourPartsFlag = 8;
constexpr Duration kUnknownAge = 65535ms;

/// The upper four bits of a manifest's flags hold the square root of LivePath::source_delay, in
/// this unit, so that short delays are exact and the longest is 56 s.
constexpr Duration kSourceDelayUnit = 250ms;

int encode_source_delay(Duration delay) {
  const double root = std::sqrt(to_seconds(delay) / to_seconds(kSourceDelayUnit));
  return static_cast<int>(std::min(std::round(root), 15.0)) << 4;
}

Duration decode_source_delay(std::uint8_t flags) {
  return (flags >> 4) * (flags >> 4) * kSourceDelayUnit;
}

using HeaderBytes = boost::container::static_vector<std::uint8_t, kMaxHeaderSize>;

template <typename Writer>
void write_key(Writer& writer, SegmentKey key) {
  writer.write_integer(key.stream);
  writer.write_integer(key.segment);
}

SegmentKey read_key(ByteReader& reader) {
  return {reader.read_integer<StreamId>(), reader.read_integer<SegmentNumber>()};
}

template <typename Writer>
void write_milliseconds(Writer& writer, Duration duration) {
  const Duration clamped = std::clamp(duration, Duration{}, kUnknownAge);
  writer.write_integer(
      static_cast<std::uint16_t>(std::chrono::ceil<std::chrono::milliseconds>(clamped).count()));
}

Duration read_milliseconds(ByteReader& reader) {
  return reader.read_integer<std::uint16_t>() * 1ms;
}

template <typename Message>
std::optional<Message> accept_if_complete(const ByteReader& reader, Message message) {
  if (!reader.is_complete()) return std::nullopt;
  return message;
}

Frame build_frame(MessageType type, const HeaderBytes& body, Buffer fragment) {
  Frame frame{{}, std::move(fragment)};
  frame.add_message(type, {body.data(), body.size()});
  return frame;
}

}  // namespace

Frame build_symbol_frame(const SymbolHeader& header, Buffer symbol) {
  HeaderBytes body;
  ByteWriter writer(body);
  write_key(writer, header.key);
  writer.write_integer(header.block);
  writer.write_integer(header.symbol);
  writer.write_integer<std::uint8_t>(header.layer << 6 | header.packet_count);
  return build_frame(MessageType::block_symbol, body, std::move(symbol));
}

Bytes encode_symbol_prefix() {
  Bytes prefix;
  ByteWriter(prefix).write_var_number(static_cast<std::uint64_t>(MessageType::block_symbol));
  return prefix;
}

std::optional<SymbolHeader> decode_symbol_header(ByteSpan body) {
  ByteReader reader(body);
  SymbolHeader header{read_key(reader), reader.read_integer<std::uint8_t>(),
                      reader.read_integer<std::uint8_t>()};
  const auto shape = reader.read_integer<std::uint8_t>();
  header.layer = shape >> 6;
  header.packet_count = shape & 63;
  return accept_if_complete(reader, header);
}

Frame build_manifest_frame(const ManifestHeader& header, Buffer manifest) {
  HeaderBytes body;
  ByteWriter writer(body);
  write_key(writer, header.key);
  write_milliseconds(writer, header.age.value_or(kUnknownAge));
  write_milliseconds(writer, header.path.transit_time);
  writer.write_integer(header.path.first_segment);
  writer.write_integer<std::uint8_t>(encode_source_delay(header.path.source_delay) |
                                     (header.path.has_long_bursts ? kLongBurstsFlag : 0) |
                                     (header.is_after_symbols ? kAfterSymbolsFlag : 0) |
                                     (header.path.part_count == 2 ? kTwoPartsFlag : 0) |
                                     (header.path.part_count == 4 ? kFourPartsFlag : 0));
  return build_frame(MessageType::manifest, body, std::move(manifest));
}

std::optional<ManifestHeader> decode_manifest_header(ByteSpan body) {
  ByteReader reader(body);
  ManifestHeader header{read_key(reader),
                        read_milliseconds(reader),
                        {read_milliseconds(reader), reader.read_integer<SegmentNumber>()}};
  const auto flags = reader.read_integer<std::uint8_t>();
  header.path.source_delay = decode_source_delay(flags);
  header.path.has_long_bursts = (flags & kLongBurstsFlag) != 0;
  header.path.part_count = (flags & kFourPartsFlag) != 0 ? 4 : (flags & kTwoPartsFlag) != 0 ? 2 : 1;
  header.is_after_symbols = (flags & kAfterSymbolsFlag) != 0;
  header.path.transit_time = std::min(header.path.transit_time, header.path.get_max_transit_time());
  if (header.age == kUnknownAge) header.age.reset();
  return accept_if_complete(reader, header);
}

Bytes encode_block_request(const BlockRequest& request) {
  Bytes body;
  ByteWriter writer(body);
  write_key(writer, request.key);
  writer.write_integer(request.sequence);
  writer.write_integer<std::uint8_t>(request.playback_layer_count << 4 |
                                     (request.is_handover ? kHandoverFlag : 0) |
                                     request.transfer_layer_count);
  writer.write_integer<std::uint8_t>(
      request.established_layer_count << 4 | (request.is_urgent ? kUrgentFlag : 0) |
      (request.is_repair ? kRepairFlag : 0) | (request.is_unicast_only ? kUnicastOnlyFlag : 0) |
      (request.is_after_broadcast ? kAfterBroadcastFlag : 0) |
      (request.has_manifest ? kHasManifestFlag : 0));
  writer.write_integer<std::uint8_t>(
      (request.is_listener ? kListenerFlag : 0) | (request.is_relay ? kRelayFlag : 0) |
      (request.has_captured_blocks ? kCapturedBlocksFlag : 0) |
      (request.needs_parts ? kNeedsPartsFlag : 0) | (request.repeat_delay ? kStandingFlag : 0) |
      (request.needs_no_status ? kNoStatusFlag : 0) |
      (request.is_repeated_repair ? kRepeatedRepairFlag : 0));
  write_milliseconds(writer, request.lifetime);
  writer.write_integer(request.viewer_count);
  for (const float bid : request.bids) writer.write_integer(encode_magnitude(bid));
  write_milliseconds(writer, request.pause);
  writer.write_integer(request.target);
  if (request.repeat_delay) write_milliseconds(writer, *request.repeat_delay);
  for (const auto& [block, mask] : request.missing) {
    writer.write_integer(std::uint64_t{block} << 56 | mask);
  }
  return body;
}

std::optional<BlockRequest> decode_block_request(ByteSpan body) {
  ByteReader reader(body);
  BlockRequest request{read_key(reader), reader.read_integer<std::uint8_t>()};
  const auto layer_counts = reader.read_integer<std::uint8_t>();
  request.playback_layer_count = layer_counts >> 4;
  request.transfer_layer_count = layer_counts & 7;
  request.is_handover = (layer_counts & kHandoverFlag) != 0;
  const auto flags = reader.read_integer<std::uint8_t>();
  request.established_layer_count = (flags & ~kRepairFlag) >> 4;
  request.is_repair = (flags & kRepairFlag) != 0;
  request.is_urgent = (flags & kUrgentFlag) != 0;
  request.is_unicast_only = (flags & kUnicastOnlyFlag) != 0;
  request.is_after_broadcast = (flags & kAfterBroadcastFlag) != 0;
  request.has_manifest = (flags & kHasManifestFlag) != 0;
  const auto capture_flags = reader.read_integer<std::uint8_t>();
  request.is_listener = (capture_flags & kListenerFlag) != 0;
  request.is_relay = (capture_flags & kRelayFlag) != 0;
  request.has_captured_blocks = (capture_flags & kCapturedBlocksFlag) != 0;
  request.needs_parts = (capture_flags & kNeedsPartsFlag) != 0;
  request.is_repeated_repair = (capture_flags & kRepeatedRepairFlag) != 0;
  request.needs_no_status = (capture_flags & kNoStatusFlag) != 0;
  request.lifetime = read_milliseconds(reader);
  request.viewer_count = reader.read_integer<std::uint16_t>();
  for (float& bid : request.bids) bid = decode_magnitude(reader.read_integer<std::uint8_t>());
  request.pause = read_milliseconds(reader);
  request.target = reader.read_integer<NodeId>();
  if ((capture_flags & kStandingFlag) != 0) request.repeat_delay = read_milliseconds(reader);
  while (reader.has_more()) {
    const auto word = reader.read_integer<std::uint64_t>();
    request.missing.push_back({static_cast<std::uint8_t>(word >> 56), word & get_full_mask(56)});
  }
  if (request.lifetime > kMaxRequestLifetime || request.repeat_delay > kMaxRequestLifetime)
    return std::nullopt;
  return accept_if_complete(reader, std::move(request));
}

Bytes encode_block_status(const BlockStatus& status) {
  Bytes body;
  ByteWriter writer(body);
  write_key(writer, status.key);
  writer.write_integer(status.sequence);
  writer.write_integer(status.refusal.value_or(ErrorCode{}));
  writer.write_integer(status.ceiling);
  const std::uint8_t unicast_mode = status.is_target_stalled ? 3
                                    : status.has_base_layer  ? 4
                                    : status.is_standing     ? 5
                                                             : 0;
  writer.write_integer<std::uint8_t>(status.is_repeat ? 2 : status.is_broadcast ? 1 : unicast_mode);
  return body;
}

std::optional<BlockStatus> decode_block_status(ByteSpan body) {
  ByteReader reader(body);
  BlockStatus status{read_key(reader), reader.read_integer<std::uint8_t>()};
  const auto code = reader.read_integer<ErrorCode>();
  if (code != ErrorCode{}) status.refusal = code;
  status.ceiling = reader.read_integer<std::uint8_t>();
  const auto mode = reader.read_integer<std::uint8_t>();
  status.is_broadcast = mode == 1 || mode == 2;
  status.is_repeat = mode == 2;
  status.is_target_stalled = mode == 3;
  status.has_base_layer = mode == 4;
  status.is_standing = mode == 5;
  // A refusal, and nothing else, has ceiling 0.
  if (code > ErrorCode::storage_failure) return std::nullopt;
  if (mode > 5 || status.refusal.has_value() != (status.ceiling == 0)) return std::nullopt;
  return accept_if_complete(reader, status);
}

Bytes encode_peer_message(const PeerMessage& message) {
  Bytes body;
  ByteWriter writer(body);
  write_key(writer, message.key);
  writer.write_integer<std::uint8_t>(message.accepts_forwarder ? 1 : 0);
  writer.write_integer(message.layer_count);
  for (const LinkAddress address : message.rejected_peers) writer.write_integer(address);
  return body;
}

std::optional<PeerMessage> decode_peer_message(ByteSpan body) {
  ByteReader reader(body);
  PeerMessage message{read_key(reader), reader.read_integer<std::uint8_t>() == 1,
                      reader.read_integer<std::uint8_t>()};
  while (reader.has_more()) message.rejected_peers.push_back(reader.read_integer<LinkAddress>());
  return accept_if_complete(reader, std::move(message));
}

}  // namespace ridgecast
