#pragma once

#include <map>

#include "media/codec/caption_decoder.hpp"
#include "media/codec/decoder.hpp"
#include "media/codec/transcode_options.hpp"

namespace ridgecast::media {

/// Returns 0 if libavcodec may choose.
unsigned get_decoder_thread_count(const AVCodecParameters& codec, bool is_live);

/// Decodes the tracks of one connection or one pass over a file, and reports what it cannot
/// decode. For a clip, it throws Failure (invalid_input) if a decoder rejects a packet.
class RunDecoder {
 public:
  /// `report_once` receives the notices that need no repetition.
  RunDecoder(const TranscodeOptions& options, bool has_subtitle_track, FrameHandler on_frame,
             NoticeHandler report_once)
      : options_(options),
        on_frame_(std::move(on_frame)),
        report_once_(std::move(report_once)),
        captions_(has_subtitle_track, report_once_) {}
  RunDecoder(const RunDecoder&) = delete;

  void decode_packet(const AVStream& stream, const AVPacket& packet);
  /// Outputs the frames that the decoders still hold.
  void flush_frames();
  /// After flush_frames(), throws if there was no picture, and reports audio that gave no frame.
  void check_end() const;

 private:
  struct Track {
    std::optional<Decoder> decoder;
    bool has_frame = false;
    /// Of the packets before the first frame.
    unsigned undecoded_count = 0;
    std::optional<Duration> first_timestamp;
  };

  Track& get_track(AVMediaType type) { return type == AVMEDIA_TYPE_VIDEO ? video_ : audio_; }
  /// A null `packet` drains the decoder.
  void run_decoder(AVMediaType type, const AVPacket* packet);
  void output_frame(AVMediaType type, FramePtr frame);
  void report_undecodable_audio() const;
  std::string describe_missing_picture() const;

  const TranscodeOptions& options_;
  FrameHandler on_frame_;
  NoticeHandler report_once_;
  CaptionDecoder captions_;
  Track video_;
  Track audio_;
  std::string video_codec_name_;
  std::uint64_t damaged_count_ = 0;
};

}  // namespace ridgecast::media
