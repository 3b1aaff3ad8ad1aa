#pragma once

#include <span>

#include "media/format/media_parameters.hpp"

namespace ridgecast::media {

/// Returns ten times the VP9 level that a decoder needs for the layers of `layer_sizes`. It decodes
/// a frame of each layer for every picture that it shows.
std::uint8_t compute_vp9_level(std::span<const FrameSize> layer_sizes);

}  // namespace ridgecast::media
