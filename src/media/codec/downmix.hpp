#pragma once

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Returns a filter that mixes the channels of `layout`, by index, to stereo. Returns nullopt if
/// libswresample does that itself: it rejects some layouts, and drops channels of others.
std::optional<std::string> describe_downmix(const AVChannelLayout& layout);

}  // namespace ridgecast::media
