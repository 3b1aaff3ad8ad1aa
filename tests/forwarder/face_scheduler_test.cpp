#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class FaceSchedulerTest : public StageTest {
 protected:
  FaceSchedulerTest() { face_scheduler.start_updates(); }

  Duration get_pause() {
    return std::max(face.get_pause().get_end() - scheduler.now(), Duration{});
  }

  std::vector<Duration> reported_pauses;
  FaceScheduler face_scheduler{environment,
                               table,
                               streams,
                               face,
                               options,
                               HUGE_VAL,
                               [this](const AirtimeReport& report, bool is_urgent) {
                                 if (is_urgent) reported_pauses.push_back(report.pause);
                               }};
  UnicastQueue& queue = face_scheduler.get_unicast_queue();
};

TEST_F(FaceSchedulerTest, BaseLayerThatWaitsPausesTheNeighborsLongBeforeItsDeadline) {
  cache_segment(0);
  add_delivery(queue, 1, create_request(0));
  run_blocked_for(800ms);
  EXPECT_EQ(get_pause(), 0s);
  run_blocked_for(1s);
  EXPECT_THAT(reported_pauses, testing::Contains(PauseController::kMaxPause));
  run_for(PauseController::kMaxPause + 200ms);
  EXPECT_EQ(count_symbols(3), layout->get_packet_count(3));
}

TEST_F(FaceSchedulerTest, UrgentBaseLayerCausesAPauseSoonerButNotForAPhone) {
  run_blocked_for(SegmentRate::kInterval);  // The first check has a random delay.
  cache_segment(0);
  BlockRequest request = create_request(0);
  request.is_urgent = true;
  UnicastDelivery& delivery = add_delivery(queue, 1, request);
  delivery.is_for_phone = true;
  run_blocked_for(300ms);
  EXPECT_TRUE(reported_pauses.empty());
  delivery.is_for_phone = false;
  run_blocked_for(100ms);
  EXPECT_GT(face.get_pause().get_neighbor_end(), scheduler.now());
}

TEST_F(FaceSchedulerTest, BaseLayerThatStopsArrivingCausesAPauseButAnUnpublishedOneDoesNot) {
  PendingEntry& entry = add_delivery(queue, 1, create_request(0)).get_entry();
  UpstreamRequest& upstream = entry.upstream;
  upstream.neighbor = Neighbor{0, LinkAddress{2}};
  upstream.playback_layer_count = 1;
  upstream.expiry = scheduler.now() + 5s;
  run_for(2s);
  EXPECT_TRUE(reported_pauses.empty());
  entry.recovery.record_data(std::nullopt, scheduler.now());
  run_for(1200ms);
  EXPECT_GT(get_pause(), 0s);
}

TEST_F(FaceSchedulerTest, SaturatedAccessRadioPausesOnlyIfNodesMakeRequestsOnIt) {
  use_access_radio();
  const auto run_at_busy_ratio = [&](double busy_ratio, FlowKind kind) {
    face_scheduler.get_flows().admit_request({stream->id, kind}, stream, {.copy_count = 1});
    for (int sample = 0; sample < 20; ++sample) {
      run_for(100ms);
      radio.statistics.sampled_at = scheduler.now();
      radio.statistics.busy_time += from_seconds(0.1 * busy_ratio);
    }
  };
  run_at_busy_ratio(0.96, FlowKind::browser);
  EXPECT_EQ(get_pause(), 0s);
  run_at_busy_ratio(0.8, FlowKind::audience);
  EXPECT_EQ(get_pause(), 0s);
  run_at_busy_ratio(0.96, FlowKind::audience);
  EXPECT_GT(get_pause(), 0s);
}

TEST_F(FaceSchedulerTest, UnansweredRequestIsLateOnlyOnceItsSegmentExists) {
  PendingEntry& entry = add_delivery(queue, 1, create_request(0)).get_entry();
  entry.state.advance_edge(0, scheduler.now() + 2s);
  entry.upstream.neighbor = Neighbor{0, LinkAddress{2}};
  entry.upstream.playback_layer_count = 1;
  entry.recovery.record_request(scheduler.now());
  entry.upstream.expiry = scheduler.now() + 5s;
  run_for(2500ms);
  EXPECT_TRUE(reported_pauses.empty());
  run_for(500ms);
  EXPECT_GT(get_pause(), 0s);
}

TEST_F(FaceSchedulerTest, PendingTableThatIsAboutToRefuseBaseLayersCausesAPause) {
  SegmentNumber number = 0;
  while (table.get_free_count() > 8) add_delivery(queue, 1, create_request(number++));
  run_for(1s);
  EXPECT_EQ(get_pause(), 0s);
  while (table.get_free_count() > 2) add_delivery(queue, 1, create_request(number++));
  run_for(200ms);
  EXPECT_THAT(reported_pauses, testing::Contains(PauseController::kMaxPause));
}

TEST_F(FaceSchedulerTest, TransferThatWaitsCausesNoPause) {
  cache_segment(0);
  add_delivery(queue, 1, {.key = {stream->id, 0}, .transfer_layer_count = 4, .lifetime = 5s});
  run_blocked_for(4s);
  EXPECT_TRUE(reported_pauses.empty());
}

TEST_F(FaceSchedulerTest, PassesOnOnlyALongPause) {
  face_scheduler.on_pause(300ms);
  EXPECT_EQ(get_pause(), 300ms);
  face_scheduler.on_pause(60s);
  EXPECT_EQ(get_pause(), PauseController::kMaxPause);
  EXPECT_THAT(reported_pauses,
              testing::ElementsAre(PauseController::kMaxPause - PauseController::kMaxHopDecrement));
}

TEST_F(FaceSchedulerTest, YieldsOnlyToAPoleOnItsOwnAccessChannel) {
  use_access_radio();
  radio.properties.channel_id = 5500;
  face_scheduler.on_congested_channel(5520);
  EXPECT_EQ(get_pause(), 0s);
  face_scheduler.on_congested_channel(5500);
  EXPECT_GT(get_pause(), 0s);
}

TEST_F(FaceSchedulerTest, LateNodeOnAnIdleChannelRenewsItsPauseAtEachCheck) {
  cache_segment(0);
  add_delivery(queue, 1, create_request(0));
  run_blocked_for(3s);
  reported_pauses.clear();
  run_blocked_for(1s);
  EXPECT_THAT(reported_pauses, testing::SizeIs(10));
}

TEST_F(FaceSchedulerTest, RenewsAContinuingPauseOnlyTwiceInItsLength) {
  for (int step = 0; step < 40; ++step) {
    if (step == 10) reported_pauses.clear();
    face_scheduler.on_pause(PauseController::kMaxPause);
    run_for(100ms);
  }
  EXPECT_THAT(reported_pauses, testing::AllOf(testing::SizeIs(10), testing::Each(600ms)));
}

}  // namespace
}  // namespace ridgecast
