#pragma once

#include <boost/container/small_vector.hpp>

#include "base/buffer.hpp"
#include "base/identifiers.hpp"

/// The frames of a monitor interface: radiotap, an 802.11s QoS data frame, IPv6 and UDP.
namespace ridgecast {

/// The values and offsets that the parser and the socket filter share.
namespace monitor_frame {

/// The frame control field, read as big-endian: QoS data with four addresses, which is neither
/// fragmented nor encrypted. Only the unicasts of a mesh have four addresses.
inline constexpr std::uint16_t kFrameControlMask = 0xff47;
inline constexpr std::uint16_t kMeshDataFrameControl = 0x8803;
/// In the frame control field: an HT control field of 4 bytes follows the QoS field.
inline constexpr std::uint16_t kOrderFlag = 0x80;
inline constexpr std::size_t kQosOffset = 30;
/// In the first byte of the QoS field.
inline constexpr std::uint8_t kAmsduFlag = 0x80;
inline constexpr std::size_t kMacHeaderSize = 32;
inline constexpr std::size_t kHtControlSize = 4;
inline constexpr std::size_t kSubframeHeaderSize = 14;
/// The mesh control field has this size, and as much again for each extension address.
inline constexpr std::size_t kMeshControlSize = 6;
/// In the first byte of the mesh control field: the number of extension addresses.
inline constexpr std::uint8_t kAddressCountMask = 3;
/// LLC and SNAP, with the EtherType of IPv6.
inline constexpr std::uint64_t kIpv6SnapHeader = 0xaaaa'0300'0000'86dd;

}  // namespace monitor_frame

inline constexpr std::uint64_t kLinkLocalPrefix = 0xfe80ULL << 48;

/// A UDP datagram between two link-local addresses, which are given as interface identifiers.
struct CapturedDatagram {
  LinkAddress sender{};
  LinkAddress addressee{};
  std::uint16_t port = 0;  ///< The destination port.
  ByteSpan payload;        ///< Points into the parsed frame.
};

/// Returns the datagrams in `frame`, which anyone may have transmitted. An A-MSDU has several, and
/// yields those before its first subframe that is malformed or not IPv6.
boost::container::small_vector<CapturedDatagram, 8> parse_monitor_frame(ByteSpan frame);

}  // namespace ridgecast
