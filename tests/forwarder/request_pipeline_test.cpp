#include "forwarder/request_pipeline.hpp"

#include "forwarder/stage_fixture.hpp"

namespace ridgecast {
namespace {

class RequestPipelineTest : public StageTest {
 protected:
  RequestPipelineTest() {
    use_access_radio();
    face_scheduler.start_updates();
  }

  std::optional<ErrorCode> send_request(std::uint64_t phone, const BlockRequest& request) {
    return pipeline.on_request(LinkAddress{phone}, true, request);
  }

  tl::expected<StreamPtr, ErrorCode> lookup_result = stream;
  FaceScheduler face_scheduler{
      environment, table, streams, face, options, HUGE_VAL, [](const AirtimeReport&, bool) {}};
  RequestPipeline pipeline{environment,    {.role = NodeRole::relay, .pending_limit = 512},
                           table,          streams,
                           face_scheduler, [this](const BlockRequest&) { return lookup_result; }};
};

TEST_F(RequestPipelineTest, MergesRequestsIntoOneEntryAndCancelsEach) {
  EXPECT_FALSE(send_request(1, create_request(0)));
  EXPECT_FALSE(send_request(2, create_request(0)));
  run_for(5ms);
  EXPECT_THAT(statuses, testing::Each(testing::Field(&BlockStatus::ceiling, 4)));
  EXPECT_EQ(statuses.size(), 2);
  ASSERT_EQ(table.get_entries().size(), 1);
  send_request(1, {.key = {stream->id, 0}});
  EXPECT_EQ(table.find_entry({stream->id, 0})->waiters.size(), 1);
}

TEST_F(RequestPipelineTest, OnlyAPoleCanDoWithoutAStatus) {
  BlockRequest request = create_request(0);
  request.needs_no_status = true;
  EXPECT_FALSE(pipeline.on_request(LinkAddress{1}, /*is_phone=*/false, request));
  run_for(5ms);
  EXPECT_THAT(statuses, testing::IsEmpty());
  EXPECT_FALSE(send_request(2, request));
  run_for(5ms);
  EXPECT_EQ(statuses.size(), 1);
}

TEST_F(RequestPipelineTest, RefusesAWithdrawnStreamWithoutPendingState) {
  lookup_result = tl::unexpected(ErrorCode::withdrawn);
  EXPECT_EQ(send_request(1, create_request(0)), ErrorCode::withdrawn);
  EXPECT_EQ(table.get_usage().pending_bytes, 0);
}

TEST_F(RequestPipelineTest, QuotaOfOnePhoneDoesNotAffectAnother) {
  for (SegmentNumber number = 0; number < 25; ++number)
    EXPECT_FALSE(send_request(1, create_request(number)));
  EXPECT_EQ(send_request(1, create_request(25)), ErrorCode::quota_exceeded);
  EXPECT_FALSE(send_request(2, create_request(25)));
}

TEST_F(RequestPipelineTest, AShortCpuLimitsTransfersButNotPlaybackOrHandOver) {
  environment.cpu_limits.transfer_interval = 5s;
  const auto send_transfer = [&](SegmentNumber number, bool is_handover) {
    BlockRequest request = create_request(number, 0);
    request.transfer_layer_count = kMaxLayerCount;
    request.is_handover = is_handover;
    return pipeline.on_request(LinkAddress{1}, /*is_phone=*/false, request);
  };
  EXPECT_FALSE(send_transfer(0, /*is_handover=*/false));
  EXPECT_EQ(send_transfer(1, /*is_handover=*/false), ErrorCode::congestion);
  EXPECT_FALSE(send_transfer(2, /*is_handover=*/true));
  EXPECT_FALSE(send_request(2, create_request(3)));
  run_for(5s);
  EXPECT_FALSE(send_transfer(1, /*is_handover=*/false));
}

TEST_F(RequestPipelineTest, CrowdTakesOneWaiter) {
  for (std::uint64_t phone = 1; phone <= 200; ++phone) send_request(phone, create_request(0));
  EXPECT_EQ(table.find_entry({stream->id, 0})->waiters.size(), 1);
  EXPECT_EQ(face_scheduler.get_flows().count_viewers(), 200);
}

TEST_F(RequestPipelineTest, OnePhoneCannotPassForACrowd) {
  BlockRequest request = create_request(0);
  request.viewer_count = 1000;
  for (; request.key.segment < 10; ++request.key.segment) send_request(1, request);
  EXPECT_LE(face_scheduler.get_flows().count_viewers(), 4);
  EXPECT_EQ(face_scheduler.get_group_queue().find_delivery({stream->id, 9}), nullptr);
}

TEST_F(RequestPipelineTest, ClaimsOfALateBaseLayerCauseNoPause) {
  cache_segment(0);
  BlockRequest request = create_request(0);
  request.sequence = 2;
  request.lifetime = 200ms;
  for (int count = 0; count < 30; ++count) {
    send_request(1, request);
    run_for(333ms);
  }
  EXPECT_EQ(count_symbols(0), 30 * layout->get_packet_count(0));
  EXPECT_EQ(face.get_pause().get_end(), TimePoint{});
}

TEST_F(RequestPipelineTest, OverloadRefusesNewViewersButNotPlayingOnes) {
  options.use_broadcast = false;
  for (SegmentNumber number = 0; number < 10; ++number) {
    cache_segment(number);
    send_request(number + 1, create_request(number));
    run_blocked_for(400ms);
  }
  BlockRequest request = create_request(0, 1);
  request.is_urgent = true;
  EXPECT_EQ(send_request(10, request), ErrorCode::congestion);
  request.established_layer_count = 1;
  EXPECT_FALSE(send_request(11, request));
}

TEST_F(RequestPipelineTest, FeedWithAUnicastGrantLeavesTheBeaconsToOthers) {
  use_live_feed();
  lookup_result = stream;
  radio.beacon_schedule = {.period = 102400us, .last_beacon = scheduler.now()};
  for (std::uint64_t phone = 1; phone <= 4; ++phone) send_request(phone, create_request(0));
  EXPECT_EQ(face_scheduler.get_group_queue().find_delivery({stream->id, 0}), nullptr);
}

}  // namespace
}  // namespace ridgecast
