#include "cell/queue_windows.hpp"

#include <gmock/gmock.h>

namespace ridgecast::cell {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

/// Returns the shares after filling all windows with small responses.
WindowShares fill_windows(const QueueWindows& windows, bool is_channel_shared) {
  WindowShares shares{};
  while (const auto category = windows.choose_category(shares, 1, is_channel_shared))
    shares[static_cast<std::size_t>(*category)] += 0.001;
  return shares;
}

/// The background queue delivers `background_ratio` bytes for each of the video queue's.
QueueWindows create_measured_windows(double background_ratio) {
  QueueWindows windows;
  for (int index = 0; index < 1000; ++index) {
    windows.record_delivery(AccessCategory::video, 75'000);
    windows.record_delivery(AccessCategory::background,
                            static_cast<std::size_t>(75'000 * background_ratio));
  }
  return windows;
}

TEST(QueueWindowsTest, AStrongBackgroundQueueGetsAsMuchAsVideo) {
  EXPECT_THAT(fill_windows(create_measured_windows(1), /*is_channel_shared=*/false),
              ElementsAre(DoubleNear(0.65, 0.01), DoubleNear(0.25, 0.01), DoubleNear(0.65, 0.01)));
}

TEST(QueueWindowsTest, AStarvedBackgroundQueueKeepsATenth) {
  EXPECT_THAT(fill_windows(create_measured_windows(0), /*is_channel_shared=*/false),
              ElementsAre(DoubleNear(0.94, 0.01), DoubleNear(0.25, 0.01), DoubleNear(0.09, 0.01)));
}

TEST(QueueWindowsTest, ASharedChannelHasNoBackgroundWindow) {
  EXPECT_THAT(fill_windows(create_measured_windows(1), /*is_channel_shared=*/true),
              ElementsAre(DoubleNear(1, 0.01), DoubleNear(0.25, 0.01), 0));
}

}  // namespace
}  // namespace ridgecast::cell
