#pragma once

#include <filesystem>

#include "media/format/captions.hpp"

namespace ridgecast::media {

/// Replaces the video file at `path` with one that also has `cues`, as the text track of its
/// container. The other tracks are copied. It needs free space for a second copy meanwhile.
void add_subtitle_track(const std::filesystem::path& path, const char* container_name,
                        std::span<const Cue> cues);

}  // namespace ridgecast::media
