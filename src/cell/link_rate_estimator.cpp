#include "cell/link_rate_estimator.hpp"

#include <algorithm>

#include "cell/tuning.hpp"
#include "content/stream.hpp"

namespace ridgecast::cell {

void LinkRateEstimator::record_transfer(std::size_t byte_count, Duration elapsed) {
  // Any response can wait for a beacon and for the others in the window.
  const Duration own_time = std::max(elapsed - 2 * kTuning.window_time, 0us);
  transferred_bytes_ =
      kTuning.transfer_memory * transferred_bytes_ + static_cast<double>(byte_count);
  transfer_seconds_ = kTuning.transfer_memory * transfer_seconds_ + to_seconds(own_time);
}

Duration LinkRateEstimator::estimate_base_transfer_time(
    std::span<const std::uint32_t> layer_kbps) const {
  const std::optional<double> kbps = estimate_usable_kbps();
  if (!kbps || layer_kbps.empty()) return 0s;
  return from_seconds(to_seconds(kSegmentDuration) * layer_kbps.front() / *kbps);
}

std::optional<double> LinkRateEstimator::estimate_usable_kbps() const {
  if (transfer_seconds_ == 0) return std::nullopt;
  return kTuning.max_link_utilization * transferred_bytes_ * 8e-3 / transfer_seconds_;
}

}  // namespace ridgecast::cell
