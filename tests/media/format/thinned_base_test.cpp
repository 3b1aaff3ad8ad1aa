#include "media/format/thinned_base.hpp"

#include <gtest/gtest.h>

#include "content/sample_site.hpp"
#include "media/format/sample_frames.hpp"

namespace ridgecast::media {
namespace {

class ThinnedBaseTest : public testing::Test, public SampleSite {
 protected:
  /// Returns the segment as a pole has it, after its manifest's verification.
  Segment create_segment(const Bytes& thinned_payload) {
    Segment segment =
        package_thinnable_segment(*stream, 0, payloads, thinned_payload, publisher).value();
    segment.manifest = verify_manifest(*stream, segment.manifest->packet).value();
    return segment;
  }

  StreamPtr stream = sign_stream(describe_clip(), publisher).value();
  std::vector<Bytes> payloads = build_thinnable_payloads();
  SegmentSamples base = decode_layer_payload(payloads[0]).value();
  Bytes thinned = thin_base_payload(payloads[0]).value();
};

TEST_F(ThinnedBaseTest, KeepsEverySecondFrameAndAllSound) {
  SegmentSamples expected{.audio_packets = base.audio_packets};
  for (unsigned index = 0; index < kFramesPerSegment; index += 2)
    expected.video_frames.push_back(base.video_frames[index]);
  EXPECT_EQ(decode_layer_payload(thinned).value(), expected);
}

TEST_F(ThinnedBaseTest, OlderShortAndMalformedPayloadsCannotBeThinned) {
  EXPECT_FALSE(thin_base_payload(build_payloads()[0]));
  EXPECT_FALSE(thin_base_payload(thinned));
  EXPECT_FALSE(thin_base_payload(draw_payloads({5000})[0]));
  base.video_frames.back()[1] |= 1;
  EXPECT_FALSE(thin_base_payload(encode_layer_payload(base)));
  base.video_frames.back().resize(1);
  EXPECT_FALSE(thin_base_payload(encode_layer_payload(base)));
}

TEST_F(ThinnedBaseTest, IsExtractedOnlyIfThePublisherSignedItsDigest) {
  EXPECT_EQ(extract_thinned_base(create_segment(thinned)), thinned);
  EXPECT_EQ(read_thinned_base(*create_segment(thinned).manifest).value().payload_size,
            thinned.size());
  EXPECT_FALSE(extract_thinned_base(create_segment({})));
  thinned.back() ^= 1;
  EXPECT_FALSE(extract_thinned_base(create_segment(thinned)));
}

TEST_F(ThinnedBaseTest, IsNoValidBaseLayer) {
  EXPECT_FALSE(rebuild_layer(*stream, *create_segment(thinned).manifest, 0, thinned));
}

TEST_F(ThinnedBaseTest, IsIgnoredUnlessItIsSmallerThanTheBaseLayer) {
  EXPECT_FALSE(read_thinned_base(*create_segment(payloads[0]).manifest));
}

}  // namespace
}  // namespace ridgecast::media
