#pragma once

#include "base/wire.hpp"
#include "media/codec/field_weaver.hpp"

namespace ridgecast::media {

/// Decodes one track. Every frame gets a `pts` in kMicroseconds, and is completed with what the
/// container or earlier frames state: pixel aspect ratio, orientation, fields and channel layout.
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
  bool send_packet(const AVPacket* packet);
  void output_frame(FramePtr frame);
  void complete_timing(AVFrame& frame);
  void complete_orientation(AVFrame& picture);
  void complete_field_order(AVFrame& picture);

  const AVStream& stream_;
  FrameHandler on_frame_;
  FieldWeaver field_weaver_;
  FfmpegPtr<AVCodecContext, avcodec_free_context> context_;
  /// The H.264 units of packets that had no picture. They precede the next one.
  Bytes pending_units_;
  std::int64_t next_pts_ = 0;
  bool has_decoded_frame_ = false;
  bool has_interlaced_picture_ = false;
  /// The display matrix that the bitstream states, or empty.
  std::vector<std::uint8_t> coded_matrix_;
  std::uint64_t coded_matrix_count_ = 0;
};

}  // namespace ridgecast::media
