#include "content/manifest.hpp"
#include "content/naming.hpp"
#include "content/sample_site.hpp"
#include "content/stream_record.hpp"
#include "fuzz/fuzz_target.hpp"
#include "security/signed_data.hpp"

namespace ridgecast::fuzz {
namespace {

struct Fixture : SampleSite {
  StreamPtr stream = sign_stream(describe_clip(), publisher).value();
  Segment segment = package_segment(*stream, 0, draw_payloads({100, 60'000}), publisher).value();
};

const Fixture& get_fixture() {
  static const Fixture fixture;
  return fixture;
}

void check_manifest(const Manifest& manifest) {
  for (const Manifest::Block& block : manifest.blocks) {
    require_invariant(block.packet_count >= 2 && block.packet_count <= kMaxBlockPackets,
                      "a block has an index packet and 1 to 40 chunks");
  }
  for (unsigned layer = 0; layer < manifest.layers.size(); ++layer) {
    const auto blocks = manifest.get_layer_blocks(layer);
    const std::uint32_t last_chunk = manifest.get_packet_count(layer) - blocks.size() - 1;
    const auto position = locate_packet(
        manifest, {{}, PacketKind::chunk, static_cast<std::uint8_t>(layer), last_chunk});
    require_invariant(position && position->packet + 1 == blocks.back().packet_count,
                      "a layer's last chunk ends its last block");
  }
  require_invariant(
      decode_manifest_content(encode_manifest_content(manifest).get_bytes()).has_value(),
      "a manifest's encoding decodes");
}

}  // namespace

std::vector<Buffer> create_seed_inputs() {
  const Fixture& fixture = get_fixture();
  const Buffer& manifest = fixture.segment.manifest->packet;
  const Buffer& record = fixture.stream->packet;
  return {manifest, Buffer(ndn::get_data_content(manifest)), record,
          Buffer(ndn::get_data_content(record)), fixture.segment.layers[0][0]};
}

// A mutated packet fails its signature check, so the input also goes to the Content decoders alone.
void run_input(ByteSpan input) {
  const Fixture& fixture = get_fixture();
  const Buffer packet(input);
  if (const auto manifest = decode_manifest_content(input)) check_manifest(*manifest);
  if (const auto manifest = verify_manifest(*fixture.stream, packet)) {
    const ndn::Data data = ndn::decode_data(packet).value();
    require_invariant(
        data.name == make_manifest_name(fixture.stream->versioned_name, (*manifest)->key.segment),
        "no other packet of the publisher verifies as a manifest");
    const Buffer expected = sign_data(data, fixture.publisher);
    require_invariant(std::ranges::equal(packet, expected),
                      "a manifest verifies only as its publisher signs it");
  }
  get_chunk_digests(packet);
  if (const auto data = ndn::decode_data(packet)) decode_stream_record(*data);
  ndn::Data record = ndn::decode_data(fixture.stream->packet).value();
  record.content = input;
  if (const auto description = decode_stream_record(record)) validate_description(*description);
}

}  // namespace ridgecast::fuzz
