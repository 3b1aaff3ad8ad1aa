#include "media/codec/decoder.hpp"

#include <algorithm>

#include "media/codec/codec_names.hpp"

namespace ridgecast::media {

Decoder::Decoder(const AVStream& stream, unsigned thread_count, FrameHandler on_frame,
                 const AVCodec* codec)
    : stream_(stream), on_frame_(std::move(on_frame)) {
  if (codec == nullptr) codec = avcodec_find_decoder(stream.codecpar->codec_id);
  context_.reset(avcodec_alloc_context3(codec));
  check_status(avcodec_parameters_to_context(context_.get(), stream.codecpar), "create a decoder");
  context_->pkt_timebase = kMicroseconds;
  context_->thread_count = thread_count;
  if (avcodec_open2(context_.get(), codec, nullptr) < 0) {
    throw_invalid_input("the input's {} codec '{}' cannot be decoded",
                        av_get_media_type_string(stream.codecpar->codec_type),
                        describe_codec(*stream.codecpar));
  }
}

bool Decoder::decode_packet(const AVPacket* packet) {
  // libavcodec would take an empty packet for the end of the stream. In video it means that the
  // picture repeats; in audio it is damage, and makes the demuxer's timestamps wrong.
  if (packet != nullptr && packet->size == 0) return context_->codec_type == AVMEDIA_TYPE_VIDEO;
  int status = avcodec_send_packet(context_.get(), packet);
  while (status >= 0) {
    FramePtr frame(av_frame_alloc());
    status = avcodec_receive_frame(context_.get(), frame.get());
    if (status < 0) break;
    has_decoded_frame_ = true;
    complete_frame(*frame);
    on_frame_(std::move(frame));
  }
  return status == AVERROR(EAGAIN) || status == AVERROR_EOF || !has_decoded_frame_;
}

void Decoder::complete_frame(AVFrame& frame) {
  const bool has_timestamp = frame.best_effort_timestamp != AV_NOPTS_VALUE;
  frame.pts = has_timestamp ? frame.best_effort_timestamp : next_pts_;
  // libavformat knows no durations for a track that appeared after its probe.
  if (frame.nb_samples > 0) {
    frame.pkt_duration = av_rescale(frame.nb_samples, AV_TIME_BASE, frame.sample_rate);
  }
  next_pts_ = frame.pts + frame.pkt_duration;
  if (stream_.sample_aspect_ratio.num > 0) frame.sample_aspect_ratio = stream_.sample_aspect_ratio;

  std::size_t size = 0;
  const std::uint8_t* matrix = av_stream_get_side_data(&stream_, AV_PKT_DATA_DISPLAYMATRIX, &size);
  av_frame_remove_side_data(&frame, AV_FRAME_DATA_DISPLAYMATRIX);
  if (matrix == nullptr) return;
  AVFrameSideData* copy = av_frame_new_side_data(&frame, AV_FRAME_DATA_DISPLAYMATRIX, size);
  if (copy == nullptr) throw std::bad_alloc();
  std::copy_n(matrix, size, copy->data);
}

}  // namespace ridgecast::media
