#include <gmock/gmock.h>

#include "base/random.hpp"
#include "media/format/sample_frames.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::media {
namespace {

using testing::HasSubstr;

TEST(LayerPayload, HasAStableEncoding) {
  const SegmentSamples layer{{{0xa1, 0xa2}, {0xb1}}, {{0xc1}}};
  const Bytes expected{1, 2, 2, 0xa1, 0xa2, 1, 0xb1, 1, 1, 0xc1};
  EXPECT_EQ(encode_layer_payload(layer), expected);
  EXPECT_EQ(decode_layer_payload(expected).value(), layer);
}

TEST(LayerPayload, RejectsEveryTruncation) {
  const Bytes payload = build_payloads().front();
  for (std::size_t size = 0; size < payload.size(); ++size) {
    EXPECT_FALSE(decode_layer_payload(ByteSpan(payload).first(size))) << size;
  }
}

TEST(LayerPayload, NamesAnUnknownVersion) {
  EXPECT_THAT(decode_layer_payload(Bytes{2, 0, 0}).error().message, HasSubstr("version 2"));
}

TEST(LayerPayload, RejectsMoreFramesThanASegmentHas) {
  EXPECT_FALSE(decode_layer_payload(
      encode_layer_payload({std::vector(kFramesPerSegment + 1, build_key_frame())})));
}

TEST(LayerPayload, RejectsLayersOfDifferentLengths) {
  std::vector<Bytes> payloads = build_payloads();
  payloads.back() = encode_layer_payload({{build_inter_frame()}});
  EXPECT_THAT(reassemble_segment(payloads).error().message, HasSubstr("frame counts"));
}

TEST(LayerPayload, ReassemblesAlteredPayloadsWhollyOrNotAtAll) {
  SeededRandom random(get_test_seed());
  const std::vector<Bytes> original = build_payloads();
  unsigned rejected_count = 0;
  for (unsigned trial = 0; trial < 2000; ++trial) {
    std::vector<Bytes> payloads = original;
    Bytes& payload = payloads[random.draw_index(payloads.size())];
    payload[random.draw_index(payload.size())] = random.draw_bits();
    if (const auto segment = reassemble_segment(payloads)) {
      EXPECT_EQ(segment->video_frames.size(), kFramesPerSegment);
    } else {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 0);
}

TEST(MediaParameters, SurviveEncoding) {
  MediaParameters parameters{{{320, 180}, {1280, 720}}};
  EXPECT_EQ(decode_media_parameters(encode_media_parameters(parameters)).value(), parameters);
  parameters.content_digest = compute_sha256({});
  EXPECT_EQ(decode_media_parameters(encode_media_parameters(parameters)).value(), parameters);
}

TEST(MediaParameters, AreRejectedWhenMalformed) {
  for (const Bytes& bytes :
       {Bytes{}, Bytes{1, 0, 0}, Bytes{2, 1, 0, 2, 0, 2, 0}, Bytes{1, 1, 0, 0, 0, 2, 0},
        Bytes{1, 2, 0, 2, 0, 2, 0}, Bytes{1, 1, 0, 2, 0, 2, 0, 9}}) {
    EXPECT_FALSE(decode_media_parameters(bytes)) << testing::PrintToString(bytes);
  }
}

}  // namespace
}  // namespace ridgecast::media
