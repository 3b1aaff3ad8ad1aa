#pragma once

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

using FrameHandler = std::function<void(FramePtr)>;

/// Decodes one track. Every frame gets a `pts` in kMicroseconds, and a picture also gets the
/// container's pixel aspect ratio and display matrix.
class Decoder {
 public:
  /// A null `codec` selects libavcodec's default decoder for `stream`.
  Decoder(const AVStream& stream, unsigned thread_count, FrameHandler on_frame,
          const AVCodec* codec = nullptr);

  /// MPEG-TS can change the codec of a stream.
  bool can_decode(const AVStream& stream) const {
    return &stream == &stream_ && stream.codecpar->codec_id == context_->codec_id;
  }
  /// A null `packet` drains the decoder. Returns false for damaged data, except before the first
  /// frame, because a capture can begin between key frames.
  bool decode_packet(const AVPacket* packet);

 private:
  void complete_frame(AVFrame& frame);

  const AVStream& stream_;
  FrameHandler on_frame_;
  FfmpegPtr<AVCodecContext, avcodec_free_context> context_;
  std::int64_t next_pts_ = 0;
  bool has_decoded_frame_ = false;
};

}  // namespace ridgecast::media
