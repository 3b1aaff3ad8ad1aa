#pragma once

#include "base/buffer.hpp"
#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Finds the pictures that differ from their predecessor far more than recent ones did.
class SceneDetector {
 public:
  /// Successive pictures have one size, and 8-bit luma.
  bool detect_change(const AVFrame& picture);

 private:
  Bytes previous_samples_;
  /// A decaying maximum of the mean absolute difference between pictures, in luma levels.
  double recent_difference_ = 0;
};

}  // namespace ridgecast::media
