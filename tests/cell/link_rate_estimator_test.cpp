#include "cell/link_rate_estimator.hpp"

#include <gtest/gtest.h>

#include "cell/layer_rules.hpp"

namespace ridgecast::cell {
namespace {

class LinkRateEstimatorTest : public testing::Test {
 protected:
  /// Records a transfer of which the layers may take `usable_kbps`.
  void record_transfer(double usable_kbps) {
    const double byte_count = usable_kbps * 125 / kTuning.max_link_utilization;
    estimator.record_transfer(static_cast<std::size_t>(byte_count), 1s + 2 * kTuning.window_time);
  }
  unsigned count_layers(unsigned max_layer_count) const {
    const auto stream = std::make_shared<Stream>();
    stream->layer_kbps = layer_kbps;
    return count_accepted_layers({.stream = stream,
                                  .max_layer_count = max_layer_count,
                                  .link_kbps = estimator.estimate_usable_kbps()});
  }

  std::vector<std::uint32_t> layer_kbps{300, 400, 800, 1500};
  LinkRateEstimator estimator;
};

TEST_F(LinkRateEstimatorTest, AWaitInTheResponseWindowLimitsNothing) {
  estimator.record_transfer(100, 2 * kTuning.window_time);
  EXPECT_EQ(count_layers(4), 4);
  EXPECT_EQ(estimator.estimate_base_transfer_time(layer_kbps), 0s);
}

TEST_F(LinkRateEstimatorTest, CountsTheLayersWhoseSumFitsUpToThePagesLimit) {
  record_transfer(1600);
  EXPECT_EQ(count_layers(4), 3);
  EXPECT_EQ(count_layers(2), 2);
}

TEST_F(LinkRateEstimatorTest, ALinkBelowTheBaseRateStillGetsTheBaseLayer) {
  record_transfer(200);
  EXPECT_EQ(count_layers(4), 1);
  EXPECT_NEAR(to_seconds(estimator.estimate_base_transfer_time(layer_kbps)), 3, 1e-3);
}

TEST_F(LinkRateEstimatorTest, RecoversFromOneSlowTransfer) {
  record_transfer(200);
  for (int index = 0; index < 5; ++index) record_transfer(4000);
  EXPECT_EQ(count_layers(4), 4);
}

}  // namespace
}  // namespace ridgecast::cell
