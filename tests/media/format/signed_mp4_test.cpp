#include "media/format/signed_mp4.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "media/format/fragmented_mp4.hpp"
#include "media/format/mp4_box.hpp"
#include "media/format/sample_frames.hpp"

namespace ridgecast::media {
namespace {

Bytes build_signed_segment(std::span<const Bytes> payloads) {
  Bytes file = build_media_segment(payloads, 7).value();
  append_signed_packets(file, to_bytes("manifest"));
  return file;
}

TEST(SignedMp4, YieldsThePublishedPayloadsAtEveryHeaderAlignment) {
  std::vector<Bytes> payloads = build_payloads();
  // Each loop filter delta adds seven bits to the header, and each quantizer delta five.
  SegmentSamples enhancement;
  for (unsigned index = 0; index < kFramesPerSegment; ++index) {
    std::string header = "10000111 00000010 0000 0000 0000 1 0 1 1 00 101010 101 11";
    for (unsigned delta = 0; delta < 6; ++delta) header += delta < index % 7 ? "11010101" : "0";
    header += index % 2 == 0 ? "11110000 000 0 0" : "11110000 110101 00 0 0";
    enhancement.video_frames.push_back(build_frame(header));
  }
  payloads.insert(payloads.begin() + 1, encode_layer_payload(enhancement));
  EXPECT_EQ(extract_signed_content(build_signed_segment(payloads)),
            mp4::join_fields("manifest", payloads[0], payloads[1], payloads[2]));
}

TEST(SignedMp4, AnAlteredFileYieldsNoMoreBytesThanItHas) {
  const Bytes original = build_signed_segment(build_payloads());
  SeededRandom random(1);
  for (std::size_t index = 0; index < original.size(); ++index) {
    Bytes file = original;
    file[index] = random.draw_bits();
    EXPECT_LE(extract_signed_content(file).size(), file.size());
  }
}

}  // namespace
}  // namespace ridgecast::media
