#include "media/codec/codec_names.hpp"

#include <map>

#include "base/buffer.hpp"

namespace ridgecast::media {

std::string describe_codec(const AVCodecParameters& parameters) {
  if (parameters.codec_id != AV_CODEC_ID_NONE && parameters.codec_id != AV_CODEC_ID_BIN_DATA) {
    return avcodec_get_name(parameters.codec_id);
  }
  if (parameters.codec_tag <= UINT16_MAX) return fmt::format("type {:#04x}", parameters.codec_tag);
  std::array<char, AV_FOURCC_MAX_STRING_SIZE> text{};
  return av_fourcc_make_string(text.data(), parameters.codec_tag);
}

void reject_enhanced_rtmp(const AVPacket& packet) {
  static const std::map<std::string_view, std::string_view> kNamesByFourcc{
      {"hvc1", "HEVC"}, {"av01", "AV1"},   {"vp09", "VP9"},  {"vp08", "VP8"},
      {"vvc1", "VVC"},  {"avc1", "H.264"}, {"mp4a", "AAC"},  {".mp3", "MP3"},
      {"Opus", "Opus"}, {"fLaC", "FLAC"},  {"ac-3", "AC-3"}, {"ec-3", "E-AC-3"}};
  const auto found =
      kNamesByFourcc.find(to_string_view(ByteSpan(packet.data, packet.size)).substr(0, 4));
  if (found == kNamesByFourcc.end()) return;
  throw_invalid_input(
      "the codec {} in Enhanced RTMP is not supported: send H.264 and AAC in plain RTMP, or use "
      "SRT",
      found->second);
}

}  // namespace ridgecast::media
