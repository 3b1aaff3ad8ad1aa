#pragma once

#include "control/json.hpp"

namespace ridgecast::control {

inline constexpr int kProtocolVersion = 1;
inline constexpr std::size_t kMaxMessageSize = 16 << 20;

/// A request, reply or event of the control protocol (docs/reference/cli.md). On the wire it is one
/// TLV element that holds an element of JSON text and then one element for each attachment.
struct Message {
  Json header;
  std::vector<Bytes> attachments;
};

/// Returns the payload of each layer of `segment`, base first.
std::vector<Bytes> assemble_layers(const Segment& segment);

/// Appends the wire form of a message to `output`.
void encode_message(const Json& header, std::span<const Bytes> attachments, Bytes& output);
/// Throws Failure (invalid_input) if `wire` is malformed.
Message decode_message(ByteSpan wire, std::size_t max_header_size = kMaxMessageSize);

}  // namespace ridgecast::control
