#include "telemetry/loss_window.hpp"

#include <gtest/gtest.h>

namespace ridgecast::telemetry {
namespace {

class LossWindowTest : public testing::Test {
 protected:
  static constexpr unsigned kBroadcastsPerSecond = 20;

  /// Returns the number of seconds in which the window reported high loss.
  int add_samples(int second_count, unsigned loss_percent, double busy_ratio,
                  double unicast_failure_ratio = 1) {
    int high_loss_seconds = 0;
    for (int second = 0; second < second_count; ++second) {
      const unsigned missed_count = kBroadcastsPerSecond * loss_percent / 100;
      neighbor.missed_broadcast_count += missed_count;
      neighbor.received_broadcast_count += kBroadcastsPerSecond - missed_count;
      unicast_totals.attempt_count += 100;
      unicast_totals.failure_count += 100 * unicast_failure_ratio;
      window.add_sample({neighbor}, busy_ratio, unicast_totals);
      high_loss_seconds += window.has_high_loss() ? 1 : 0;
    }
    return high_loss_seconds;
  }

  NeighborInfo neighbor;
  UnicastTotals unicast_totals;
  LossWindow window;
};

TEST_F(LossWindowTest, CollisionsRaiseNoAlertEvenAfterTheChannelBecomesIdle) {
  EXPECT_EQ(add_samples(20, 70, 0.8), 0);
  EXPECT_EQ(add_samples(20, 20, 0.1), 0);
}

TEST_F(LossWindowTest, ALossyAntennaIsDetectedOnABusyChannel) {
  EXPECT_EQ(add_samples(20, 45, 0.6, 0.2), 0);
  EXPECT_GT(add_samples(5, 80, 0.6, 0.7), 0);
}

TEST_F(LossWindowTest, SuccessfulUnicastsRefuteLostBroadcastsOnlyOnABusyChannel) {
  EXPECT_EQ(add_samples(20, 80, 0.6, 0.2), 0);
  EXPECT_EQ(add_samples(5, 80, 0.1, 0.2), 5);
}

}  // namespace
}  // namespace ridgecast::telemetry
