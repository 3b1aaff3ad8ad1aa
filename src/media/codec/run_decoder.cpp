#include "media/codec/run_decoder.hpp"

#include <bit>

#include "media/codec/codec_names.hpp"

namespace ridgecast::media {
namespace {

/// More video packets than this without a picture exceed any usual key frame interval.
constexpr unsigned kMaxUndecodedPacketCount = 300;
/// A decoder discards less than these at the start of an intact track.
constexpr Duration kMaxPrimingDuration = 200ms;
constexpr unsigned kMaxPrimingPacketCount = 4;

/// Returns true if one thread is sure to keep up. The size is 0 if the probe met no key frame.
bool is_cheap_to_decode(const AVCodecParameters& codec) {
  constexpr std::int64_t kMaxSingleThreadPixelCount = std::int64_t{1920} * 1200;
  const std::int64_t pixel_count = std::int64_t{codec.width} * codec.height;
  return codec.codec_id != AV_CODEC_ID_HEVC && pixel_count > 0 &&
         pixel_count <= kMaxSingleThreadPixelCount;
}

}  // namespace

unsigned get_decoder_thread_count(const AVCodecParameters& codec, bool is_live) {
  constexpr unsigned kAutomaticThreadCount = 0;
  if (codec.codec_type == AVMEDIA_TYPE_AUDIO) return 1;
  // Each further thread holds one picture, which delays a still screen until its next change.
  if (is_live) return is_cheap_to_decode(codec) ? 1 : 2;
  // With frame threads, the concealment of damage and its flag on the frame vary between runs.
  const bool has_concealment =
      codec.codec_id == AV_CODEC_ID_H264 || codec.codec_id == AV_CODEC_ID_MPEG4;
  return has_concealment ? 1 : kAutomaticThreadCount;
}

void RunDecoder::decode_packet(const AVStream& stream, const AVPacket& packet) {
  const AVMediaType type = stream.codecpar->codec_type;
  if (type == AVMEDIA_TYPE_SUBTITLE) return captions_.decode_subtitle(stream, packet);
  Track& track = get_track(type);
  if (!track.decoder || !track.decoder->can_decode(stream)) {
    run_decoder(type, nullptr);
    track.decoder.emplace(stream, get_decoder_thread_count(*stream.codecpar, options_.is_live),
                          std::bind_front(&RunDecoder::output_frame, this, type));
    if (type == AVMEDIA_TYPE_VIDEO) video_codec_name_ = describe_codec(*stream.codecpar);
  }
  const bool is_shown = (packet.flags & AV_PKT_FLAG_DISCARD) == 0;
  if (is_shown && !track.first_timestamp && packet.pts != AV_NOPTS_VALUE)
    track.first_timestamp = Duration(packet.pts);
  run_decoder(type, &packet);
  if (track.has_frame || !is_shown || ++track.undecoded_count != kMaxUndecodedPacketCount) return;
  if (type == AVMEDIA_TYPE_AUDIO) return report_undecodable_audio();
  options_.on_notice("Waiting for video: " + describe_missing_picture());
}

void RunDecoder::run_decoder(AVMediaType type, const AVPacket* packet) {
  std::optional<Decoder>& decoder = get_track(type).decoder;
  if (!decoder || decoder->decode_packet(packet)) return;
  const char* track_name = av_get_media_type_string(type);
  if (!options_.is_live) {
    throw_invalid_input("{} is damaged or truncated: its {} cannot be decoded to its end",
                        options_.input.display_name, track_name);
  }
  if (std::has_single_bit(++damaged_count_)) {
    options_.on_notice(
        fmt::format("Skipping {} that is damaged or has changed its codec ({} packets so far)",
                    track_name, damaged_count_));
  }
}

void RunDecoder::output_frame(AVMediaType type, FramePtr frame) {
  const std::string& name = options_.input.display_name;
  const char* track_name = av_get_media_type_string(type);
  Track& track = get_track(type);
  const Duration time(frame->pts);
  const Duration skipped = time - track.first_timestamp.value_or(time);
  if (!std::exchange(track.has_frame, true) && skipped > kMaxPrimingDuration) {
    report_once_(
        fmt::format("The first {:.1f} s of the {} of {} cannot be decoded, and are dropped",
                    to_seconds(skipped), track_name, name));
  }
  if (frame->decode_error_flags != 0 || (frame->flags & AV_FRAME_FLAG_CORRUPT) != 0) {
    report_once_(fmt::format("The {} of {} has damaged frames, which are published as decoded",
                             track_name, name));
  }
  if (type == AVMEDIA_TYPE_VIDEO) captions_.label_picture(*frame);
  on_frame_(std::move(frame));
}

void RunDecoder::flush_frames() {
  for (const AVMediaType type : {AVMEDIA_TYPE_VIDEO, AVMEDIA_TYPE_AUDIO})
    run_decoder(type, nullptr);
}

void RunDecoder::check_end() const {
  if (!video_.has_frame) throw_invalid_input("{}", describe_missing_picture());
  if (!audio_.has_frame && audio_.undecoded_count > kMaxPrimingPacketCount)
    report_undecodable_audio();
}

void RunDecoder::report_undecodable_audio() const {
  const std::string& name = options_.input.display_name;
  if (!options_.is_live) throw_invalid_input("{} is damaged: its audio cannot be decoded", name);
  report_once_(fmt::format("The audio of {} cannot be decoded: publishing silence", name));
}

std::string RunDecoder::describe_missing_picture() const {
  return options_.input.display_name + " has no decodable video frame" +
         (video_codec_name_.empty() ? "" : fmt::format(" (codec '{}')", video_codec_name_));
}

}  // namespace ridgecast::media
