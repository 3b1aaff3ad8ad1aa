#include "testbed/tcp/congestion_window.hpp"

#include <algorithm>
#include <cmath>

namespace ridgecast::testbed {
namespace {

constexpr double kDecreaseFactor = 0.7;
constexpr double kCubicScale = 0.4;  ///< Frames per second cubed.
/// Frames per round trip, in the Reno-friendly region.
constexpr double kMinIncrease = 3 * (1 - kDecreaseFactor) / (1 + kDecreaseFactor);

}  // namespace

void CongestionWindow::record_delivery(std::size_t frame_count, std::size_t peak_flight_count,
                                       TimePoint now) {
  auto& [window, threshold, window_at_loss, epoch_start] = state_;
  const auto delivered = static_cast<double>(frame_count);
  if (window < threshold) {
    if (get_frame_count() < 2 * peak_flight_count) window = std::min(window + delivered, threshold);
    return;
  }
  if (peak_flight_count < get_frame_count()) return;
  epoch_start = std::min(epoch_start, now);
  const double offset_s =
      to_seconds(now - epoch_start) - std::cbrt((window_at_loss - threshold) / kCubicScale);
  const double target = window_at_loss + kCubicScale * offset_s * offset_s * offset_s;
  window +=
      delivered * std::clamp(target - window, kMinIncrease, std::max(window / 2, 1.0)) / window;
}

void CongestionWindow::record_loss() {
  state_before_loss_ = state_;
  const double reduced = std::max(state_.window * kDecreaseFactor, 2.0);
  state_ = {.window = reduced, .threshold = reduced, .window_at_loss = state_.window};
}

}  // namespace ridgecast::testbed
