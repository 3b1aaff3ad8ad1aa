#include "forwarder/local_fetch.hpp"
#include "forwarder/request_pipeline.hpp"
#include "forwarder/stage_fixture.hpp"
#include "forwarder/upstream_requester.hpp"

namespace ridgecast {
namespace {

class TunnelTest : public StageTest, public UpstreamSelector {
 protected:
  TunnelTest() {
    radio.properties.is_point_to_point = true;
    radio.properties.unicast_mbps = 1.15;
    face_scheduler.start_updates();
    for (unsigned index = 0; index < 4; ++index) {
      const std::string name = "/site/live/" + std::to_string(index);
      clips.push_back(sign_stream(SampleSite::describe_clip(name), site.publisher).value());
    }
  }

  Choice select_upstream(PendingEntry&, const RequestTerms&) override { return neighbor; }
  void avoid_neighbor(Neighbor, Duration) override {}
  void report_liveness(Neighbor, bool) override {}

  /// The request is neither urgent nor a viewer's first, as a refused viewer's later ones are not.
  std::optional<ErrorCode> request_clip(std::size_t index, SegmentNumber number) {
    stream = clips[index];
    BlockRequest request = create_request(number, 1);
    request.established_layer_count = 1;
    return pipeline.on_request(neighbor.address, false, request);
  }

  /// Returns how many requests are sent until the status of the first arrives.
  std::size_t count_requests(SegmentNumber number, Duration round_trip) {
    requests.clear();
    const LocalFetch fetch(environment, table, {.stream = stream, .segment = number},
                           [](const auto&) {});
    PendingEntry& entry = fetch.get_entry();
    for (; round_trip > 0s; round_trip -= 1ms) {
      requester.update_request(entry, entry.merge_terms());
      run_for(1ms);
    }
    requester.on_status(entry, neighbor, {.key = entry.get_key(), .sequence = 1, .ceiling = 4});
    return requests.size();
  }

  Neighbor neighbor{0, LinkAddress{1}};
  std::vector<StreamPtr> clips;
  FaceScheduler face_scheduler{
      environment, table, streams, face, options, HUGE_VAL, [](const AirtimeReport&, bool) {}};
  RequestPipeline pipeline{environment,    {.role = NodeRole::relay, .pending_limit = 512},
                           table,          streams,
                           face_scheduler, [this](const BlockRequest&) { return stream; }};
  BlockAssembler assembler{store, nullptr};
  UpstreamRequester requester =
      create_upstream_requester(NodeRole::relay, environment, link, store, assembler, *this);
};

TEST_F(TunnelTest, RefusesAStreamWhoseBaseLayerDoesNotFit) {
  for (SegmentNumber number = 0; number < 4; ++number) {
    for (const std::size_t index : {0, 1, 2}) EXPECT_FALSE(request_clip(index, number));
    EXPECT_EQ(request_clip(3, number), ErrorCode::congestion);
    run_for(kSegmentDuration);
  }
}

TEST_F(TunnelTest, AdmitsAStreamOnceAnotherHasEnded) {
  EXPECT_FALSE(request_clip(2, 0));
  for (SegmentNumber number = 0; number < 3; ++number) {
    for (const std::size_t index : {0, 1}) EXPECT_FALSE(request_clip(index, number));
    run_for(kSegmentDuration);
  }
  EXPECT_FALSE(request_clip(3, 0));
}

TEST_F(TunnelTest, AdmitsTheNextVersionOfAFeedThatItCarries) {
  const auto add_version = [&](unsigned added_kbps, std::optional<SegmentNumber> segment_count) {
    StreamDescription description = *clips[0];
    description.version += clips.size();
    description.kind = StreamKind::live;
    description.segment_count = segment_count;
    description.layer_kbps.front() += added_kbps;
    clips.push_back(sign_stream(description, site.publisher).value());
    return clips.size() - 1;
  };
  for (const std::size_t index : {add_version(0, {}), 1UL, 2UL})
    EXPECT_FALSE(request_clip(index, 0));
  EXPECT_EQ(request_clip(add_version(0, 10), 0), ErrorCode::congestion);
  EXPECT_EQ(request_clip(add_version(300, {}), 0), ErrorCode::congestion);
  EXPECT_FALSE(request_clip(add_version(0, {}), 0));
  EXPECT_EQ(request_clip(3, 0), ErrorCode::congestion);
}

TEST_F(TunnelTest, AdmitsTheOnlyStreamAtAnyRate) {
  radio.properties.unicast_mbps = 0.2;
  EXPECT_FALSE(request_clip(0, 0));
}

TEST_F(TunnelTest, LearnsARoundTripTimeThatExceedsTheTimeout) {
  EXPECT_GT(count_requests(0, 150ms), 1);
  EXPECT_EQ(count_requests(1, 150ms), 1);
  EXPECT_EQ(count_requests(2, 180ms), 1);
}

// It is expected to fail: see tests/open_bugs.cmake.
TEST_F(TunnelTest, RefusesAViewerOfACarriedClipAtAPositionThatDoesNotFit) {
  StreamDescription description = SampleSite::describe_clip("/site/live/long");
  description.segment_count = 1000;
  description.duration = 1000 * kSegmentDuration;
  clips[0] = sign_stream(description, site.publisher).value();
  for (SegmentNumber number = 0; number < 4; ++number) {
    for (const SegmentNumber start : {0, 100, 200}) EXPECT_FALSE(request_clip(0, start + number));
    run_for(kSegmentDuration / 2);
    EXPECT_EQ(request_clip(0, 300 + number), ErrorCode::congestion);
    run_for(kSegmentDuration / 2);
  }
}

}  // namespace
}  // namespace ridgecast
