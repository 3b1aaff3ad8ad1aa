#include "testbed/tcp/tcp_header.hpp"

#include "ndn/lp.hpp"

namespace ridgecast::testbed {
namespace {

using Mask = std::bitset<kTcpWindowFrames>;
constexpr std::size_t kMaskWordBits = 64;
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
  boost::container::small_vector<std::uint8_t, kTcpHeaderSize> body;
  ByteWriter writer(body);
  const bool has_mask = header.received_mask.any();
  writer.write_integer(header.type);
  writer.write_integer<std::uint8_t>((header.is_from_client ? kFromClientFlag : 0) |
                                     (header.is_message_end ? kMessageEndFlag : 0) |
                                     (header.is_retransmission ? kRetransmissionFlag : 0) |
                                     (has_mask ? kMaskFlag : 0));
  writer.write_integer(header.connection_id);
  writer.write_integer(header.ack_index);
  writer.write_integer(header.echo_number);
  const bool is_data = header.type == TcpHeader::Type::data;
  if (is_data) {
    writer.write_integer(header.index);
    writer.write_integer(header.transmission_number);
    writer.write_integer(header.layer);
  }
  for (std::size_t shift = 0; has_mask && shift < kTcpWindowFrames; shift += kMaskWordBits)
    writer.write_integer<std::uint64_t>((header.received_mask >> shift & Mask(~0ULL)).to_ullong());
  body.resize(compute_body_size(payload.size()));
  Frame frame{.fragment = payload};
  frame.add_message(
      header.is_response_data() ? MessageType::gateway_data : MessageType::gateway_request,
      {body.data(), body.size()});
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
  for (std::size_t shift = 0; shift < kTcpWindowFrames; shift += kMaskWordBits)
    header.received_mask |= Mask(reader.read_integer<std::uint64_t>()) << shift;
  return header;
}

}  // namespace ridgecast::testbed
