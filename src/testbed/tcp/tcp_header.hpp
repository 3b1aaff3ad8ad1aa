#pragma once

#include <algorithm>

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

/// Sequence numbers count frames, not bytes.
struct TcpHeader {
  enum class Type : std::uint8_t { syn, syn_ack, ack, data, reset };

  Type type{};
  bool is_from_client = false;
  /// Stands for the client's port.
  std::uint32_t connection_id = 0;
  /// The lowest index that the sender of this frame has not received.
  std::uint32_t ack_index = 0;
  /// The highest `transmission_number` that it has received. Stands for the timestamp echo.
  std::uint32_t echo_number = 0;

  // `data` only.
  std::uint32_t index = 0;
  /// The sender's count of transmissions on this connection.
  std::uint32_t transmission_number = 0;
  bool is_message_end = false;
  bool is_retransmission = false;
  /// For airtime accounting only.
  std::uint8_t layer = 0;

  /// `ack` only: bit i of word w is set if frame `ack_index + 64 w + i` has arrived.
  std::array<std::uint64_t, kTcpWindowFrames / 64> received_mask{};

  bool has_mask() const {
    return std::ranges::any_of(received_mask, [](std::uint64_t word) { return word != 0; });
  }
  bool is_response_data() const { return type == Type::data && !is_from_client; }
};

Frame build_tcp_frame(const TcpHeader& header, const Buffer& payload = {});
bool is_tcp_frame(const Frame& frame);
/// `frame` is an unaltered result of build_tcp_frame(). The drivers stand for the checksum, and
/// drop a TCP frame that a fault has altered.
TcpHeader decode_tcp_header(const Frame& frame);

}  // namespace ridgecast::testbed
