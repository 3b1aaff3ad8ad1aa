#pragma once

#include <bitset>

#include "link/frame.hpp"

namespace ridgecast::testbed {

/// The wire size of a TCP frame exceeds its payload by exactly this many bytes (rule 12).
inline constexpr std::size_t kTcpHeaderSize = 60;
/// The receive window, in frames.
inline constexpr std::size_t kTcpWindowFrames = 256;

/// A message, split into the payloads of consecutive frames.
using Slices = std::vector<Buffer>;

Slices split_into_slices(ByteSpan bytes, std::size_t slice_size);
Bytes join_slices(const Slices& slices);
std::size_t count_bytes(const Slices& slices);

struct TcpHeader {
  enum class Type : std::uint8_t {
    // From the client.
    syn,
    request,
    keepalive,
    data_ack,
    client_reset,
    // From the server.
    syn_ack,
    request_ack,
    server_reset,
    data,
  };

  Type type{};
  std::uint32_t exchange_id = 0;
  /// `data`: the index of this frame. `data_ack`: the lowest index that is missing.
  std::uint32_t index = 0;
  /// `data`: the sender's count of transmissions. `data_ack`: the highest one received.
  std::uint32_t transmission_number = 0;
  /// `data`: the length of the response.
  std::uint32_t frame_count = 0;
  /// `data`: the receiver acknowledges it at once, as it does a duplicate or a gap's last frame.
  bool is_retransmission = false;
  /// `data`: for airtime accounting only.
  std::uint8_t layer = 0;
  /// `data_ack`: bit i is set if frame `index + i` has arrived.
  std::bitset<kTcpWindowFrames> received_mask;
};

Frame build_tcp_frame(const TcpHeader& header, const Buffer& payload = {});
/// `body` is that of a gateway_data or gateway_request message.
TcpHeader decode_tcp_header(ByteSpan body);
bool verify_tcp_checksum(ByteSpan body, const Buffer& payload);

}  // namespace ridgecast::testbed
