#pragma once

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Returns FFmpeg's name for the codec, or else the container's tag.
std::string describe_codec(const AVCodecParameters& parameters);

/// Throws Failure (invalid_input) if the FLV `packet` is an Enhanced RTMP packet, which libavformat
/// before version 6.1 mistakes for a legacy codec's.
void reject_enhanced_rtmp(const AVPacket& packet);

}  // namespace ridgecast::media
