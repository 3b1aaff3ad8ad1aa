#include "media/codec/packet_buffer.hpp"

#include <span>

namespace ridgecast::media {

PacketBuffer::PacketBuffer(Demuxer& demuxer,
                           std::function<std::optional<SourcePacket>()> read_packet)
    : demuxer_(demuxer),
      copies_(avformat_alloc_context(), avformat_free_context),
      thread_(start_producer(packets_, [this, read_packet = std::move(read_packet)] {
        constexpr std::size_t kPacketOverheadSize = 512;
        while (std::optional<SourcePacket> packet = read_packet()) {
          packet->stream = &copy_stream(*packet->stream);
          const std::size_t size = kPacketOverheadSize + packet->packet->size;
          packets_.push(std::move(*packet), size);
        }
      })) {}

PacketBuffer::~PacketBuffer() {
  packets_.close();
  demuxer_.cancel_reading();
}

const AVStream& PacketBuffer::copy_stream(const AVStream& stream) {
  const AVStream*& known_copy = copies_by_index_[stream.index];
  if (known_copy != nullptr && known_copy->codecpar->codec_id == stream.codecpar->codec_id)
    return *known_copy;
  AVStream* copy = avformat_new_stream(copies_.get(), nullptr);
  if (copy == nullptr) throw_invalid_input("the source has changed its codecs too often");
  check_status(avcodec_parameters_copy(copy->codecpar, stream.codecpar), "copy a stream");
  copy->sample_aspect_ratio = stream.sample_aspect_ratio;
  for (const AVPacketSideData& side_data : std::span(stream.side_data, stream.nb_side_data)) {
    std::uint8_t* data = av_stream_new_side_data(copy, side_data.type, side_data.size);
    if (data == nullptr) throw std::bad_alloc();
    std::copy_n(side_data.data, side_data.size, data);
  }
  known_copy = copy;
  return *copy;
}

}  // namespace ridgecast::media
