#include "runtime/monitor_frame.hpp"

#include <netinet/in.h>

#include <optional>

#include "base/wire.hpp"

namespace ridgecast {
namespace {

/// Returns true unless `radiotap_header` is malformed or reports a wrong frame check sequence.
/// Such frames arrive while any monitor interface of the radio has the flag `fcsfail`.
bool is_frame_intact(ByteSpan radiotap_header) {
  constexpr std::uint32_t kTimestampPresent = 1, kFlagsPresent = 2, kBitmapContinues = 1U << 31;
  constexpr std::uint8_t kBadChecksumFlag = 0x40;
  constexpr std::size_t kTimestampSize = 8;
  ByteReader reader(radiotap_header);
  const auto read_bitmap = [&] {
    return boost::endian::endian_reverse(reader.read_integer<std::uint32_t>());
  };
  const auto version = reader.read_integer<std::uint8_t>();
  reader.read_bytes(3);
  const std::uint32_t first_bitmap = read_bitmap();
  for (std::uint32_t bitmap = first_bitmap; (bitmap & kBitmapContinues) != 0;)
    bitmap = read_bitmap();
  if ((first_bitmap & kTimestampPresent) != 0) {
    const std::size_t offset = radiotap_header.size() - reader.get_remaining().size();
    reader.read_bytes(offset % kTimestampSize + kTimestampSize);  // `offset` is a multiple of 4.
  }
  const std::uint8_t flags =
      (first_bitmap & kFlagsPresent) != 0 ? reader.read_integer<std::uint8_t>() : 0;
  return reader.is_valid() && version == 0 && (flags & kBadChecksumFlag) == 0;
}

std::optional<LinkAddress> read_link_local_address(ByteReader& reader) {
  const auto prefix = reader.read_integer<std::uint64_t>();
  const auto address = reader.read_integer<LinkAddress>();
  if (prefix != kLinkLocalPrefix || address == kBroadcastAddress) return std::nullopt;
  return address;
}

/// Reads a mesh control field and the IPv6 packet after it, or invalidates `reader`.
std::optional<CapturedDatagram> read_mesh_packet(ByteReader& reader) {
  using namespace monitor_frame;
  const std::size_t address_count = reader.read_integer<std::uint8_t>() & kAddressCountMask;
  reader.read_bytes(kMeshControlSize * (1 + address_count) - 1);
  if (reader.read_integer<std::uint64_t>() != kIpv6SnapHeader) reader.invalidate();
  reader.read_bytes(4);  // The version, traffic class and flow label.
  const auto payload_size = reader.read_integer<std::uint16_t>();
  const auto protocol = reader.read_integer<std::uint8_t>();
  reader.read_bytes(1);  // The hop limit.
  const std::optional<LinkAddress> sender = read_link_local_address(reader);
  const std::optional<LinkAddress> addressee = read_link_local_address(reader);

  ByteReader udp(reader.read_bytes(payload_size));
  udp.read_bytes(2);  // The source port.
  const auto port = udp.read_integer<std::uint16_t>();
  const auto udp_size = udp.read_integer<std::uint16_t>();
  udp.read_bytes(2);  // The checksum. The radio has verified the frame check sequence.
  if (!udp.is_valid() || protocol != IPPROTO_UDP || udp_size != payload_size || !sender ||
      !addressee)
    return std::nullopt;
  return CapturedDatagram{*sender, *addressee, port, udp.get_remaining()};
}

}  // namespace

boost::container::small_vector<CapturedDatagram, 8> parse_monitor_frame(ByteSpan frame) {
  using namespace monitor_frame;
  boost::container::small_vector<CapturedDatagram, 8> datagrams;
  if (frame.size() < 4) return datagrams;
  ByteReader reader(frame);
  if (!is_frame_intact(reader.read_bytes(boost::endian::load_little_u16(&frame[2]))))
    return datagrams;
  const ByteSpan header = reader.read_bytes(kMacHeaderSize);
  const auto frame_control = ByteReader(header).read_integer<std::uint16_t>();
  if ((frame_control & kFrameControlMask) != kMeshDataFrameControl) return datagrams;
  if ((frame_control & kOrderFlag) != 0) reader.read_bytes(kHtControlSize);

  const bool is_amsdu = (header[kQosOffset] & kAmsduFlag) != 0;
  do {
    const std::size_t remaining_size = reader.get_remaining().size();
    // A subframe's length field is ignored, because chips differ in its byte order and in whether
    // it includes the mesh control field. The IPv6 header states the same length.
    if (is_amsdu) reader.read_bytes(kSubframeHeaderSize);
    if (const auto datagram = read_mesh_packet(reader)) datagrams.push_back(*datagram);
    const std::size_t subframe_size = remaining_size - reader.get_remaining().size();
    reader.read_bytes(-subframe_size % 4);
  } while (is_amsdu && reader.has_more());
  return datagrams;
}

}  // namespace ridgecast
