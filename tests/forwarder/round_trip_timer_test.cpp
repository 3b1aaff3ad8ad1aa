#include "forwarder/round_trip_timer.hpp"

#include "forwarder/stage_fixture.hpp"
#include "forwarder/transport_tuning.hpp"

namespace ridgecast {
namespace {

class RoundTripTimerTest : public StageTest {
 protected:
  /// Returns the timeout of a first request after 100 exchanges that each took `round_trip`.
  Duration measure_timeout(Duration round_trip) {
    for (int index = 0; index < 100; ++index) timer.record_round_trip(round_trip);
    return timer.scale_timeout(kTransportTuning.reply_timeout, kTransportTuning.reply_frame_count,
                               1);
  }

  RoundTripTimer timer{face};
};

TEST_F(RoundTripTimerTest, TimeoutOnAWireFollowsTheRoundTrip) {
  radio.properties.is_point_to_point = true;
  for (const Duration round_trip : {10ms, 300ms, 10ms}) {
    const Duration timeout = measure_timeout(round_trip);
    EXPECT_GT(timeout, round_trip);
    EXPECT_LT(timeout, round_trip + 5ms);
  }
}

TEST_F(RoundTripTimerTest, TimeoutOnARadioGrowsWithTheBusyTime) {
  const Duration idle_timeout = measure_timeout(10ms);
  for (int sample = 0; sample < 20; ++sample) {
    run_blocked_for(100ms);
    radio.statistics.sampled_at = scheduler.now();
    radio.statistics.busy_time += 90ms;
    face.get_channel();
  }
  EXPECT_GT(measure_timeout(10ms), 5 * idle_timeout);
}

}  // namespace
}  // namespace ridgecast
