#include "fuzz/fuzz_target.hpp"
#include "runtime/monitor_frame.hpp"
#include "support/monitor_frames.hpp"

namespace ridgecast::fuzz {
namespace {

const CaptureRules& get_rules() {
  static const CaptureRules kRules{{{LinkAddress{1}, LinkAddress{3}}, {{9}, {8, 4, 1, 2, 3, 4}}},
                                   LinkAddress{4},
                                   MeshPacket{}.port};
  return kRules;
}

/// Returns true if `datagram` matches get_rules(), and has the encoding that a node produces.
bool is_expected(const CapturedDatagram& datagram) {
  const CaptureRules& rules = get_rules();
  const std::optional<Frame> frame = decode_frame(datagram.payload);
  return frame && frame->get_wire_size() == datagram.payload.size() &&
         datagram.port == rules.port &&
         rules.accepts_addresses(datagram.sender, datagram.addressee) &&
         rules.filter.accepts_fields(frame->get_fields());
}

}  // namespace

std::vector<Buffer> create_seed_inputs() {
  const MeshPacket short_packet{.payload = encode_payload({9, 0}, 0)};
  const MeshPacket long_packet{.payload = encode_payload({8, 4, 1, 2, 3, 4}, 300),
                               .extension_address_count = 1};
  const Bytes radiotap_header{0, 0, 17, 0, 3, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 0x10};
  return {Buffer(encode_monitor_frame({short_packet})),
          Buffer(encode_monitor_frame({long_packet}, {radiotap_header, 0x83, false, true})),
          Buffer(encode_monitor_frame({short_packet, long_packet}, {.is_amsdu = true}))};
}

// The input is one frame of a monitor interface.
void run_input(ByteSpan input) {
  static KernelFilter kernel_filter(get_rules());
  const auto datagrams = parse_monitor_frame(input);
  const std::uint8_t* previous_end = input.data();
  for (const CapturedDatagram& datagram : datagrams) {
    require_invariant(datagram.payload.data() > previous_end, "payloads do not overlap");
    previous_end = datagram.payload.data() + datagram.payload.size();
    require_invariant(previous_end <= input.data() + input.size(), "a payload is in its frame");
  }
  if (datagrams.empty() || !is_expected(datagrams[0])) return;
  const std::size_t qos_offset =
      boost::endian::load_little_u16(&input[2]) + monitor_frame::kQosOffset;
  require_invariant(
      (input[qos_offset] & monitor_frame::kAmsduFlag) != 0 || kernel_filter.accepts_frame(input),
      "the kernel passes each frame with one datagram that the rules accept");
}

}  // namespace ridgecast::fuzz
