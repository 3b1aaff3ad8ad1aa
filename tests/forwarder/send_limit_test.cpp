#include "forwarder/face_scheduler.hpp"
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
    return count_sent_kilobits() / 4;
  }

  /// Includes 62 bytes of link, IPv6 and UDP headers for each frame.
  double count_sent_kilobits() const {
    return static_cast<double>(symbols.size() * (radio.properties.mtu + 62)) * 8e-3;
  }

  UnicastQueue unicasts{environment, table, face, kMaxKbps};
  BroadcastMedium medium{scheduler, face};
  GroupQueue broadcasts{environment, table, face, medium, kMaxKbps};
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

TEST_F(SendLimitTest, CountsControlFrames) {
  const FaceScheduler scheduler(
      environment, table, streams, face, options, kMaxKbps, [](const AirtimeReport&, bool) {},
      nullptr);
  start_broadcast();
  // These take half of the rate.
  for (int index = 0; index < 40; ++index) {
    face.send_message(kBroadcastAddress, MessageType::copy_control, Bytes(1180));
    run_for(100ms);
  }
  EXPECT_NEAR(count_sent_kilobits() / 4, kMaxKbps / 2, 0.1 * kMaxKbps);
}

TEST_F(SendLimitTest, AnAggregateStaysWithinTheBurst) {
  radio.properties.aggregation_frames = 32;
  add_delivery(unicasts, 2, create_request(1));
  run_for(100ms);
  EXPECT_LE(count_sent_kilobits(), kMaxKbps / 2);
}

}  // namespace
}  // namespace ridgecast
