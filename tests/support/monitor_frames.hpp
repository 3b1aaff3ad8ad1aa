#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <system_error>

#include "link/frame.hpp"
#include "runtime/capture_program.hpp"

/// Builds the frames of a monitor interface, and passes them through the kernel's socket filter.
namespace ridgecast {

struct MeshPacket {
  LinkAddress sender{1};
  LinkAddress addressee{2};
  std::uint16_t port = 56363;
  Bytes payload;
  std::uint8_t protocol = 17;
  std::uint64_t source_prefix = 0xfe80'0000'0000'0000;
  std::uint8_t extension_address_count = 0;
};

struct MonitorFrameLayout {
  /// The version, padding, length, and a presence bitmap with no field.
  Bytes radiotap_header{0, 0, 8, 0, 0, 0, 0, 0};
  /// 0x80 adds an HT control field.
  std::uint8_t frame_control_flags = 0x03;
  bool is_amsdu = false;
  bool has_checksum = false;
};

inline Bytes encode_mesh_packet(const MeshPacket& packet) {
  Bytes bytes{packet.extension_address_count, 1, 0, 0, 0, 0};
  bytes.resize(bytes.size() + std::size_t{6} * packet.extension_address_count, 0xee);
  ByteWriter writer(bytes);
  const auto udp_size = static_cast<std::uint16_t>(8 + packet.payload.size());
  writer.write_bytes(Bytes{0xaa, 0xaa, 3, 0, 0, 0, 0x86, 0xdd, 0x60, 0, 0, 0});
  writer.write_integer(udp_size);
  writer.write_bytes(Bytes{packet.protocol, 64});
  writer.write_integer(packet.source_prefix);
  writer.write_integer(packet.sender);
  writer.write_integer(std::uint64_t{0xfe80} << 48);
  writer.write_integer(packet.addressee);
  for (const std::uint16_t field : {std::uint16_t{40000}, packet.port, udp_size, std::uint16_t{1}})
    writer.write_integer(field);
  writer.write_bytes(packet.payload);
  return bytes;
}

/// `packets` has one element, unless `layout` is an A-MSDU.
inline Bytes encode_monitor_frame(const std::vector<MeshPacket>& packets,
                                  const MonitorFrameLayout& layout = {}) {
  Bytes frame = layout.radiotap_header;
  ByteWriter writer(frame);
  writer.write_bytes(Bytes{0x88, layout.frame_control_flags});
  writer.write_bytes(Bytes(28, 0x02));  // The duration, four addresses and the sequence number.
  writer.write_bytes(Bytes{static_cast<std::uint8_t>(layout.is_amsdu ? 0x80 : 0), 1});
  if ((layout.frame_control_flags & 0x80) != 0) writer.write_integer(std::uint32_t{3});
  const std::size_t body_offset = frame.size();
  for (const MeshPacket& packet : packets) {
    const Bytes body = encode_mesh_packet(packet);
    while ((frame.size() - body_offset) % 4 != 0) frame.push_back(0);
    if (layout.is_amsdu) {
      writer.write_bytes(Bytes(12, 0x02));
      writer.write_integer(static_cast<std::uint16_t>(body.size()));
    }
    writer.write_bytes(body);
  }
  if (layout.has_checksum) writer.write_integer(std::uint32_t{0x12345678});
  return frame;
}

inline Bytes encode_payload(const Bytes& fields, std::size_t fragment_size) {
  Bytes payload;
  encode_frame({{fields.begin(), fields.end()}, Buffer(Bytes(fragment_size, 0x06))}, payload);
  return payload;
}

/// Runs a capture program in the kernel, on a pair of Unix sockets, which need no privilege.
class KernelFilter {
 public:
  explicit KernelFilter(const CaptureRules& rules) {
    std::vector<sock_filter> instructions = compile_capture_program(rules);
    const sock_fprog program{static_cast<std::uint16_t>(instructions.size()), instructions.data()};
    if (socketpair(AF_UNIX, SOCK_DGRAM, 0, descriptors_.data()) != 0 ||
        setsockopt(descriptors_[1], SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) != 0)
      throw std::system_error(errno, std::generic_category(), "SO_ATTACH_FILTER");
  }
  KernelFilter(const KernelFilter&) = delete;
  ~KernelFilter() {
    for (const int descriptor : descriptors_) close(descriptor);
  }

  /// Returns true if `frame` passes whole.
  bool accepts_frame(ByteSpan frame) {
    send(descriptors_[0], frame.data(), frame.size(), 0);
    return recv(descriptors_[1], nullptr, 0, MSG_DONTWAIT | MSG_TRUNC) == std::ssize(frame);
  }

 private:
  std::array<int, 2> descriptors_{};
};

}  // namespace ridgecast
