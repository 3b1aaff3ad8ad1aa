#include "testbed/tcp/tcp_header.hpp"

#include "ndn/lp.hpp"

namespace ridgecast::testbed {
namespace {

/// A message field's type, length and protocol version.
constexpr std::size_t kMessageOverhead = 5;
constexpr std::uint8_t kFromClientFlag = 1;
constexpr std::uint8_t kMessageEndFlag = 2;
constexpr std::uint8_t kRetransmissionFlag = 4;
constexpr std::uint8_t kMaskFlag = 8;

/// Returns the size of the message body with which the frame's overhead is kTcpHeaderSize.
std::size_t compute_body_size(std::size_t payload_size) {
  const auto get_overhead = [](std::uint64_t type, std::size_t size) {
    return size == 0 ? 0 : get_element_size(type, size) - size;
  };
  return kTcpHeaderSize - kMessageOverhead - get_overhead(ndn::lp::kFragment, payload_size) -
         get_overhead(ndn::lp::kLpPacket, payload_size + kTcpHeaderSize - 4);
}

}  // namespace

Slices split_into_slices(ByteSpan bytes, std::size_t slice_size) {
  Slices slices;
  for (std::size_t offset = 0; offset < bytes.size(); offset += slice_size)
    slices.emplace_back(bytes.subspan(offset, std::min(slice_size, bytes.size() - offset)));
  return slices;
}

Bytes join_slices(const Slices& slices) {
  Bytes bytes;
  for (const Buffer& slice : slices) ByteWriter(bytes).write_bytes(slice);
  return bytes;
}

std::size_t count_bytes(const Slices& slices) {
  std::size_t byte_count = 0;
  for (const Buffer& slice : slices) byte_count += slice.size();
  return byte_count;
}

Frame build_tcp_frame(const TcpHeader& header, const Buffer& payload) {
  const MessageType type =
      header.is_response_data() ? MessageType::gateway_data : MessageType::gateway_request;
  const std::size_t body_size = compute_body_size(payload.size());
  std::array<std::uint8_t, kTcpHeaderSize> fields{};
  std::uint8_t* next = fields.data();
  const auto write_integer = [&]<typename Integer>(Integer value) {
    boost::endian::endian_store<Integer, sizeof(Integer), boost::endian::order::big>(next, value);
    next += sizeof(Integer);
  };
  // What Frame::add_message() writes, without its growth of the fields for each integer.
  write_integer(std::uint8_t{253});
  write_integer(type);
  write_integer(static_cast<std::uint8_t>(body_size + 1));
  write_integer(kProtocolVersion);
  const bool has_mask = header.has_mask();
  write_integer(header.type);
  write_integer(static_cast<std::uint8_t>((header.is_from_client ? kFromClientFlag : 0) |
                                          (header.is_message_end ? kMessageEndFlag : 0) |
                                          (header.is_retransmission ? kRetransmissionFlag : 0) |
                                          (has_mask ? kMaskFlag : 0)));
  write_integer(header.connection_id);
  write_integer(header.ack_index);
  write_integer(header.echo_number);
  if (header.type == TcpHeader::Type::data) {
    write_integer(header.index);
    write_integer(header.transmission_number);
    write_integer(header.layer);
  } else if (has_mask) {
    for (const std::uint64_t word : header.received_mask) write_integer(word);
  }
  Frame frame{.fragment = payload};
  // A copy of constant size is several times faster.
  frame.fields.assign(fields.begin(), fields.end());
  frame.fields.resize(kMessageOverhead + body_size);
  return frame;
}

bool is_tcp_frame(const Frame& frame) {
  const auto type = ByteReader(frame.get_fields()).read_var_number();
  return type == static_cast<std::uint64_t>(MessageType::gateway_data) ||
         type == static_cast<std::uint64_t>(MessageType::gateway_request);
}

TcpHeader decode_tcp_header(const Frame& frame) {
  ByteReader reader(frame.get_fields().subspan(kMessageOverhead));
  TcpHeader header{reader.read_integer<TcpHeader::Type>()};
  const auto flags = reader.read_integer<std::uint8_t>();
  header.is_from_client = (flags & kFromClientFlag) != 0;
  header.is_message_end = (flags & kMessageEndFlag) != 0;
  header.is_retransmission = (flags & kRetransmissionFlag) != 0;
  header.connection_id = reader.read_integer<std::uint32_t>();
  header.ack_index = reader.read_integer<std::uint32_t>();
  header.echo_number = reader.read_integer<std::uint32_t>();
  if (header.type == TcpHeader::Type::data) {
    header.index = reader.read_integer<std::uint32_t>();
    header.transmission_number = reader.read_integer<std::uint32_t>();
    header.layer = reader.read_integer<std::uint8_t>();
  }
  if ((flags & kMaskFlag) == 0) return header;
  for (std::uint64_t& word : header.received_mask) word = reader.read_integer<std::uint64_t>();
  return header;
}

}  // namespace ridgecast::testbed
