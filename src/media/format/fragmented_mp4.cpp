#include "media/format/fragmented_mp4.hpp"

#include <fmt/format.h>

#include "media/format/mp4_box.hpp"
#include "media/format/mp4_movie.hpp"
#include "media/format/thinned_base.hpp"
#include "media/format/vp9_header.hpp"
#include "media/format/vp9_level.hpp"

namespace ridgecast::media {
namespace {

using namespace mp4;

constexpr U32 kSegmentSeconds = kFramesPerSegment / kFrameRate;

/// `data_offset` is the distance from the start of the moof box to the first of `samples`. The
/// last sample lasts as long as `extra_count` more.
Bytes build_track_fragment(const Track& track, std::span<const ByteSpan> samples,
                           SegmentNumber segment_index, unsigned first_quarter, U32 data_offset,
                           U32 extra_count = 0) {
  constexpr U32 kBaseIsMoofWithDefaultDurationAndFlags = 0x02'0028;
  constexpr U32 kHasOffsetFirstFlagsAndSizes = 0x00'0205;
  constexpr U32 kHasDurations = 0x00'0100;
  if (samples.empty()) return {};
  Bytes entries;
  ByteWriter writer(entries);
  for (const ByteSpan& sample : samples) {
    const U32 count = &sample == &samples.back() ? 1 + extra_count : 1;
    if (extra_count > 0) writer.write_integer<U32>(count * track.sample_duration);
    writer.write_integer<U32>(sample.size());
  }
  const U32 run_flags = kHasOffsetFirstFlagsAndSizes | (extra_count > 0 ? kHasDurations : 0);
  const U64 quarter = U64{segment_index} * SegmentSlice::kQuarterCount + first_quarter;
  return build_box(
      "traf",
      build_full_box("tfhd", {.flags = kBaseIsMoofWithDefaultDurationAndFlags}, track.id,
                     track.sample_duration, track.sample_flags),
      build_full_box("tfdt", {.version = 1},
                     quarter * kSegmentSeconds * track.timescale / SegmentSlice::kQuarterCount),
      build_full_box("trun", {.flags = run_flags}, static_cast<U32>(samples.size()), data_offset,
                     first_quarter == 0 ? kSyncSampleFlags : track.sample_flags, entries));
}

Bytes build_fragment(const SampleViews& samples, SegmentNumber segment_index,
                     U32 held_frame_count = 0, const Track& video_track = kVideoTrack,
                     unsigned first_quarter = 0) {
  constexpr U32 kBoxHeaderSize = 8;
  // append_signed_packets() adds a manifest, which should not move the file.
  constexpr std::size_t kSpareCapacity = 2048;
  U32 data_size = 0;
  for (const ByteSpan frame : samples.video_frames) data_size += frame.size();
  const U32 video_size = data_size;
  for (const ByteSpan packet : samples.audio_packets) data_size += packet.size();

  const auto build_header = [&](U32 data_offset) {
    return build_box("moof", build_full_box("mfhd", {}, U32{segment_index + 1}),
                     build_track_fragment(video_track, samples.video_frames, segment_index,
                                          first_quarter, data_offset, held_frame_count),
                     build_track_fragment(kAudioTrack, samples.audio_packets, segment_index,
                                          first_quarter, data_offset + video_size));
  };
  // The header's size does not depend on the offsets in it.
  Bytes file = join_fields(build_header(build_header(0).size() + kBoxHeaderSize),
                           kBoxHeaderSize + data_size, "mdat");
  file.reserve(file.size() + data_size + kSpareCapacity);
  ByteWriter writer(file);
  for (const ByteSpan frame : samples.video_frames) writer.write_bytes(frame);
  for (const ByteSpan packet : samples.audio_packets) writer.write_bytes(packet);
  return file;
}

}  // namespace

std::string format_mp4_codecs(std::span<const FrameSize> layer_sizes) {
  return fmt::format("vp09.00.{}.08,Opus", compute_vp9_level(layer_sizes));
}

Bytes build_init_segment(const MediaParameters& parameters) {
  return build_movie_header(parameters.layer_sizes, /*has_audio=*/true);
}

Result<Bytes> build_media_segment(std::span<const Bytes> payloads, SegmentNumber segment_index,
                                  bool is_padded) {
  Bytes superframes;
  return reassemble_views(payloads, superframes).map([&](SampleViews samples) {
    if (!is_padded) return build_fragment(samples, segment_index);
    // RFC 6716: one stereo CELT frame of 20 ms whose silence flag is set.
    static constexpr std::array<U8, 3> kSilence{0xfc, 0xff, 0xfe};
    samples.audio_packets.resize(kAudioPacketsPerSegment, kSilence);
    return build_fragment(samples, segment_index, kFramesPerSegment - samples.video_frames.size());
  });
}

Result<Bytes> build_media_slice(std::span<const Bytes> payloads, SegmentNumber segment_index,
                                SegmentSlice slice) {
  const auto trim_samples = [&](std::vector<ByteSpan>& samples, std::size_t segment_sample_count) {
    const std::size_t quarter_size = segment_sample_count / SegmentSlice::kQuarterCount;
    samples.resize(std::min(samples.size(), slice.end_quarter * quarter_size));
    const auto skipped_count = std::min(samples.size(), slice.first_quarter * quarter_size);
    samples.erase(samples.begin(), samples.begin() + static_cast<std::ptrdiff_t>(skipped_count));
  };
  Bytes superframes;
  return reassemble_views(payloads, superframes).map([&](SampleViews samples) {
    trim_samples(samples.video_frames, kFramesPerSegment);
    trim_samples(samples.audio_packets, kAudioPacketsPerSegment);
    if (samples.video_frames.empty()) return build_box("free");
    return build_fragment(samples, segment_index, /*held_frame_count=*/0, kVideoTrack,
                          slice.first_quarter);
  });
}

bool is_short_segment(ByteSpan base_payload) {
  const Result<SampleViews> base = parse_layer_payload(base_payload);
  return base && (base->video_frames.size() < kFramesPerSegment ||
                  base->audio_packets.size() < kAudioPacketsPerSegment);
}

Result<Bytes> build_thinned_segment(ByteSpan thinned_payload, SegmentNumber segment_index) {
  Track video_track = kVideoTrack;
  video_track.sample_duration *= kThinnedFrameStep;
  return parse_layer_payload(thinned_payload).map([&](const SampleViews& samples) {
    return build_fragment(samples, segment_index, /*held_frame_count=*/0, video_track);
  });
}

Bytes build_sound_init_segment() { return build_movie_header({}, /*has_audio=*/true); }

Result<Bytes> build_sound_segment(ByteSpan base_payload, SegmentNumber segment_index) {
  return parse_layer_payload(base_payload).map([&](const SampleViews& base) {
    return build_fragment({.audio_packets = base.audio_packets}, segment_index);
  });
}

Result<Bytes> build_thumbnail(ByteSpan base_payload) {
  return parse_layer_payload(base_payload).and_then([](const SampleViews& base) -> Result<Bytes> {
    const ByteSpan frame = base.video_frames.front();
    Vp9ReferenceWidths reference_widths{};
    const std::optional<Vp9Header> header = parse_vp9_header(frame, reference_widths);
    if (!header) return make_error(ErrorCode::invalid_input, "frame 0 is not a VP9 key frame");
    return join_fields(build_movie_header(std::array{header->key_frame_size}, /*has_audio=*/false),
                       build_fragment({.video_frames = {frame}}, 0));
  });
}

}  // namespace ridgecast::media
