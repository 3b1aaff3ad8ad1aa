#include "cell/queue_windows.hpp"

#include <algorithm>
#include <cmath>
#include "cell/knob.hpp"

namespace ridgecast::cell {
namespace {

/// About a second of a full radio.
constexpr double kMemoryBytes = 8e6;
/// Relative to the video window. A queue with no window would never be measured again.
constexpr double kMinBackgroundRatio = 0.1;
/// The sum of the video and background windows if they are equal. With video alone it is 1.
constexpr double kMaxWindowSum = 1.3;
constexpr double kBestEffortWindow = 0.25;

}  // namespace

void QueueWindows::record_delivery(AccessCategory category, std::size_t byte_count) {
  if (byte_count == 0 || category == AccessCategory::best_effort) return;
  background_share_ =
      std::lerp(category == AccessCategory::background ? 1.0 : 0.0, background_share_,
                std::exp(-static_cast<double>(byte_count) / kMemoryBytes));
}

std::optional<AccessCategory> QueueWindows::choose_category(const WindowShares& shares,
                                                            double max_share,
                                                            bool is_channel_shared) const {
  const WindowShares windows = get_windows(is_channel_shared);
  std::optional<AccessCategory> category;
  double min_share = max_share;
  for (std::size_t index = 0; index < shares.size(); ++index) {
    if (shares[index] >= min_share * windows[index]) continue;
    min_share = shares[index] / windows[index];
    category = AccessCategory(index);
  }
  return category;
}

WindowShares QueueWindows::get_windows(bool is_channel_shared) const {
  // Two queues that hardly back off would starve the phones between the poles.
  if (is_channel_shared) return {1, kBestEffortWindow, 0};
  // Windows in proportion to the delivered bytes make responses take equally long in both queues.
  const double ratio =
      std::clamp(background_share_ / (1 - background_share_), kMinBackgroundRatio, 1.0);
  const double video_window = std::lerp(1.0, KNOB(WSUM, kMaxWindowSum), ratio) / (1 + ratio);
  return {video_window, KNOB(WBE, kBestEffortWindow), ratio * video_window};
}

}  // namespace ridgecast::cell
