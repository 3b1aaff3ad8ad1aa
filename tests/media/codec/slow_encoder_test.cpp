#include <gtest/gtest.h>

#include <future>

#include "media/codec/packet_buffer.hpp"
#include "media/codec/run_decoder.hpp"
#include "media/codec/segment_encoder.hpp"

namespace ridgecast::media {
namespace {

/// Encodes one live segment whose pictures are all queued before the workers start.
std::vector<Bytes> encode_queued_segment(const LayerSpeeds& live_speeds) {
  constexpr int kSide = 64;
  const Preset preset{.max_size = {kSide, kSide}, .live_speeds = live_speeds};
  SegmentEncoder encoder(preset, /*is_live=*/true);
  for (unsigned index = 0; index < kFramesPerSegment; ++index) {
    const FramePtr picture(av_frame_alloc());
    picture->format = AV_PIX_FMT_YUV420P;
    picture->width = picture->height = kSide;
    av_frame_get_buffer(picture.get(), 0);
    for (std::size_t offset = 0; offset < picture->buf[0]->size; ++offset)
      picture->buf[0]->data[offset] = (offset + index) * (offset / 7) / 64;
    encoder.write_picture(*picture);
  }
  encoder.write_samples(std::vector<StereoSample>(std::size_t{2} * kAudioSampleRate));
  encoder.start_stream(Ladder({kSide, kSide}, preset.max_size));
  encoder.finish_stream();
  return encoder.read_segment().value().payloads;
}

TEST(SlowEncoder, UsesItsFastestSpeedsWhileItIsBehind) {
  EXPECT_TRUE(encode_queued_segment(kStandardPreset.live_speeds) ==
              encode_queued_segment(kFastestSpeeds));
}

TEST(SlowDecoder, GetsASecondThreadUnlessOneIsSureToKeepUp) {
  const auto get_thread_count = [](AVCodecID codec_id, int width, int height) {
    return get_decoder_thread_count(
        {.codec_type = AVMEDIA_TYPE_VIDEO, .codec_id = codec_id, .width = width, .height = height},
        /*is_live=*/true);
  };
  EXPECT_EQ(get_thread_count(AV_CODEC_ID_H264, 1920, 1080), 1);
  EXPECT_EQ(get_thread_count(AV_CODEC_ID_H264, 3840, 2160), 2);
  EXPECT_EQ(get_thread_count(AV_CODEC_ID_H264, 0, 0), 2);
  EXPECT_EQ(get_thread_count(AV_CODEC_ID_HEVC, 1920, 1080), 2);
}

TEST(SlowEncoder, DoesNotHoldUpTheReadingOfItsSource) {
  const Input input =
      resolve_input("/usr/share/forensics-samples/original-files/movie2/movie-hello.mp4");
  Demuxer demuxer(
      input, true, [] { return false; }, [](const std::string&) {});
  int read_count = 0;
  std::promise<void> end_of_input;
  const std::future<void> end_future = end_of_input.get_future();
  PacketBuffer buffer(demuxer, [&]() -> std::optional<SourcePacket> {
    PacketPtr packet = demuxer.read_packet([] { return false; });
    if (!packet) {
      end_of_input.set_value();
      return std::nullopt;
    }
    ++read_count;
    const AVStream& stream = demuxer.get_stream(*packet);
    return SourcePacket{std::move(packet), &stream};
  });
  end_future.wait();
  int popped_count = 0;
  for (; const auto packet = buffer.pop_packet(); ++popped_count) {
    const AVStream& original = demuxer.get_stream(*packet->packet);
    ASSERT_NE(packet->stream, &original);
    ASSERT_EQ(packet->stream->codecpar->extradata_size, original.codecpar->extradata_size);
  }
  EXPECT_GT(popped_count, 200);
  EXPECT_EQ(popped_count, read_count);
}

}  // namespace
}  // namespace ridgecast::media
