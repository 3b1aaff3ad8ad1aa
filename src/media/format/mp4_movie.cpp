#include "media/format/mp4_movie.hpp"

#include "media/format/mp4_box.hpp"
#include "media/format/vp9_level.hpp"

namespace ridgecast::media::mp4 {
namespace {

constexpr auto kCreationAndModificationTimes = kZeros<8>;
constexpr U32 kUnknownDuration = 0;
constexpr U32 kOneEntry = 1;
constexpr U16 kFullVolume = 0x0100;
constexpr U16 kDataReferenceIndex = 1;

constexpr U32 to_fixed_point(U32 value) { return value << 16; }

Bytes build_identity_matrix() {
  return join_fields(to_fixed_point(1), kZeros<12>, to_fixed_point(1), kZeros<12>, U32{1} << 30);
}

Bytes build_vp9_sample_entry(std::span<const FrameSize> layer_sizes) {
  const FrameSize size = layer_sizes.back();
  constexpr U8 kProfile = 0;
  constexpr U8 kEightBit420LimitedRange = 0x80;
  constexpr U8 kBt709 = 1;  // Primaries, transfer characteristics and matrix.
  constexpr U32 kResolution = to_fixed_point(72);
  constexpr U16 kFramesPerSample = 1;
  constexpr U16 kColorDepth = 24;
  return build_box("vp09", kZeros<6>, kDataReferenceIndex, kZeros<16>, size.width, size.height,
                   kResolution, kResolution, kZeros<4>, kFramesPerSample, kZeros<32>, kColorDepth,
                   U16{0xffff},
                   build_full_box("vpcC", {.version = 1}, kProfile, compute_vp9_level(layer_sizes),
                                  kEightBit420LimitedRange, kBt709, kBt709, kBt709, kZeros<2>));
}

Bytes build_opus_sample_entry() {
  constexpr U16 kSampleBits = 16;
  constexpr U8 kVersion = 0;
  constexpr U16 kPreSkip = 0;  // The encoder compensates for its own delay.
  constexpr U16 kOutputGain = 0;
  constexpr U8 kMappingFamily = 0;
  return build_box("Opus", kZeros<6>, kDataReferenceIndex, kZeros<8>, U16{kAudioChannelCount},
                   kSampleBits, kZeros<4>, to_fixed_point(kAudioSampleRate),
                   build_box("dOps", kVersion, U8{kAudioChannelCount}, kPreSkip,
                             U32{kAudioSampleRate}, kOutputGain, kMappingFamily));
}

/// Returns a minf box with empty sample tables: the fragments describe the samples.
Bytes build_media_information(const Bytes& media_header, const Bytes& sample_entry) {
  constexpr U32 kSelfContained = 1;
  const Bytes location = build_full_box("url ", {.flags = kSelfContained});
  return build_box(
      "minf", media_header, build_box("dinf", build_full_box("dref", {}, kOneEntry, location)),
      build_box("stbl", build_full_box("stsd", {}, kOneEntry, sample_entry),
                build_full_box("stts", {}, kZeros<4>), build_full_box("stsc", {}, kZeros<4>),
                build_full_box("stsz", {}, kZeros<8>), build_full_box("stco", {}, kZeros<4>)));
}

Bytes build_track(const Track& track, std::string_view handler, FrameSize size, U16 volume,
                  const Bytes& media_information) {
  constexpr U32 kEnabledInMovie = 3;
  constexpr U16 kUndeterminedLanguage = 0x55c4;
  return build_box(
      "trak",
      build_full_box("tkhd", {.flags = kEnabledInMovie}, kCreationAndModificationTimes, track.id,
                     kZeros<4>, kUnknownDuration, kZeros<12>, volume, kZeros<2>,
                     build_identity_matrix(), to_fixed_point(size.width),
                     to_fixed_point(size.height)),
      build_box("mdia",
                build_full_box("mdhd", {}, kCreationAndModificationTimes, track.timescale,
                               kUnknownDuration, kUndeterminedLanguage, kZeros<2>),
                build_full_box("hdlr", {}, kZeros<4>, handler, kZeros<13>), media_information));
}

Bytes build_video_track(std::span<const FrameSize> layer_sizes) {
  return build_track(kVideoTrack, "vide", layer_sizes.back(), 0,
                     build_media_information(build_full_box("vmhd", {.flags = 1}, kZeros<8>),
                                             build_vp9_sample_entry(layer_sizes)));
}

Bytes build_audio_track() {
  return build_track(
      kAudioTrack, "soun", {}, kFullVolume,
      build_media_information(build_full_box("smhd", {}, kZeros<4>), build_opus_sample_entry()));
}

Bytes build_track_defaults(const Track& track) {
  constexpr U32 kSampleDescriptionIndex = 1;
  return build_full_box("trex", {}, track.id, kSampleDescriptionIndex, track.sample_duration,
                        kZeros<4>, track.sample_flags);
}

}  // namespace

Bytes build_movie_header(std::span<const FrameSize> layer_sizes, bool has_audio) {
  const bool has_video = !layer_sizes.empty();
  constexpr U32 kMovieTimescale = 1000;
  constexpr U32 kNextTrackId = kAudioTrack.id + 1;
  return join_fields(
      build_box("ftyp", "iso6", kZeros<4>, "iso6", "mp41"),
      build_box("moov",
                build_full_box("mvhd", {}, kCreationAndModificationTimes, kMovieTimescale,
                               kUnknownDuration, to_fixed_point(1), kFullVolume, kZeros<10>,
                               build_identity_matrix(), kZeros<24>, kNextTrackId),
                has_video ? build_video_track(layer_sizes) : Bytes{},
                has_audio ? build_audio_track() : Bytes{},
                build_box("mvex", has_video ? build_track_defaults(kVideoTrack) : Bytes{},
                          has_audio ? build_track_defaults(kAudioTrack) : Bytes{})));
}

}  // namespace ridgecast::media::mp4
