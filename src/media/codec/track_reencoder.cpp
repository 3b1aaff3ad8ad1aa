#include "media/codec/track_reencoder.hpp"

#include "media/codec/conversion.hpp"

namespace ridgecast::media {
namespace {

/// libavcodec's own VP9 decoder reallocates its state at each change of size: three times a
/// picture.
const AVCodec* find_stored_decoder(const AVStream& stored) {
  return avcodec_find_decoder_by_name(stored.codecpar->codec_id == AV_CODEC_ID_VP9 ? "libvpx-vp9"
                                                                                   : "opus");
}

}  // namespace

TrackReencoder::TrackReencoder(const AVStream& stored, const EncoderSettings& settings,
                               AVStream& output, std::function<void(AVPacket&)> on_packet)
    : stored_(stored),
      on_packet_(std::move(on_packet)),
      decoder_(stored, 1, std::bind_front(&TrackReencoder::convert_frame, this),
               find_stored_decoder(stored)),
      filters_(stored.time_base, [this](FramePtr frame) { encode_frame(frame.get()); }) {
  open_encoder(settings);
  check_status(avcodec_parameters_from_context(output.codecpar, encoder_.get()),
               "describe a track");
}

void TrackReencoder::open_encoder(const EncoderSettings& settings) {
  const std::string action = fmt::format("open the encoder {}", settings.name);
  const AVCodec* codec = avcodec_find_encoder_by_name(settings.name);
  const AVCodecParameters& parameters = *stored_.codecpar;
  encoder_.reset(avcodec_alloc_context3(codec));
  encoder_->time_base = stored_.time_base;
  encoder_->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
  if (parameters.codec_type == AVMEDIA_TYPE_VIDEO) {
    encoder_->width = parameters.width;
    encoder_->height = parameters.height;
    encoder_->pix_fmt = AV_PIX_FMT_YUV420P;
    encoder_->framerate = stored_.avg_frame_rate;
    encoder_->color_range = parameters.color_range;
    encoder_->color_primaries = parameters.color_primaries;
    encoder_->color_trc = parameters.color_trc;
    encoder_->colorspace = parameters.color_space;
  } else {
    encoder_->sample_fmt = AV_SAMPLE_FMT_FLTP;
    encoder_->sample_rate = parameters.sample_rate;
    encoder_->ch_layout = parameters.ch_layout;
  }
  AVDictionary* options = nullptr;
  av_dict_parse_string(&options, settings.options, "=", ":", 0);
  const int status = avcodec_open2(encoder_.get(), codec, &options);
  av_dict_free(&options);
  check_status(status, action);
}

void TrackReencoder::add_packet(AVPacket& packet) {
  av_packet_rescale_ts(&packet, stored_.time_base, kMicroseconds);
  decode_packet(&packet);
}

void TrackReencoder::flush_packets() {
  decode_packet(nullptr);
  filters_.flush_frames();
  encode_frame(nullptr);
}

void TrackReencoder::decode_packet(const AVPacket* packet) {
  if (decoder_.decode_packet(packet)) return;
  throw_invalid_input("the stored {} cannot be decoded; --copy saves it unchanged",
                      av_get_media_type_string(encoder_->codec_type));
}

void TrackReencoder::convert_frame(FramePtr frame) {
  std::string description;
  if (encoder_->codec_type == AVMEDIA_TYPE_VIDEO) {
    frame->pts = av_rescale_q(frame->pts, kMicroseconds, {1, kFrameRate});
    frame->pict_type = AV_PICTURE_TYPE_NONE;
    description = describe_resizing(*frame, encoder_->width, encoder_->height);
  } else {
    description = describe_audio_framing(*frame, encoder_->frame_size);
  }
  filters_.filter_frame(description, std::move(frame));
}

void TrackReencoder::encode_frame(const AVFrame* frame) {
  int status = avcodec_send_frame(encoder_.get(), frame);
  const PacketPtr packet(av_packet_alloc());
  while (status >= 0) {
    status = avcodec_receive_packet(encoder_.get(), packet.get());
    if (status < 0) break;
    // Video encoders set no duration, without which the container would cut off the last frame.
    packet->duration = std::max<std::int64_t>(packet->duration, 1);
    on_packet_(*packet);
  }
  if (status != AVERROR(EAGAIN) && status != AVERROR_EOF) check_status(status, "encode a frame");
}

}  // namespace ridgecast::media
