// Real footage goes through the encoder and the fMP4 writer, and FFmpeg's programs decode it.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "media/codec/transcoder.hpp"
#include "media/format/fragmented_mp4.hpp"
#include "media/format/segment_parts.hpp"
#include "media/format/thinned_base.hpp"

extern "C" {
#include <libavutil/cpu.h>
}

namespace ridgecast::media {
namespace {

using testing::ElementsAre;
using Lines = std::vector<std::string>;

constexpr const char* kFootage =
    "/usr/share/forensics-samples/original-files/movie2/movie-hello.mp4";

struct Clip {
  MediaParameters parameters;
  std::vector<std::vector<Bytes>> segments;
};

Clip encode_input(TranscodeOptions options) {
  Transcoder transcoder(std::move(options));
  Clip clip;
  while (auto segment = transcoder.read_segment()) clip.segments.push_back(segment->payloads);
  clip.parameters = transcoder.get_parameters();
  return clip;
}

Clip encode_footage(Duration duration, const Preset& preset) {
  return encode_input(
      {.input = resolve_input(kFootage), .max_duration = duration, .preset = preset});
}

/// Returns an fMP4 file that repeats the first segment of `clip` with each of `layer_counts`.
Bytes build_file(const Clip& clip, const std::vector<unsigned>& layer_counts,
                 SegmentNumber segment_index = 0) {
  Bytes file = build_init_segment(clip.parameters);
  for (const unsigned count : layer_counts) {
    const auto payloads = std::span(clip.segments.front()).first(count);
    std::ranges::copy(build_media_segment(payloads, segment_index++).value(),
                      std::back_inserter(file));
  }
  return file;
}

/// Returns what `command` prints, errors included, with `input` as its standard input.
Lines run_command(std::string_view command, const Bytes& input) {
  const int descriptor = memfd_create("input", 0);
  EXPECT_EQ(write(descriptor, input.data(), input.size()), std::ssize(input));
  std::FILE* output = popen(fmt::format("{} </dev/fd/{} 2>&1", command, descriptor).c_str(), "r");
  Lines lines;
  for (std::array<char, 256> line{}; std::fscanf(output, " %255[^\n]", line.data()) == 1;) {
    lines.emplace_back(line.data());
  }
  EXPECT_EQ(pclose(output), 0);
  close(descriptor);
  return lines;
}

Lines probe_file(std::string_view arguments, const Bytes& file) {
  return run_command(fmt::format("ffprobe -v warning -of csv=p=0 {} -", arguments), file);
}

TEST(StockDecoder, Outputs60FramesForEachSegmentAcrossEveryChangeOfLayerCount) {
  const std::vector<unsigned> layer_counts{1, 2, 1, 3, 1, 4, 2, 3, 2, 4, 3, 4, 1};
  const Lines sizes{"640,360", "640,360", "1280,720", "1280,720"};
  Lines expected;
  for (const unsigned count : layer_counts) expected.insert(expected.end(), 60, sizes[count - 1]);
  const Bytes file = build_file(encode_footage(2s, kStandardPreset), layer_counts);
  EXPECT_EQ(probe_file("-select_streams v -show_entries frame=width,height", file), expected);
}

TEST(StockDecoder, AgreesWithLibvpxOnEveryPixel) {
  const Bytes file = build_file(encode_footage(2s, kLightPreset), {4, 3, 2, 1});
  const Lines digest = run_command("ffmpeg -v error -c:v vp9 -i - -an -f md5 -", file);
  EXPECT_THAT(digest, ElementsAre(testing::StartsWith("MD5=")));
  EXPECT_EQ(run_command("ffmpeg -v error -c:v libvpx-vp9 -i - -an -f md5 -", file), digest);
}

TEST(StockDecoder, SeesExactTimestampsOnBothTracksAfterThreeDays) {
  const Bytes file = build_file(encode_footage(2s, kLightPreset), {1, 2}, 72h / kSegmentDuration);
  for (const auto& [track, rate] : {std::pair('v', 30), std::pair('a', 50)}) {
    Lines expected;
    for (int index = 0; index < 4 * rate; ++index) {
      expected.push_back(fmt::format("{:.6f}", 259200 + 1.0 * index / rate));
    }
    EXPECT_EQ(
        probe_file(fmt::format("-select_streams {} -show_entries packet=pts_time", track), file),
        expected);
  }
}

TEST(StockDecoder, AThinnedBaseLayerHasEverySecondPictureOfTheWholeOne) {
  const Clip clip = encode_footage(2s, kLightPreset);
  const Bytes thinned_payload = thin_base_payload(clip.segments.front().front()).value();
  // The segments before and after the thinned one have two layers.
  Bytes thinned_file = build_file(clip, {2});
  ByteWriter(thinned_file).write_bytes(build_thinned_segment(thinned_payload, 1).value());
  ByteWriter(thinned_file)
      .write_bytes(build_media_segment(std::span(clip.segments.front()).first(2), 2).value());
  const auto hash_frames = [](std::string_view options, const Bytes& file) {
    // Each line has a stream, a presentation time and a hash.
    return run_command(fmt::format("(ffmpeg -v error -i - {} -fps_mode passthrough -f framemd5 - | "
                                   "grep -v '^#' | cut -d , -f 1,3,6 | sort)",
                                   options),
                       file);
  };
  const Lines expected =
      hash_frames("-vf \"select='not(between(n,60,119)*mod(n,2))'\"", build_file(clip, {2, 1, 2}));
  EXPECT_EQ(expected.size(), 150 + 3 * kAudioPacketsPerSegment);
  EXPECT_EQ(hash_frames("", thinned_file), expected);
}

TEST(StockDecoder, ReadsAThumbnailAsOneSmallKeyFrame) {
  const Clip clip = encode_footage(500ms, kLightPreset);
  const Bytes thumbnail = build_thumbnail(clip.segments.front().front()).value();
  EXPECT_LT(thumbnail.size(), 20'000);
  EXPECT_THAT(probe_file("-show_entries frame=key_frame,width,height", thumbnail),
              ElementsAre("1,640,360"));
}

TEST(Transcoder, EveryLayerOfAClipHasItsNominalRate) {
  const Clip clip = encode_footage(2s, kStandardPreset);
  const std::vector<Bytes>& payloads = clip.segments.front();
  const auto compute_kbps = [](const Bytes& payload) { return payload.size() * 8 / 2000.0; };
  EXPECT_NEAR(compute_kbps(thin_base_payload(payloads[0]).value()) / kStandardPreset.thinned_kbps,
              1, 0.1);
  // The droppable frames take only what they need to match the quality of the others.
  EXPECT_LT(compute_kbps(payloads[0]) / kStandardPreset.layer_kbps[0], 1.1);
  for (unsigned layer = 1; layer < kMaxLayerCount; ++layer)
    EXPECT_NEAR(compute_kbps(payloads[layer]) / kStandardPreset.layer_kbps[layer], 1, 0.1) << layer;
}

/// The parameter is TranscodeOptions::is_live.
class BaseSizeTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Transcoder, BaseSizeTest, testing::Bool());

TEST_P(BaseSizeTest, HoldsTheBaseRateWhenNoiseBeginsInsideASegment) {
  const int descriptor = memfd_create("footage", 0);
  const std::string path = fmt::format("/dev/fd/{}", descriptor);
  run_command(fmt::format("ffmpeg -v error -y -f lavfi -i \"testsrc2=320x180:30:4,noise=c0s=100:"
                          "c0f=t:enable='gte(t,2.5)',eq=contrast=3\" -f yuv4mpegpipe {}",
                          path),
              {});
  const Clip clip =
      encode_input({.input = resolve_input(path), .is_live = GetParam(), .preset = kLightPreset});
  close(descriptor);
  ASSERT_EQ(clip.segments.size(), 2);
  const Lines base_sizes{"320,180", "160,90"};
  for (SegmentNumber index = 0; index < base_sizes.size(); ++index) {
    const std::vector<Bytes>& payloads = clip.segments[index];
    // These segments have no sound, so the base layer's rate is its video's.
    EXPECT_LT(payloads[0].size() * 8 / 2000.0, 1.15 * kLightPreset.get_video_kbps(0)) << index;
    EXPECT_THAT(
        probe_file("-show_entries stream=width,height", build_thumbnail(payloads[0]).value()),
        ElementsAre(base_sizes[index]));
    Lines expected(kFramesPerSegment, base_sizes[index]);
    expected.resize(std::size_t{2} * kFramesPerSegment, "320,180");
    EXPECT_EQ(probe_file("-select_streams v -show_entries frame=width,height",
                         build_file({clip.parameters, {payloads}}, {1, 4})),
              expected);
  }
}

TEST(Transcoder, TheSegmentsOfAFeedAreTheJoinsOfTheirPartsEvenIfNoiseBeginsInOne) {
  const int descriptor = memfd_create("footage", 0);
  const std::string path = fmt::format("/dev/fd/{}", descriptor);
  run_command(fmt::format("ffmpeg -v error -y -f lavfi -i \"testsrc2=320x180:30:3,noise=c0s=100:"
                          "c0f=t:enable='gte(t,0.7)',eq=contrast=3\" -f yuv4mpegpipe {}",
                          path),
              {});
  std::vector<std::vector<Bytes>> parts;
  const Clip clip =
      encode_input({.input = resolve_input(path),
                    .is_live = true,
                    .preset = kLightPreset,
                    .part_count = 4,
                    .on_part = [&](std::vector<Bytes> part) { parts.push_back(std::move(part)); }});
  close(descriptor);
  ASSERT_EQ(clip.segments.size(), 2);
  ASSERT_EQ(parts.size(), 6);
  EXPECT_TRUE(split_into_parts(clip.segments[0], 4).value() ==
              std::vector(parts.begin(), parts.begin() + 4));
  EXPECT_TRUE(join_part_payloads(std::span(parts).subspan(4)).value() == clip.segments[1]);
  EXPECT_EQ(probe_file("-select_streams v -show_entries frame=width",
                       build_file({clip.parameters, {parts[0]}}, {4})),
            Lines(15, "320"));
}

TEST(Transcoder, EncodesAClipToTheSameBytesOnAnyNumberOfCores) {
  av_cpu_force_count(1);
  const Clip serial = encode_footage(4500ms, kLightPreset);
  av_cpu_force_count(3);
  const Clip parallel = encode_footage(4500ms, kLightPreset);
  av_cpu_force_count(0);
  EXPECT_EQ(serial.segments.size(), 3);
  EXPECT_TRUE(serial.segments == parallel.segments);
}

}  // namespace
}  // namespace ridgecast::media
