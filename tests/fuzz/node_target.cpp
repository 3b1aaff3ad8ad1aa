#include "content/naming.hpp"
#include "fuzz/busy_mesh.hpp"
#include "fuzz/fuzz_target.hpp"
#include "link/link_layer.hpp"
#include "ndn/interest.hpp"

namespace ridgecast::fuzz {
namespace {

struct Ingress {
  std::size_t sender;
  std::size_t receiver;
  FaceId face;
};
/// An input's first byte selects one of these links or, one past them, an application's face.
constexpr std::array<Ingress, 4> kIngresses{{{0, 1, 0}, {1, 0, 0}, {2, 1, 1}, {1, 2, 0}}};
/// With this bit in that byte, the sender adds a valid credential, which no mutation would find.
constexpr std::size_t kSealFlag = 128;

struct Fixture : BusyMesh {
  std::unique_ptr<ApplicationFace> application =
      get_node(1).get_interest_plane().open_face(FaceScope::host, [](ByteSpan) {});
};

Buffer build_input(std::size_t selector, ByteSpan wire) {
  Bytes input{static_cast<std::uint8_t>(selector)};
  std::ranges::copy(wire, std::back_inserter(input));
  return Buffer(input);
}

Bytes remove_credential(ByteSpan wire) {
  Frame frame = decode_frame(wire).value();
  ByteReader reader(frame.get_fields());
  if (reader.read_element().type == static_cast<std::uint64_t>(MessageType::credential))
    frame.fields.erase(frame.fields.begin(), frame.fields.end() - reader.get_remaining().size());
  Bytes unsealed;
  encode_frame(frame, unsealed);
  return unsealed;
}

void receive_frame(Fixture& fixture, const Ingress& ingress, Frame frame, bool is_sealed) {
  Node& receiver = fixture.get_node(ingress.receiver);
  if (is_sealed) {
    const bool is_for_phone = receiver.get_config().role == NodeRole::phone;
    fixture.get_node(ingress.sender)
        .get_link_layer()
        .get_face(is_for_phone ? 1 : 0)
        .seal_frame(is_for_phone ? kBroadcastAddress : LinkAddress{ingress.receiver}, frame);
  }
  receiver.on_frame_received({ingress.face, LinkAddress{ingress.sender}}, frame);
}

}  // namespace

std::vector<Buffer> create_seed_inputs() {
  const BusyMesh mesh;
  std::vector<Buffer> seeds;
  for (const BusyMesh::RecordedFrame& frame : mesh.frames) {
    const auto* ingress = std::ranges::find_if(kIngresses, [&](const Ingress& candidate) {
      return candidate.sender == frame.sender && candidate.receiver == frame.receiver;
    });
    const std::size_t selector = ingress - kIngresses.begin();
    seeds.push_back(build_input(selector, frame.wire));
    seeds.push_back(build_input(selector | kSealFlag, remove_credential(frame.wire)));
  }
  const Stream& stream = *mesh.stream;
  for (const ndn::Name& name :
       {make_metadata_name(stream.name), stream.versioned_name, stream.publisher->name,
        make_chunk_name(make_manifest_name(stream.versioned_name, 0), 0, 1),
        ndn::Name::parse_uri("/localhost/nfd/rib/register/%68%02%07%00").value()}) {
    seeds.push_back(build_input(kIngresses.size(), ndn::encode_interest({name, true})));
  }
  seeds.push_back(build_input(kIngresses.size(), stream.publisher->packet));
  return seeds;
}

void run_input(ByteSpan input) {
  if (input.empty()) return;
  auto& fixture = get_shared_mesh<Fixture>();

  const std::size_t selector = input.front() % kSealFlag % (kIngresses.size() + 1);
  if (selector == kIngresses.size()) {
    fixture.application->receive_packet(input.subspan(1));
  } else if (const std::optional<Frame> frame = decode_frame(input.subspan(1))) {
    receive_frame(fixture, kIngresses[selector], *frame, input.front() >= kSealFlag);
  }
  fixture.run_for(2ms);
}

}  // namespace ridgecast::fuzz
