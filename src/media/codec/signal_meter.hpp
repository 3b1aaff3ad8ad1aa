#pragma once

#include "content/feed_delay.hpp"
#include "media/codec/audio_encoder.hpp"
#include "media/codec/ffmpeg.hpp"

namespace ridgecast::media {

/// Measures for how long a stream's pictures have been black, and its sound silent.
class SignalMeter {
 public:
  /// `picture` has 8-bit luma of limited range.
  void add_picture(const AVFrame& picture);
  void add_samples(std::span<const StereoSample> samples);
  SignalLoss get_loss() const;

 private:
  std::int64_t black_frame_count_ = 0;
  std::int64_t silent_sample_count_ = 0;
};

}  // namespace ridgecast::media
