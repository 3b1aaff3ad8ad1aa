#pragma once

#include "media/codec/filter_chain.hpp"

namespace ridgecast::media {

/// A libavcodec encoder's name, and its options as "KEY=VALUE:KEY=VALUE".
struct EncoderSettings {
  const char* name = nullptr;
  const char* options = "";
};

/// Decodes a stored track and encodes it with another codec. Every picture is scaled to the size
/// that the stored stream declares, whatever its own size.
class TrackReencoder {
 public:
  /// Sets the codec parameters of `output`. Packets, in and out, have the time base of `stored`.
  TrackReencoder(const AVStream& stored, const EncoderSettings& settings, AVStream& output,
                 std::function<void(AVPacket&)> on_packet);
  TrackReencoder(const TrackReencoder&) = delete;

  void add_packet(AVPacket& packet);
  void flush_packets();

 private:
  void open_encoder(const EncoderSettings& settings);
  void decode_packet(const AVPacket* packet);
  void convert_frame(FramePtr frame);
  void encode_frame(const AVFrame* frame);

  const AVStream& stored_;
  std::function<void(AVPacket&)> on_packet_;
  Decoder decoder_;
  FilterChain filters_;
  FfmpegPtr<AVCodecContext, avcodec_free_context> encoder_;
};

}  // namespace ridgecast::media
