#include "media/format/captions.hpp"

#include <gtest/gtest.h>

#include "media/format/layer_payload.hpp"

namespace ridgecast::media {
namespace {

const Bytes kSilentPacket{0xfc, 0xff, 0xfe};

Bytes create_captioned_payload(const std::map<unsigned, std::string>& captions) {
  SegmentSamples base{std::vector(kFramesPerSegment, Bytes{1}),
                      std::vector(kAudioPacketsPerSegment, kSilentPacket)};
  for (const auto& [index, text] : captions)
    base.audio_packets[index] = embed_caption(kSilentPacket, text);
  return encode_layer_payload(base);
}

TEST(CaptionsTest, TextOfEverySizeIsReadBack) {
  for (std::size_t size = 0; size <= kMaxCaptionSize; ++size) {
    const std::string text(size, 'a');
    const Bytes packet = embed_caption(kSilentPacket, text);
    EXPECT_EQ(read_caption(packet), text);
  }
}

TEST(CaptionsTest, MalformedPaddingIsNoCaption) {
  for (const Bytes& packet : {Bytes{}, kSilentPacket, Bytes{0xff}, Bytes{0xff, 0x41, 255, 255},
                              Bytes{0xff, 0x41, 9, 0xf0}, Bytes{0xff, 0x41, 2, 1, 0, 0},
                              embed_caption(kSilentPacket, "\xe9"),
                              embed_caption(kSilentPacket, std::string(kMaxCaptionSize + 1, 'a'))})
    EXPECT_EQ(read_caption(packet), std::nullopt);
}

TEST(CaptionsTest, ACueContinuesOnlyIfTheNextSegmentRepeatsIt) {
  std::vector<Cue> cues;
  Duration time{};
  for (const Bytes& payload : {create_captioned_payload({{5, "a"}, {10, ""}, {90, "b"}}),
                               create_captioned_payload({{0, "b"}}), create_captioned_payload({})})
    time = append_cues(cues, payload, time).value();
  EXPECT_EQ(cues, (std::vector<Cue>{{100ms, 200ms, "a"}, {1800ms, 4s, "b"}}));
}

TEST(CaptionsTest, TextCannotBecomeWebVttMarkup) {
  EXPECT_TRUE(format_webvtt(std::vector<Cue>{{1h + 20ms, 1h + 61s, "\n<b>&\n\r\n1 --> 2"}})
                  .ends_with("01:00:00.020 --> 01:01:01.000\n&lt;b&gt;&amp;\n1 --&gt; 2\n\n"));
}

}  // namespace
}  // namespace ridgecast::media
