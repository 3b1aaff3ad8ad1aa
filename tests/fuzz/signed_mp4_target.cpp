// The fMP4 files that a browser uploads to its pole as nearby copies.
#include "fuzz/fuzz_target.hpp"
#include "media/format/fragmented_mp4.hpp"
#include "media/format/mp4_box.hpp"
#include "media/format/sample_frames.hpp"
#include "media/format/signed_mp4.hpp"

namespace ridgecast::fuzz {

using namespace media;

std::vector<Buffer> create_seed_inputs() {
  const std::vector<Bytes> payloads = build_payloads();
  const Bytes short_payload = encode_layer_payload({{build_key_frame()}, {{0xfc}}});
  std::vector<Buffer> seeds{Buffer(short_payload)};
  for (Bytes file :
       {build_media_segment(payloads, 7).value(),
        build_media_segment(std::array{short_payload}, 0).value(),
        build_sound_segment(short_payload, 0).value(), build_init_segment({{{64, 64}}})}) {
    append_signed_packets(file, to_bytes("manifest"));
    seeds.emplace_back(std::move(file));
  }
  return seeds;
}

void run_input(ByteSpan input) {
  // A payload can spend a few more bytes on a frame's size than a superframe index does.
  require_invariant(extract_signed_content(input).size() <= 2 * input.size(),
                    "an upload is not amplified");
  // Any bytes survive as the signed packets of a valid segment.
  static const std::array payloads{encode_layer_payload({{build_key_frame()}, {{0xfc}}})};
  Bytes file = build_media_segment(payloads, 0).value();
  append_signed_packets(file, input);
  require_invariant(extract_signed_content(file) == mp4::join_fields(input, payloads[0]),
                    "a served file yields its packets and payloads");
}

}  // namespace ridgecast::fuzz
