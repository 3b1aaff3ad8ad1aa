#pragma once

#include "base/identifiers.hpp"
#include "base/time.hpp"
#include "base/wire.hpp"
#include "link/magnitude.hpp"

namespace ridgecast::routing {

/// The value of a hello's first record. A node with no session reads it too, to decide whether it
/// needs one.
struct HelloHeader {
  NodeId sender{};
  /// The mean time until the sender's next hello.
  Duration interval{};
  /// The recent share of the time in which the sender's channel was idle; 0 if it is jammed.
  double idle_ratio = 1;
  /// The sender's ChannelState::transmit_ratio.
  double transmit_ratio = 0;
};

/// A transmit ratio travels in thousandths, because the least magnitude is 1/256.
inline constexpr double kTransmitRatioScale = 1000;

inline Bytes encode_hello_header(const HelloHeader& header) {
  Bytes value;
  ByteWriter writer(value);
  writer.write_integer(header.sender);
  writer.write_integer(encode_magnitude(to_seconds(header.interval)));
  writer.write_integer(encode_magnitude(header.idle_ratio));
  writer.write_integer(encode_magnitude(kTransmitRatioScale * header.transmit_ratio));
  return value;
}

inline HelloHeader read_hello_header(ByteReader& reader) {
  return {reader.read_integer<NodeId>(),
          from_seconds(decode_magnitude(reader.read_integer<std::uint8_t>())),
          decode_magnitude(reader.read_integer<std::uint8_t>()),
          // Earlier releases end the header here.
          reader.has_more()
              ? decode_magnitude(reader.read_integer<std::uint8_t>()) / kTransmitRatioScale
              : 0};
}

}  // namespace ridgecast::routing
