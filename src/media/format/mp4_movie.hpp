#pragma once

#include <span>

#include "media/format/media_parameters.hpp"

namespace ridgecast::media::mp4 {

struct Track {
  std::uint32_t id = 0;
  std::uint32_t timescale = 0;
  std::uint32_t sample_duration = 0;
  /// Applies to all samples of a fragment but the first, which is always a sync sample.
  std::uint32_t sample_flags = 0;
};

inline constexpr std::uint32_t kSyncSampleFlags = 0x0200'0000;
inline constexpr std::uint32_t kDependentSampleFlags = 0x0101'0000;
inline constexpr Track kVideoTrack{1, 90000, 90000 / kFrameRate, kDependentSampleFlags};
inline constexpr Track kAudioTrack{2, kAudioSampleRate, kSamplesPerAudioPacket, kSyncSampleFlags};

/// Returns the ftyp and moov boxes of a fragmented file, which has video if there are
/// `layer_sizes`.
Bytes build_movie_header(std::span<const FrameSize> layer_sizes, bool has_audio);

}  // namespace ridgecast::media::mp4
