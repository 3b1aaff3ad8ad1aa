#include "forwarder/request_timer.hpp"
#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class SaturationDelayTest : public StageTest {
 protected:
  SaturationDelayTest() {
    upstream.unanswered_count = 1;
    face.get_estimator().set_contenders({.max_count = 50});
  }

  void run_busy_for(Duration duration, double busy_ratio) {
    for (; duration > 0s; duration -= 100ms) {
      run_blocked_for(100ms);
      radio.statistics.sampled_at = scheduler.now();
      radio.statistics.busy_time += from_seconds(0.1 * busy_ratio);
      face.get_channel();
    }
  }

  Duration get_delay() { return face.get_channel().compute_saturation_delay(); }

  void send_request() {
    face.send_message(LinkAddress{1}, MessageType::block_request,
                      encode_block_request(create_request(0)));
    upstream.sent_at = scheduler.now();
    run_blocked_for(1ms);
  }

  RequestTimer timer{face, environment};
  UpstreamRequest upstream;
};

TEST_F(SaturationDelayTest, FollowsAJamButNotTheBurstsOfSegments) {
  for (int segment = 0; segment < 5; ++segment) {
    run_busy_for(400ms, 0.97);
    EXPECT_EQ(get_delay(), 0s);
    run_busy_for(1600ms, 0.7);
  }
  run_busy_for(1200ms, 0.95);
  EXPECT_EQ(get_delay(), ChannelState::kMaxSaturationDelay);
  run_busy_for(700ms, 0.7);
  EXPECT_EQ(get_delay(), 0s);
}

TEST_F(SaturationDelayTest, IsZeroWithFewContenders) {
  face.get_estimator().set_contenders({.max_count = 20});
  run_busy_for(2s, 0.95);
  EXPECT_EQ(get_delay(), 0s);
}

TEST_F(SaturationDelayTest, RequestIsNotRepeatedWhileASaturatedDriverHoldsIt) {
  run_busy_for(2s, 0.95);
  send_request();
  run_busy_for(1s, 0.95);
  EXPECT_TRUE(timer.is_request_queued(upstream));
  radio.frames.clear();
  EXPECT_FALSE(timer.is_request_queued(upstream));
}

TEST_F(SaturationDelayTest, LastingBacklogDoesNotPreventRetries) {
  run_busy_for(2s, 0.95);
  send_request();
  run_busy_for(ChannelState::kMaxSaturationDelay, 0.95);
  EXPECT_FALSE(timer.is_request_queued(upstream));
}

TEST_F(SaturationDelayTest, BacklogOnAChannelWithIdleTimeDelaysNoRetry) {
  run_busy_for(2s, 0.8);
  send_request();
  EXPECT_FALSE(timer.is_request_queued(upstream));
}

// A pole that does not hear a jam loses most frames to its jammed neighbour.
TEST_F(SaturationDelayTest, SaturatedNeighborDelaysOnlyRetriesForEnhancementLayers) {
  face.get_estimator().add_report(LinkAddress{1}, {.busy_ratio = 0.96}, scheduler.now());
  run_busy_for(1s, 0.2);
  EXPECT_LT(timer.get_retry_time(upstream, 0), scheduler.now() + 200ms);
  EXPECT_GT(timer.get_retry_time(upstream, 1), scheduler.now() + 2s);
}

}  // namespace
}  // namespace ridgecast
