#include "media/codec/polarity_corrector.hpp"

#include <algorithm>
#include <cmath>

namespace ridgecast::media {

void PolarityCorrector::correct_samples(std::span<StereoSample> samples) {
  constexpr double kAveragedSampleCount = kAudioSampleRate;
  // 13 dB. Uncorrelated channels have a ratio of 1.
  constexpr double kMinCancellationRatio = 20;
  // A second at -50 dBFS, so that neither noise nor a few samples decide.
  constexpr double kMinEnergy = 1e4 * kAveragedSampleCount;
  const double decay = std::exp(-1.0 * std::ssize(samples) / kAveragedSampleCount);
  sum_energy_ *= decay;
  difference_energy_ *= decay;
  for (const auto& [left, right] : samples) {
    sum_energy_ += std::pow(left + right, 2);
    difference_energy_ += std::pow(left - right, 2);
  }
  is_inverting_ = is_inverting_
                      ? difference_energy_ >= sum_energy_
                      : difference_energy_ > kMinCancellationRatio * sum_energy_ + kMinEnergy;
  if (!is_inverting_) return;
  for (auto& [left, right] : samples) right = std::min(-right, INT16_MAX);
}

}  // namespace ridgecast::media
