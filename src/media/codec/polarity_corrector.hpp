#pragma once

#include "media/codec/audio_encoder.hpp"

namespace ridgecast::media {

/// Inverts the right channel while it is the negative of the left, as when a balanced mono signal
/// is plugged into a stereo input. Such sound is silent on a mono speaker.
class PolarityCorrector {
 public:
  void correct_samples(std::span<StereoSample> samples);
  bool is_inverting() const { return is_inverting_; }

 private:
  /// Exponentially weighted sums of the squares of left + right, and of left - right.
  double sum_energy_ = 0;
  double difference_energy_ = 0;
  bool is_inverting_ = false;
};

}  // namespace ridgecast::media
