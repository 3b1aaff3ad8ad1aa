#include "media/codec/decoder.hpp"

#include <algorithm>
#include <span>

#include "media/codec/codec_names.hpp"
#include "media/codec/hevc_source_flags.hpp"

extern "C" {
#include <libavutil/opt.h>
}

namespace ridgecast::media {
namespace {

AVFieldOrder find_field_order(const AVCodecParameters& codec) {
  // Only one field of each frame is kept, so a wrong order shifts the picture by one field's time.
  const bool is_interlaced_hevc =
      codec.codec_id == AV_CODEC_ID_HEVC && codec.field_order <= AV_FIELD_PROGRESSIVE &&
      has_interlaced_hevc_source({codec.extradata, static_cast<std::size_t>(codec.extradata_size)});
  return is_interlaced_hevc ? AV_FIELD_TT : codec.field_order;
}

/// Returns true for length-prefixed H.264 with only delimiters, parameter sets, SEI or filler.
bool lacks_picture(const AVCodecContext& context, const AVPacket& packet) {
  constexpr unsigned kFirstNonPictureType = 6;
  constexpr unsigned kLastNonPictureType = 12;
  if (context.codec_id != AV_CODEC_ID_H264 || context.extradata_size < 5 ||
      context.extradata[0] != 1) {
    return false;
  }
  const unsigned length_size = (context.extradata[4] & 3) + 1;
  for (ByteReader reader(ByteSpan(packet.data, packet.size)); reader.has_more();) {
    std::size_t size = 0;
    for (const std::uint8_t byte : reader.read_bytes(length_size)) size = size << 8 | byte;
    const ByteSpan unit = reader.read_bytes(size);
    const unsigned type = unit.empty() ? 0 : unit[0] & 0x1f;
    if (type < kFirstNonPictureType || type > kLastNonPictureType) return false;
  }
  return true;
}

}  // namespace

Decoder::Decoder(const AVStream& stream, unsigned thread_count, FrameHandler on_frame,
                 const AVCodec* codec)
    : stream_(stream), on_frame_(std::move(on_frame)), field_weaver_(on_frame_) {
  if (codec == nullptr) codec = avcodec_find_decoder(stream.codecpar->codec_id);
  context_.reset(avcodec_alloc_context3(codec));
  check_status(avcodec_parameters_to_context(context_.get(), stream.codecpar), "create a decoder");
  context_->pkt_timebase = kMicroseconds;
  context_->thread_count = thread_count;
  // An inverted intensity-stereo band of Opus cancels in a mono speaker. Others lack this option.
  av_opt_set_int(context_.get(), "apply_phase_inv", 0, AV_OPT_SEARCH_CHILDREN);
  if (avcodec_open2(context_.get(), codec, nullptr) < 0) {
    throw_invalid_input("the input's {} codec '{}' cannot be decoded",
                        av_get_media_type_string(stream.codecpar->codec_type),
                        describe_codec(*stream.codecpar));
  }
}

bool Decoder::decode_packet(const AVPacket* packet) {
  if (packet == nullptr) return send_packet(nullptr);
  // libavcodec would take an empty packet for the end of the stream. In video it means that the
  // picture repeats; in audio it is damage, and makes the demuxer's timestamps wrong.
  if (packet->size == 0) return context_->codec_type == AVMEDIA_TYPE_VIDEO;
  // libavcodec rejects a packet that has no picture, which some FLV writers make.
  constexpr std::size_t kMaxPendingSize = 1 << 20;
  const bool should_wait = packet->side_data_elems == 0 && lacks_picture(*context_, *packet) &&
                           pending_units_.size() < kMaxPendingSize;
  if (!should_wait && pending_units_.empty()) return send_packet(packet);
  pending_units_.insert(pending_units_.end(), packet->data, packet->data + packet->size);
  if (should_wait) return true;
  const PacketPtr joined(av_packet_alloc());
  check_status(av_new_packet(joined.get(), pending_units_.size()), "join packets");
  check_status(av_packet_copy_props(joined.get(), packet), "join packets");
  std::ranges::copy(std::exchange(pending_units_, {}), joined->data);
  return send_packet(joined.get());
}

bool Decoder::send_packet(const AVPacket* packet) {
  int status = avcodec_send_packet(context_.get(), packet);
  while (status >= 0) {
    FramePtr frame(av_frame_alloc());
    status = avcodec_receive_frame(context_.get(), frame.get());
    if (status < 0) break;
    has_decoded_frame_ = true;
    output_frame(std::move(frame));
  }
  if (packet == nullptr) field_weaver_.flush_field();
  return status == AVERROR(EAGAIN) || status == AVERROR_EOF || !has_decoded_frame_;
}

void Decoder::output_frame(FramePtr frame) {
  complete_timing(*frame);
  if (frame->nb_samples > 0) {
    // Only the container can tell that the channels of AAC or PCM are ambisonic.
    const AVChannelLayout& layout = stream_.codecpar->ch_layout;
    if (layout.order == AV_CHANNEL_ORDER_AMBISONIC &&
        layout.nb_channels == frame->ch_layout.nb_channels) {
      check_status(av_channel_layout_copy(&frame->ch_layout, &layout), "copy a channel layout");
    }
    return on_frame_(std::move(frame));
  }
  if (stream_.sample_aspect_ratio.num > 0) frame->sample_aspect_ratio = stream_.sample_aspect_ratio;
  complete_orientation(*frame);
  // libavcodec flags an HEVC picture as interlaced only if it is a single field.
  const bool is_field = context_->codec_id == AV_CODEC_ID_HEVC && frame->interlaced_frame != 0;
  complete_field_order(*frame);
  if (is_field) return field_weaver_.add_field(std::move(frame));
  field_weaver_.flush_field();
  on_frame_(std::move(frame));
}

void Decoder::complete_timing(AVFrame& frame) {
  const bool has_timestamp = frame.best_effort_timestamp != AV_NOPTS_VALUE;
  frame.pts = has_timestamp ? frame.best_effort_timestamp : next_pts_;
  // libavformat knows no durations for a track that appeared after its probe.
  if (frame.nb_samples > 0) {
    frame.pkt_duration = av_rescale(frame.nb_samples, AV_TIME_BASE, frame.sample_rate);
  }
  next_pts_ = frame.pts + frame.pkt_duration;
}

void Decoder::complete_orientation(AVFrame& picture) {
  // An orientation message lasts until the next key frame, but libavcodec attaches it only once,
  // and never for an upright picture. A message that is not repeated describes the whole stream.
  if (const AVFrameSideData* coded =
          av_frame_get_side_data(&picture, AV_FRAME_DATA_DISPLAYMATRIX)) {
    coded_matrix_.assign(coded->data, coded->data + coded->size);
    ++coded_matrix_count_;
  } else if (picture.key_frame != 0 && coded_matrix_count_ > 1) {
    coded_matrix_.clear();
  }
  std::size_t size = 0;
  const std::uint8_t* stated = av_stream_get_side_data(&stream_, AV_PKT_DATA_DISPLAYMATRIX, &size);
  const auto matrix = stated != nullptr ? std::span(stated, size) : coded_matrix_;
  av_frame_remove_side_data(&picture, AV_FRAME_DATA_DISPLAYMATRIX);
  if (matrix.empty()) return;
  AVFrameSideData* copy =
      av_frame_new_side_data(&picture, AV_FRAME_DATA_DISPLAYMATRIX, matrix.size());
  if (copy == nullptr) throw std::bad_alloc();
  std::ranges::copy(matrix, copy->data);
}

void Decoder::complete_field_order(AVFrame& picture) {
  // Once a bitstream has flagged a picture, it is trusted for each of them.
  has_interlaced_picture_ = has_interlaced_picture_ || picture.interlaced_frame != 0;
  const AVFieldOrder order = find_field_order(*stream_.codecpar);
  if (has_interlaced_picture_ || order == AV_FIELD_UNKNOWN || order == AV_FIELD_PROGRESSIVE) return;
  picture.interlaced_frame = 1;
  picture.top_field_first = order == AV_FIELD_TT || order == AV_FIELD_TB ? 1 : 0;
}

}  // namespace ridgecast::media
