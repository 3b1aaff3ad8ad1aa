#include "media/codec/picture_size_probe.hpp"

#include "media/codec/conversion.hpp"
#include "media/codec/decoder.hpp"

namespace ridgecast::media {

bool PictureSize::try_grow(const AVFrame& picture) {
  const std::int64_t count = std::int64_t{picture.width} * picture.height;
  if (count <= pixel_count) return false;
  *this = {count, get_display_size(picture)};
  return true;
}

void PictureSizeProbe::inspect_packet(const AVStream& stream, const AVPacket& packet) {
  constexpr Duration kMinInterval = 1s;
  if ((packet.flags & AV_PKT_FLAG_KEY) == 0) return;
  if (packet.pts != AV_NOPTS_VALUE) {
    const Duration time(packet.pts);
    const bool has_new_parameters =
        av_packet_get_side_data(&packet, AV_PKT_DATA_NEW_EXTRADATA, nullptr) != nullptr;
    if (last_time_ && abs(time - *last_time_) < kMinInterval && !has_new_parameters) return;
    last_time_ = time;
  }
  if (avcodec_find_decoder(stream.codecpar->codec_id) == nullptr) return;
  Decoder decoder(stream, 1, [this](FramePtr picture) { largest_picture_.try_grow(*picture); });
  decoder.decode_packet(&packet);
  decoder.decode_packet(nullptr);
}

}  // namespace ridgecast::media
