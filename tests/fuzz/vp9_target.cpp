#include "fuzz/fuzz_target.hpp"
#include "media/format/fragmented_mp4.hpp"
#include "media/format/sample_frames.hpp"
#include "media/format/vp9_header.hpp"
#include "media/format/vp9_superframe.hpp"

namespace ridgecast::fuzz {

using namespace media;

std::vector<Buffer> create_seed_inputs() {
  const Bytes key_frame = build_key_frame();
  const Bytes inter_frame = build_inter_frame();
  const std::array<ByteSpan, 2> layers{key_frame, inter_frame};
  Bytes superframe;
  SuperframeBuilder().append_superframe(layers, superframe);
  return {Buffer(key_frame), Buffer(inter_frame), Buffer(superframe),
          Buffer(encode_layer_payload({{key_frame, inter_frame}, {{0xfc}}})),
          Buffer(encode_media_parameters({{{64, 64}}}))};
}

void run_input(ByteSpan input) {
  Vp9ReferenceWidths widths{0, 64, 4096, 65536};
  if (const auto header = parse_vp9_header(input, widths)) {
    require_invariant(header->bit_count <= 8 * input.size(), "a header lies within its frame");
  }
  Bytes superframe;
  SuperframeBuilder().append_superframe(std::array{input, input.subspan(input.size() / 2)},
                                        superframe);
  if (const auto parameters = decode_media_parameters(input)) build_init_segment(*parameters);
  build_thumbnail(input);
  const std::vector payloads(2, Bytes(input.begin(), input.end()));
  build_media_segment(payloads, 0);
  build_media_segment(std::span(payloads).first(1), 0);
}

}  // namespace ridgecast::fuzz
