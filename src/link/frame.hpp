#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "base/wire.hpp"
#include "ndn/tlv.hpp"

namespace ridgecast {

using ndn::kMaxPacketSize;

/// The first byte of every message. A node drops and counts messages of another version.
inline constexpr std::uint8_t kProtocolVersion = 10;

/// Ridgecast's private NDNLPv2 header fields. Each field holds one message. The types lie in
/// 800-959 with the low two bits zero, so other NDN implementations ignore them.
enum class MessageType : std::uint16_t {
  // Data.
  block_symbol = 860,
  manifest = 864,
  gateway_data = 868,
  // Requests.
  block_request = 872,
  block_status = 876,
  peer_query = 880,
  peer_offer = 884,
  name_query = 888,
  gateway_request = 892,
  // Control.
  name_reply = 896,
  addressee = 900,  ///< The messages after it in a broadcast are for this link address.
  beacon = 904,
  solicitation = 908,
  handshake = 912,
  routing = 916,
  copy_discovery = 920,
  copy_control = 924,
  directory_summary = 928,
  directory_records = 932,
  directory_request = 936,
  credential = 940,  ///< Authenticates the messages after it, up to the next addressee.
  directory_push = 944,
  copy_chunk = 948,  ///< Counts as data.
  session_report = 952,
  inventory = 956,
};

/// One NDNLPv2 LpPacket. The fragment is a shared buffer, so forwarding never copies a chunk.
struct Frame {
  /// The encoded header fields: NDNLPv2's own (PitToken, Nack, ...) and messages.
  boost::container::small_vector<std::uint8_t, 24> fields;
  /// An Interest, a Data packet, a piece of a larger frame, a repair symbol, or empty.
  Buffer fragment;

  ByteSpan get_fields() const { return {fields.data(), fields.size()}; }
  std::size_t get_wire_size() const;
  void add_message(MessageType type, ByteSpan body);
};

/// Returns true if header field `type` holds a Ridgecast message.
constexpr bool is_message_field(std::uint64_t type) {
  return type >= static_cast<std::uint64_t>(MessageType::block_symbol) && type < 960 &&
         type % 4 == 0;
}

/// Returns true if `field` holds a message of the current protocol version.
constexpr bool is_current_message(const ByteReader::Element& field) {
  return is_message_field(field.type) && !field.value.empty() && field.value[0] == kProtocolVersion;
}

/// Maps the message types to consecutive indices.
constexpr std::size_t get_message_index(MessageType type) {
  return (static_cast<std::size_t>(type) - static_cast<std::size_t>(MessageType::block_symbol)) / 4;
}
inline constexpr std::size_t kMessageTypeCount = get_message_index(MessageType{960});

/// Calls `visit(type, body)` for each message of the current protocol version in `frame`.
template <typename Visitor>
void visit_messages(const Frame& frame, Visitor&& visit) {
  ByteReader reader(frame.get_fields());
  while (reader.has_more()) {
    const ByteReader::Element field = reader.read_element();
    if (is_current_message(field))
      visit(static_cast<MessageType>(field.type), field.value.subspan(1));
  }
}

/// Skips addressees and credentials.
std::optional<MessageType> find_first_message_type(const Frame& frame);

/// Returns true if `frame` has no message field, so its fragment is for the Interest plane.
bool is_plain_frame(const Frame& frame);

/// Appends the wire form of `frame` to `output`.
void encode_frame(const Frame& frame, Bytes& output);
/// Decodes an LpPacket, or a bare Interest or Data packet as a frame with no fields.
std::optional<Frame> decode_frame(ByteSpan wire);

enum class TrafficClass : std::uint8_t { data, request, control };
/// Classifies a frame by its bytes, for airtime accounting.
TrafficClass classify_frame(const Frame& frame);

}  // namespace ridgecast
