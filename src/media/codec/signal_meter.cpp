#include "media/codec/signal_meter.hpp"

namespace ridgecast::media {

void SignalMeter::add_picture(const AVFrame& picture) {
  constexpr int kSampleInterval = 251;
  /// Black is 16, and a capped lens adds noise.
  constexpr int kMaxBlackLuma = 28;
  /// A camera's time code or a few lights do not make a picture.
  constexpr int kSamplesPerBrightSample = 100;
  const std::ptrdiff_t pixel_count = std::ptrdiff_t{picture.width} * picture.height;
  std::ptrdiff_t bright_count = 0;
  for (std::ptrdiff_t index = 0; index < pixel_count; index += kSampleInterval) {
    if (picture.data[0][index / picture.width * picture.linesize[0] + index % picture.width] >
        kMaxBlackLuma)
      ++bright_count;
  }
  const bool is_black = bright_count * kSamplesPerBrightSample <= pixel_count / kSampleInterval;
  black_frame_count_ = is_black ? black_frame_count_ + 1 : 0;
}

void SignalMeter::add_samples(std::span<const StereoSample> samples) {
  /// -60 dBFS.
  constexpr int kMaxSilentAmplitude = 32;
  for (const auto& [left, right] : samples) {
    const bool is_silent = std::max(std::abs(left), std::abs(right)) <= kMaxSilentAmplitude;
    silent_sample_count_ = is_silent ? silent_sample_count_ + 1 : 0;
  }
}

SignalLoss SignalMeter::get_loss() const {
  return {static_cast<std::uint32_t>(black_frame_count_ / kFrameRate),
          static_cast<std::uint32_t>(silent_sample_count_ / kAudioSampleRate)};
}

}  // namespace ridgecast::media
