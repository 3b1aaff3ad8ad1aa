#pragma once

#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Gives each video stream a display matrix for the orientation that libavformat 59 does not
/// export: a Matroska track's projection pose, or a `rotate` tag. Call it directly after
/// avformat_open_input(), while the header of a pipe is still buffered.
void import_orientations(AVFormatContext& context);

}  // namespace ridgecast::media
