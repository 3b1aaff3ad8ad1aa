#pragma once

#include "content/stream.hpp"
#include "media/format/media_parameters.hpp"

namespace ridgecast::media {

inline constexpr std::uint32_t kAudioKbps = 48;

/// libvpx's cpu-used for each layer: 9 is the fastest.
using LayerSpeeds = std::array<int, kMaxLayerCount>;
inline constexpr LayerSpeeds kFastestSpeeds{9, 9, 9, 9};

struct Preset {
  FrameSize max_size;  ///< Of a landscape picture; a portrait one gets the transposed size.
  LayerSpeeds live_speeds = kFastestSpeeds;
  LayerSpeeds clip_speeds = kFastestSpeeds;
  /// The rate of each layer by itself. The base layer's includes kAudioKbps.
  std::array<std::uint32_t, kMaxLayerCount> layer_kbps{300, 450, 750, 1500};
  /// The rate of the thinned base layer, with kAudioKbps.
  std::uint32_t thinned_kbps = 200;

  std::uint32_t get_video_kbps(unsigned layer) const {
    return layer_kbps[layer] - (layer == 0 ? kAudioKbps : 0);
  }
  /// Returns the rate of the base frames that thinning keeps. They need at least half of the rate,
  /// and the droppable ones a sixth.
  std::uint32_t get_thinned_video_kbps() const {
    const std::uint32_t base_kbps = get_video_kbps(0);
    return std::clamp(std::max(thinned_kbps, kAudioKbps) - kAudioKbps, base_kbps / 2,
                      base_kbps * 5 / 6);
  }
};
inline constexpr Preset kStandardPreset{{1280, 720}, {5, 7, 7, 8}, {5, 5, 5, 7}};
inline constexpr Preset kLightPreset{{640, 360}};

/// The size of an upright picture in square pixels.
struct DisplaySize {
  double width = 0;
  double height = 0;
};

/// The layer sizes of one stream. They keep the shape of its first picture and do not enlarge it.
/// A LadderController can halve the base layer's size for a segment.
class Ladder {
 public:
  Ladder(DisplaySize source, FrameSize max_size);

  const std::vector<FrameSize>& get_layer_sizes() const { return layer_sizes_; }
  /// Returns the largest size with the shape of `source` that fits the top layer.
  FrameSize fit_picture(DisplaySize source) const;

 private:
  double aspect_ratio_;
  std::vector<FrameSize> layer_sizes_;
};

}  // namespace ridgecast::media
