#include "media/codec/ladder_controller.hpp"

#include <cmath>
#include <utility>

namespace ridgecast::media {
namespace {

/// The same rate needs a quantizer 14 to 20 higher at the full size, so these limits leave a
/// hysteresis. The encoder's highest quantizer is 63.
constexpr double kMaxFullBaseQuantizer = 60;
constexpr double kMinReducedBaseQuantizer = 39;
/// The tolerated excess over a base segment's nominal size, at its first and its last frame. A
/// late restart delays a feed, and the next segment repays the excess.
constexpr double kInitialMaxExcess = 0.03;
constexpr double kFinalMaxExcess = 0.12;

}  // namespace

LadderController::LadderController(const Ladder& ladder, const Preset& preset)
    : full_base_size_(ladder.get_layer_sizes().front()), layer_sizes_(ladder.get_layer_sizes()) {
  rate_controllers_.emplace_back(preset.get_thinned_video_kbps(), full_base_size_,
                                 preset.get_video_kbps(0) - preset.get_thinned_video_kbps());
  for (unsigned layer = 1; layer < kMaxLayerCount; ++layer) {
    rate_controllers_.emplace_back(preset.get_video_kbps(layer), layer_sizes_[layer]);
  }
}

void LadderController::choose_base_size() {
  set_base_reduced(rate_controllers_.front().get_mean_quantizer() >
                   (is_base_reduced_ ? kMinReducedBaseQuantizer : kMaxFullBaseQuantizer));
}

bool LadderController::exceeds_base_rate() const {
  const RateController& base = rate_controllers_.front();
  const double max_excess =
      std::lerp(kInitialMaxExcess, kFinalMaxExcess, base.get_segment_progress());
  return base.predict_min_size_ratio() > 1 + max_excess;
}

void LadderController::reserve_excess(const LadderController& attempt) {
  for (unsigned layer = 0; layer < kMaxLayerCount; ++layer) {
    rate_controllers_[layer].reserve_excess(attempt.rate_controllers_[layer]);
  }
}

void LadderController::set_base_reduced(bool is_reduced) {
  if (std::exchange(is_base_reduced_, is_reduced) == is_reduced) return;
  FrameSize& size = layer_sizes_.front();
  size = full_base_size_;
  if (is_reduced) {
    size.width /= 2;
    size.height /= 2;
  }
  rate_controllers_.front().set_frame_size(size);
}

}  // namespace ridgecast::media
