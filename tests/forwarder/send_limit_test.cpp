#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class SendLimitTest : public StageTest {
 protected:
  static constexpr double kMaxKbps = 200;

  SendLimitTest() {
    use_access_radio();
    for (const SegmentNumber number : {0, 1}) cache_segment(number);
  }

  void start_broadcast() {
    UnicastDelivery* delivery = &add_delivery(unicasts, 1, create_request(0));
    ASSERT_NE(broadcasts.merge_deliveries({&delivery, 1}, 50), nullptr);
    unicasts.erase_delivery(*delivery);
  }

  double measure_kbps() {
    run_for(4s);
    return static_cast<double>(symbols.size() * radio.properties.mtu) * 8e-3 / 4;
  }

  UnicastQueue unicasts{environment, table, face, kMaxKbps};
  BroadcastQueue broadcasts{environment, table, face, kMaxKbps};
};

TEST_F(SendLimitTest, LimitsBroadcasts) {
  start_broadcast();
  EXPECT_NEAR(measure_kbps(), kMaxKbps, 0.1 * kMaxKbps);
}

TEST_F(SendLimitTest, CountsUnicastsAndBroadcastsTogether) {
  radio.properties.aggregation_frames = 1;
  start_broadcast();
  add_delivery(unicasts, 2, create_request(1));
  EXPECT_NEAR(measure_kbps(), kMaxKbps, 0.1 * kMaxKbps);
}

}  // namespace
}  // namespace ridgecast
