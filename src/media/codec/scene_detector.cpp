#include "media/codec/scene_detector.hpp"

#include <utility>

namespace ridgecast::media {

bool SceneDetector::detect_change(const AVFrame& picture) {
  constexpr int kSampleInterval = 61;
  constexpr double kMinDifference = 8;
  constexpr double kMinRatio = 3;
  constexpr double kDecayPerPicture = 0.9;
  previous_samples_.resize(picture.width * picture.height / kSampleInterval);
  double difference = 0;
  for (std::ptrdiff_t index = 0; std::uint8_t & previous : previous_samples_) {
    const int sample =
        picture.data[0][index / picture.width * picture.linesize[0] + index % picture.width];
    difference += std::abs(sample - std::exchange(previous, sample));
    index += kSampleInterval;
  }
  difference /= previous_samples_.size();
  const bool is_change = difference > kMinRatio * recent_difference_ + kMinDifference;
  recent_difference_ = std::max(difference, kDecayPerPicture * recent_difference_);
  return is_change;
}

}  // namespace ridgecast::media
