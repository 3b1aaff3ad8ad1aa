#include "gateway/playout/link_rate_estimator.hpp"

#include <algorithm>
#include <utility>

#include "gateway/playout/tuning.hpp"

namespace ridgecast::gateway {

void LinkRateEstimator::record_transfer(std::size_t byte_count, Duration elapsed) {
  // Any response can wait for a beacon and for the others in the window.
  const Duration own_time = std::max(elapsed - 2 * kTuning.window_time, 0us);
  transferred_bytes_ =
      kTuning.transfer_memory * transferred_bytes_ + static_cast<double>(byte_count);
  transfer_seconds_ = kTuning.transfer_memory * transfer_seconds_ + to_seconds(own_time);
}

unsigned LinkRateEstimator::count_fitting_layers(std::span<const std::uint32_t> layer_kbps,
                                                 unsigned max_layer_count) const {
  if (transfer_seconds_ == 0) return max_layer_count;
  double spare_kbps = estimate_usable_kbps();
  const auto count = std::ranges::count_if(
      layer_kbps, [&](std::uint32_t kbps) { return (spare_kbps -= kbps) >= 0; });
  return std::cmp_equal(count, layer_kbps.size()) ? max_layer_count
                                                  : std::clamp<unsigned>(count, 1, max_layer_count);
}

Duration LinkRateEstimator::estimate_base_transfer_time(
    std::span<const std::uint32_t> layer_kbps) const {
  if (transfer_seconds_ == 0 || layer_kbps.empty()) return 0s;
  return from_seconds(to_seconds(kSegmentDuration) * layer_kbps.front() / estimate_usable_kbps());
}

double LinkRateEstimator::estimate_usable_kbps() const {
  return kTuning.max_link_utilization * transferred_bytes_ * 8e-3 / transfer_seconds_;
}

}  // namespace ridgecast::gateway
