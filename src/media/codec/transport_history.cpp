#include "media/codec/transport_history.hpp"

extern "C" {
#include <libavutil/opt.h>
}

namespace ridgecast::media {
namespace {

/// Converts `timestamp` of `stream` to the value in kMicroseconds that is nearest to `reference`.
std::int64_t unwrap_timestamp(const AVStream& stream, std::int64_t timestamp,
                              std::int64_t reference) {
  const std::int64_t base = av_rescale_q(reference, kMicroseconds, stream.time_base);
  const std::int64_t step = av_compare_mod(timestamp, base, 1ULL << stream.pts_wrap_bits);
  return av_rescale_q(base + step, stream.time_base, kMicroseconds);
}

}  // namespace

TransportHistory::TransportHistory(AVFormatContext& context)
    : recording_(context, std::bind_front(&TransportHistory::check_sync_bytes, this)) {
  av_opt_get_int(&context, "ts_packetsize", AV_OPT_SEARCH_CHILDREN, &packet_size_);
}

void TransportHistory::check_sync_bytes(ByteSpan bytes, std::int64_t offset) {
  constexpr std::uint8_t kSyncByte = 0x47;
  constexpr std::int64_t kM2tsPacketSize = 192;
  if (packet_size_ <= 0) return;
  const std::int64_t sync_offset = packet_size_ == kM2tsPacketSize ? 4 : 0;
  for (std::int64_t index = (packet_size_ + sync_offset - offset % packet_size_) % packet_size_;
       index < std::ssize(bytes); index += packet_size_) {
    has_lost_sync_ |= bytes[index] != kSyncByte;
  }
}

void TransportHistory::record_picture(const AVPacket& packet) {
  if (packet.pos < 0 || packet.pts == AV_NOPTS_VALUE) return;
  last_picture_->pos = packet.pos;
  last_picture_->pts = packet.pts;
  last_picture_->duration = packet.duration;
  recording_.discard_bytes(packet.pos);
}

std::deque<PacketPtr> TransportHistory::read_held_pictures(const AVStream& stream,
                                                           std::int64_t end_offset) const {
  std::deque<PacketPtr> pictures;
  if (last_picture_->pos != recording_.get_first_offset()) return pictures;
  recording_.replay_bytes(end_offset, /*is_seekable=*/false,
                          [&](AVIOContext& input) { pictures = read_pictures(input, stream); });
  return pictures;
}

std::deque<PacketPtr> TransportHistory::read_pictures(AVIOContext& input,
                                                      const AVStream& stream) const {
  std::deque<PacketPtr> pictures;
  AVFormatContext* context = avformat_alloc_context();
  context->pb = &input;
  context->flags |= AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN;
  if (avformat_open_input(&context, "", av_find_input_format("mpegts"), nullptr) < 0)
    return pictures;
  const FfmpegPtr<AVFormatContext, avformat_close_input> owner(context);
  for (PacketPtr packet;
       packet.reset(av_packet_alloc()), av_read_frame(context, packet.get()) >= 0;) {
    // The recorded picture is at position 0.
    if (context->streams[packet->stream_index]->id != stream.id || packet->pos <= 0) continue;
    for (std::int64_t* timestamp : {&packet->pts, &packet->dts}) {
      if (*timestamp != AV_NOPTS_VALUE)
        *timestamp = unwrap_timestamp(stream, *timestamp, last_picture_->pts);
    }
    packet->stream_index = stream.index;
    packet->duration = last_picture_->duration;
    pictures.push_back(std::move(packet));
  }
  return pictures;
}

}  // namespace ridgecast::media
