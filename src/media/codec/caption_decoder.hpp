#pragma once

#include <deque>

#include "media/codec/caption_embedder.hpp"

namespace ridgecast::media {

/// Returns the text subtitle track to publish, or null: a complete track before a forced one, then
/// the default one, then the first.
const AVStream* find_subtitle_track(const AVFormatContext& context);

/// Decodes one run's subtitle track, or else the CEA-608 data of its pictures, and gives each
/// picture its caption under kCaptionKey.
class CaptionDecoder {
 public:
  /// `report_once` learns of subtitles that are dropped or shortened.
  CaptionDecoder(bool has_subtitle_track, NoticeHandler report_once)
      : has_subtitle_track_(has_subtitle_track), report_once_(std::move(report_once)) {}

  /// `packet` has timestamps in kMicroseconds, on the clock of the pictures.
  void decode_subtitle(const AVStream& stream, const AVPacket& packet);
  /// Pictures come in presentation order.
  void label_picture(AVFrame& picture);

 private:
  /// Decodes the triplets of ATSC A/53 that belong to channel CC1.
  void decode_line21(ByteSpan triplets, std::int64_t timestamp);
  void decode_packet(const AVCodecParameters& codec, AVPacket& packet);

  bool has_subtitle_track_;
  NoticeHandler report_once_;
  FfmpegPtr<AVCodecContext, avcodec_free_context> context_;
  bool is_second_channel_ = false;
  /// Those that have not ended, in order of arrival.
  std::deque<Cue> cues_;
  /// The latest cue stated no duration, so the next one ends it.
  bool is_last_cue_open_ = false;
  /// Of the latest picture.
  Duration picture_time_ = Duration::max();
};

}  // namespace ridgecast::media
