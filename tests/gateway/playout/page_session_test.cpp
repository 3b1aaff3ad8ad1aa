#include "gateway/playout/page_session.hpp"

#include <gmock/gmock.h>

#include "control/json.hpp"
#include "gateway/playout/playout_service.hpp"
#include "support/camera.hpp"

namespace ridgecast::gateway {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

/// A connection that acknowledges everything at once, unless `outstanding_bytes` is set.
class RecordingLink final : public PageLink {
 public:
  void send_text(const std::string& text) override { messages.push_back(Json::parse(text)); }
  Result<> send_init_segment(const StreamPtr&, bool) override { return {}; }
  Result<SegmentMessage> send_segment(SegmentMessage header, const PlayerResponse& response,
                                      bool) override {
    header.layer_count = response.segment->layers.size();
    header.size = 1000;
    if (should_stall_enhancement_layers && header.layer_count == kMaxLayerCount)
      outstanding_bytes = header.size;
    send_text(encode_pole_message(header));
    return header;
  }
  std::size_t get_outstanding_bytes() override { return outstanding_bytes; }
  bool is_progress_visible() const override { return !uses_receipts; }
  void abort_connection() override { is_aborted = true; }

  /// Returns `key` of each message of `type`.
  std::vector<Json> list_values(std::string_view type, const char* key) const {
    std::vector<Json> values;
    for (const Json& message : messages)
      if (message["type"] == type) values.push_back(message.at(key));
    return values;
  }

  /// Returns the live delay at which a page that follows the headers starts each segment.
  std::vector<double> list_play_delays() const {
    std::vector<double> delays_ms;
    double buffer_end_ms = 0;
    for (const Json& header : messages) {
      if (header["type"] != "segment" || header.contains("is_fallback")) continue;
      const auto get_value = [&](const char* key) -> double { return header.at(key); };
      const double start_ms = std::max(buffer_end_ms, get_value("live_ms") + get_value("hold_ms"));
      delays_ms.push_back(start_ms - 2000 * get_value("number") - get_value("offset_ms"));
      buffer_end_ms = start_ms + (2000 - get_value("offset_ms")) / get_value("rate");
    }
    return delays_ms;
  }

  std::vector<Json> messages;
  std::size_t outstanding_bytes = 0;
  bool should_stall_enhancement_layers = false;
  bool uses_receipts = false;
  bool is_aborted = false;
};

class RecordingScheduler final : public PlayoutService {
 public:
  using PlayoutService::PlayoutService;

  OperationHandle serve_request(const PlayerRequest& request,
                                PlayerConnection connection) override {
    requested_segments.push_back(request.segment);
    if (is_congested) {
      connection.send_response({.segment = make_error(ErrorCode::congestion, "")});
      return std::make_unique<Operation>();
    }
    return PlayoutService::serve_request(request, std::move(connection));
  }

  std::vector<SegmentNumber> requested_segments;
  bool is_congested = false;
};

class PageSessionTest : public testing::Test {
 protected:
  PageSessionTest() { mesh.run_for(3s); }

  StreamPtr publish_clip() {
    return mesh.publish_clip(nodes[0], "/site/video",
                             std::vector(10, test::make_payloads(1, {800, 1200, 2000, 7000})));
  }
  void start_watching(const Json& subscription = {{"name", "/site/video"}}, int segment = -1) {
    session.on_text(
        Json{{"state", "starting"}, {"request", 1}, {"segment", segment}, {"watch", subscription}}
            .dump());
  }

  test::TestMesh mesh;
  std::vector<std::size_t> nodes = mesh.add_chain(3);
  Node& pole = mesh.get_node(nodes.back());
  RecordingScheduler scheduler{pole.get_environment(), pole.get_consumer(), pole.get_transport(),
                               pole.get_cell()};
  PageService pages{pole, scheduler};
  RecordingLink link;
  PageSession session{pages, link, cell::Client{ViewerId{1}, [] { return std::nullopt; }}};
};

TEST_F(PageSessionTest, SendsAClipAsFastAsItPlaysAndThenItsEnd) {
  publish_clip();
  start_watching();
  mesh.run_for(1900ms);
  EXPECT_THAT(link.list_values("segment", "number"), ElementsAre(0, 1, 2, 3, 4));
  mesh.run_for(11s);
  EXPECT_EQ(link.list_values("segment", "number").size(), 10);
  EXPECT_THAT(link.list_values("end", "segment_count"), ElementsAre(10));
  EXPECT_EQ(link.list_values("stream", "request").size(), 1);
}

TEST_F(PageSessionTest, HoldsAReplayUntilItsSecondSegmentUnlessThatIsCached) {
  const auto publication = mesh.start_publication(nodes[0], "/site/video", StreamKind::live);
  for (int index = 0; index < 9; ++index) publication->append_segment(test::make_payloads(1));
  mesh.run_for(5s);
  const auto list_hold_times = [&](int first_segment) {
    session.on_text(R"({"state":"idle"})");
    link.messages.clear();
    start_watching({{"name", "/site/video"}, {"is_live", false}}, first_segment);
    mesh.run_for(1s);
    return link.list_values("segment", "hold_ms");
  };
  EXPECT_THAT(list_hold_times(8), ElementsAre(1500));
  EXPECT_THAT(list_hold_times(7), ElementsAre(0, 0));
}

TEST_F(PageSessionTest, ResumesAfterARoamWithoutRepeatingTheRecord) {
  const StreamPtr clip = publish_clip();
  start_watching({{"name", clip->versioned_name}, {"revision", clip->revision}}, 8);
  mesh.run_for(2s);
  EXPECT_THAT(link.list_values("segment", "number"), ElementsAre(8, 9));
  EXPECT_THAT(link.list_values("stream", "request"), testing::IsEmpty());
}

TEST_F(PageSessionTest, SendsAStoredSegmentAgainOnlyWithMoreLayers) {
  const StreamPtr clip = publish_clip();
  start_watching({{"name", "/site/video"}, {"copies", {{"id", clip->id}, {"layers", "14014"}}}});
  mesh.run_for(1900ms);
  EXPECT_THAT(link.list_values("segment", "size"), ElementsAre(0, 0, 1000, 1000, 0));
}

TEST_F(PageSessionTest, StartsAnUncachedFeedWithItsNewestSegmentAndReachesAShortDelay) {
  const test::Camera camera(mesh, nodes[0]);
  // The pole is a custodian, and would otherwise have every segment.
  mesh.run_for(15s);
  mesh.set_link(nodes[1], nodes[2], 1);
  mesh.run_for(5500ms);
  mesh.set_link(nodes[1], nodes[2], 0);
  start_watching();
  mesh.run_for(60s);
  EXPECT_EQ(link.list_values("segment", "number").at(0), 9);
  EXPECT_EQ(std::ranges::min(scheduler.requested_segments), 9);
  EXPECT_THAT(link.list_play_delays(), Each(AllOf(Ge(3290), Le(4000))));
  EXPECT_EQ(link.list_values("segment", "rate").at(0), 0.95);
  EXPECT_EQ(link.list_values("segment", "rate").back(), 1);
  EXPECT_EQ(link.list_values("segment", "layers").back(), kMaxLayerCount);
}

TEST_F(PageSessionTest, StartsACachedFeedPartWayIntoASegmentAtTheTargetDelay) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(10s);
  start_watching();
  mesh.run_for(30'400ms);
  const double settled_delay_ms = link.list_play_delays().back();
  session.on_text(R"({"state":"idle"})");
  link.messages.clear();
  start_watching();
  mesh.run_for(100ms);
  EXPECT_GT(link.list_values("segment", "offset_ms").at(0), 500);
  EXPECT_EQ(link.list_values("segment", "hold_ms").at(0), 0);
  EXPECT_NEAR(link.list_play_delays().at(0), settled_delay_ms, 200);
}

TEST_F(PageSessionTest, APageThatStalledPlaysSlowerAndLaterCatchesUpWithoutASkip) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20'500ms);
  session.on_text(R"({"state":"stalled","request":1,"segment":8,"waited_ms":100,)"
                  R"("watch":{"name":"/site/video"}})");
  mesh.run_for(200s);
  const std::vector<double> delays_ms = link.list_play_delays();
  EXPECT_NEAR(delays_ms.front(), 4500, 100);
  EXPECT_GT(std::ranges::max(delays_ms), 5000);
  EXPECT_LT(delays_ms.back(), 3900);
  const std::vector<Json> numbers = link.list_values("segment", "number");
  EXPECT_EQ(numbers.back(), 7 + numbers.size());
}

TEST_F(PageSessionTest, AFixedDelayAppliesFromTheFirstSegment) {
  PageService fixed_delay_pages{pole, scheduler, PlayoutTarget::kMaxDelay};
  PageSession fixed_delay_session{fixed_delay_pages, link, std::nullopt};
  const test::Camera camera(mesh, nodes[0]);
  for (const Duration phase : {20'100ms, 20'600ms, 20'700ms}) {
    fixed_delay_session.on_text(R"({"state":"idle"})");
    mesh.run_for(phase);
    link.messages.clear();
    fixed_delay_session.on_text(
        R"({"state":"starting","request":1,"segment":-1,"watch":{"name":"/site/video"}})");
    mesh.run_for(1s);
    EXPECT_NEAR(link.list_play_delays().at(0), 6900, 10);
  }
}

TEST_F(PageSessionTest, ALowerTargetDelayKeepsEnhancementLayers) {
  PageService low_delay_pages{pole, scheduler, 3800ms};
  PageSession low_delay_session{low_delay_pages, link,
                                cell::Client{ViewerId{2}, [] { return std::nullopt; }}};
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(21s);
  low_delay_session.on_text(
      R"({"state":"starting","request":1,"segment":-1,"watch":{"name":"/site/video"}})");
  mesh.run_for(60s);
  EXPECT_NEAR(link.list_play_delays().at(0), 3800, 10);
  EXPECT_EQ(link.list_values("segment", "layers").back(), kMaxLayerCount);
}

TEST_F(PageSessionTest, FetchesThePredictedSegmentDuringTheQueryForTheLiveEdge) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20s);
  mesh.set_link(nodes[1], nodes[2], 1);
  mesh.run_for(60s);
  const std::size_t idle_count = pole.get_transport().get_usage().pending_count;
  start_watching();
  mesh.run_for(20ms);
  EXPECT_EQ(pole.get_transport().get_usage().pending_count, idle_count + 2);
}

TEST_F(PageSessionTest, WaitsForANewerSegmentBeforeItStartsTooFarBehind) {
  {
    const test::Camera camera(mesh, nodes[0]);
    mesh.run_for(20'500ms);
    mesh.set_link(nodes[0], nodes[1], 1);
  }
  mesh.run_for(6s);
  start_watching();
  mesh.run_for(1300ms);
  EXPECT_THAT(link.list_values("segment", "number"), testing::IsEmpty());
  EXPECT_THAT(scheduler.requested_segments, ElementsAre(9));
  mesh.run_for(600ms);
  EXPECT_THAT(link.list_values("segment", "number"), ElementsAre(9));
}

TEST_F(PageSessionTest, ResumesWithinTheDelayLimitAfterAnOutage) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20s);
  start_watching();
  mesh.run_for(10s);
  mesh.set_link(nodes[1], nodes[2], 1);
  mesh.run_for(9s);
  link.messages.clear();
  mesh.set_link(nodes[1], nodes[2], 0);
  ASSERT_TRUE(mesh.run_until([&] { return !link.list_values("segment", "number").empty(); }));
  EXPECT_EQ(link.list_values("segment", "is_jump")[0], true);
  EXPECT_LT(link.list_values("segment", "live_ms")[0].get<int>() -
                2000 * link.list_values("segment", "number")[0].get<int>(),
            8000);
}

TEST_F(PageSessionTest, StatesTheDelayLimitOnlyWhileThePageFollowsLive) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20s);
  start_watching();
  mesh.run_for(4s);
  EXPECT_EQ(link.list_values("segment", "max_delay_ms").at(0), 7950);
  start_watching({{"name", "/site/video"}, {"is_live", false}});
  mesh.run_for(4s);
  EXPECT_EQ(link.list_values("segment", "max_delay_ms").back(), 0);
}

TEST_F(PageSessionTest, RequestsNoOverdueSegmentDuringAnOutage) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20s);
  start_watching();
  mesh.run_for(10s);
  mesh.set_link(nodes[1], nodes[2], 1);
  mesh.run_for(20s);
  scheduler.requested_segments.clear();
  mesh.run_for(20s);
  EXPECT_THAT(scheduler.requested_segments, testing::IsEmpty());
  link.messages.clear();
  mesh.set_link(nodes[1], nodes[2], 0);
  mesh.run_for(5s);
  EXPECT_FALSE(link.list_values("segment", "number").empty());
}

TEST_F(PageSessionTest, AJumpToAStaleLiveEdgeDoesNotRaiseTheDelayLimit) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20s);
  start_watching();
  mesh.run_for(10s);
  mesh.set_link(nodes[1], nodes[2], 1);
  mesh.run_for(12s);
  mesh.set_link(nodes[0], nodes[1], 1);
  mesh.run_for(20s);
  // nodes[1] answers with the last segment in its custody, which is 20 s old.
  link.messages.clear();
  mesh.set_link(nodes[1], nodes[2], 0);
  ASSERT_TRUE(mesh.run_until([&] { return !link.list_values("segment", "number").empty(); }));
  mesh.set_link(nodes[0], nodes[1], 0);
  mesh.run_for(10s);
  EXPECT_LT(link.list_values("segment", "live_ms").back().get<int>() -
                2000 * link.list_values("segment", "number").back().get<int>(),
            8000);
}

TEST_F(PageSessionTest, DoesNotFetchTheSegmentsThatAStalledPageSkips) {
  constexpr SegmentNumber kStalledSegment = 1;
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20s);
  start_watching({{"name", "/site/video"}}, kStalledSegment);
  mesh.run_for(2s);
  ASSERT_FALSE(scheduler.requested_segments.empty());
  EXPECT_THAT(scheduler.requested_segments, testing::Each(testing::Gt(kStalledSegment + 3)));
}

TEST_F(PageSessionTest, MarksTheSkipOfAPageThatReconnectsStalledAsAJump) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20s);
  session.on_text(R"({"state":"stalled","request":1,"segment":1,"watch":{"name":"/site/video"}})");
  mesh.run_for(2s);
  EXPECT_GT(link.list_values("segment", "number").at(0), 1);
  EXPECT_EQ(link.list_values("segment", "is_jump").at(0), true);
  EXPECT_EQ(link.list_values("segment", "is_jump").at(1), false);
}

TEST_F(PageSessionTest, PlaysAReplacedFeedWithNoFinalRecordToItsLastSegment) {
  auto feed = mesh.start_publication(nodes[0], "/site/video", StreamKind::live);
  for (int index = 0; index < 6; ++index) {
    feed->append_segment(test::make_payloads(1));
    mesh.run_for(kSegmentDuration);
  }
  // This pole is the only one with segments 6 and 7, as after custody has moved.
  const std::size_t custodian = mesh.add_node(NodeRole::relay);
  mesh.set_link(nodes[0], nodes[1], 1);
  mesh.set_link(nodes[0], custodian);
  for (int index = 0; index < 2; ++index) feed->append_segment(test::make_payloads(1));
  mesh.run_for(60s);
  const StreamPtr replaced = mesh.resolve_name(nodes.back(), "/site/video").value();
  feed.reset();
  mesh.kill_node(nodes[0]);
  const std::size_t spare = mesh.add_node(NodeRole::publisher);
  mesh.set_link(spare, nodes[1]);
  mesh.run_for(10s);
  const test::Camera camera(mesh, spare);
  mesh.run_for(10s);

  start_watching({{"name", replaced->versioned_name}, {"is_live", false}}, 4);
  mesh.run_for(4s);
  mesh.set_link(custodian, nodes.back());
  ASSERT_TRUE(mesh.run_until([&] { return !link.list_values("end", "request").empty(); }));
  EXPECT_THAT(link.list_values("segment", "number"), ElementsAre(4, 5, 6, 7));
  EXPECT_THAT(link.list_values("end", "segment_count"), ElementsAre(8));
}

TEST_F(PageSessionTest, SendsTheCatalogOnlyWhenItDiffers) {
  publish_clip();
  session.on_text(R"({"state":"idle","catalog":""})");
  for (int round = 0; round < 5; ++round) {
    mesh.run_for(3s);
    session.on_text(R"({"state":"idle"})");
  }
  ASSERT_EQ(link.list_values("catalog", "replays").size(), 1);
  EXPECT_EQ(link.list_values("catalog", "replays")[0]["total_count"], 1);
}

TEST_F(PageSessionTest, MarksAStageAsSilentWhileItsCameraIsUnreachable) {
  const test::Camera camera(mesh, nodes[0]);
  session.on_text(R"({"state":"idle","catalog":""})");
  const auto is_silent_after = [&](int ping_count) {
    for (int index = 0; index < ping_count; ++index) {
      mesh.run_for(3s);
      session.on_text(R"({"state":"idle"})");
    }
    return link.list_values("catalog", "stages").back()["streams"].at(0).contains("is_silent");
  };
  EXPECT_FALSE(is_silent_after(3));
  mesh.set_link(nodes[0], nodes[1], 1);
  EXPECT_TRUE(is_silent_after(15));
  mesh.set_link(nodes[0], nodes[1], 0);
  EXPECT_FALSE(is_silent_after(15));
}

TEST_F(PageSessionTest, ALateFeedIsMarkedAndItsSessionsAreNotGood) {
  test::Camera camera(mesh, nodes[0]);
  camera.set_delay({.duration = 500ms});
  mesh.run_for(10s);
  session.on_text(R"({"state":"playing","request":1,"segment":3,"buffer_ms":500,"catalog":"",
    "session":[100,1000,0,1],"watch":{"name":"/site/video"}})");
  const auto get_header = [&] {
    return *std::find_if(link.messages.rbegin(), link.messages.rend(),
                         [](const Json& message) { return message["type"] == "segment"; });
  };
  const auto is_listed_as_late = [&] {
    return link.list_values("catalog", "stages").back()["streams"].at(0).contains("is_late");
  };
  const auto count_good_sessions = [&] {
    return sum_stages(pole.get_audience().count_sessions()).good_count;
  };
  mesh.run_for(20s);
  EXPECT_FALSE(get_header().contains("is_late"));
  EXPECT_FALSE(is_listed_as_late());
  EXPECT_EQ(count_good_sessions(), 1);

  camera.set_delay({.duration = 19s});
  mesh.run_for(20s);
  EXPECT_TRUE(get_header().contains("is_late"));
  EXPECT_TRUE(is_listed_as_late());
  EXPECT_EQ(count_good_sessions(), 0);

  camera.set_delay({.duration = 500ms});
  mesh.run_for(20s);
  EXPECT_FALSE(get_header().contains("is_late"));
  EXPECT_FALSE(is_listed_as_late());
}

TEST_F(PageSessionTest, OnePhoneWithManyAddressesCannotLengthenTheDelayOfOthers) {
  const test::Camera camera(mesh, nodes[0]);
  const auto report_slow_roam = [&](ViewerId address, LinkAddress station) {
    mesh.inject_station_event(nodes.back(), {station, /*is_associated=*/true});
    RecordingLink other_link;
    PageSession(pages, other_link, cell::Client{address, [=] { return station; }})
        .on_text(R"({"state":"stalled","request":1,"segment":0,"silence_ms":4000})");
  };
  const auto measure_live_delay = [&] {
    RecordingLink viewer_link;
    PageSession viewer(pages, viewer_link, cell::Client{ViewerId{2}, [] { return std::nullopt; }});
    viewer.on_text(R"({"state":"starting","request":1,"watch":{"name":"/site/video"}})");
    mesh.run_for(20s);
    return viewer_link.list_play_delays().back();
  };
  mesh.run_for(10s);
  for (std::uint64_t id = 100; id < 132; ++id) report_slow_roam(ViewerId{id}, LinkAddress{100});
  EXPECT_LT(measure_live_delay(), 5000);
  for (std::uint64_t id = 200; id < 232; ++id) report_slow_roam(ViewerId{id}, LinkAddress{id});
  EXPECT_GT(measure_live_delay(), 5800);
}

TEST_F(PageSessionTest, HoldsTheFirstSegmentOfANewFeedUntilTheNextCanFollowInTime) {
  const test::Camera camera(mesh, nodes[0]);
  start_watching();
  ASSERT_TRUE(mesh.run_until([&] { return !link.list_values("segment", "number").empty(); }));
  EXPECT_EQ(link.list_values("segment", "number")[0], 0);
  EXPECT_GE(link.list_play_delays().at(0), 3290);
}

TEST_F(PageSessionTest, ReportsAMissingNameOnceAndStartsWhenItAppears) {
  start_watching();
  mesh.run_for(5s);
  EXPECT_THAT(link.list_values("error", "code"), ElementsAre("not_found"));
  publish_clip();
  mesh.run_for(1s);
  EXPECT_EQ(link.list_values("segment", "number").at(0), 0);
}

TEST_F(PageSessionTest, ReportsALastingCongestionOnceAndStartsWhenItEnds) {
  publish_clip();
  scheduler.is_congested = true;
  start_watching();
  mesh.run_for(1s);
  EXPECT_THAT(link.list_values("error", "code"), testing::IsEmpty());
  mesh.run_for(9s);
  EXPECT_THAT(link.list_values("error", "code"), ElementsAre("congestion"));
  scheduler.is_congested = false;
  mesh.run_for(1s);
  EXPECT_EQ(link.list_values("segment", "number").at(0), 0);
}

TEST_F(PageSessionTest, ResetsAConnectionThatAcknowledgesNothing) {
  publish_clip();
  link.outstanding_bytes = 1000;
  start_watching();
  mesh.run_for(9s);
  EXPECT_TRUE(link.is_aborted);
  EXPECT_EQ(link.list_values("segment", "number").size(), 1);
}

TEST_F(PageSessionTest, CancelsEnhancementLayersThatWouldEndAfterTheBuffer) {
  publish_clip();
  link.should_stall_enhancement_layers = true;
  session.on_text(R"({"state":"playing","request":1,"segment":2,"buffer_ms":4000,)"
                  R"("watch":{"name":"/site/video"}})");
  mesh.run_for(2400ms);
  ASSERT_THAT(link.list_values("segment", "layers"), ElementsAre(4));
  EXPECT_FALSE(link.is_aborted);
  mesh.run_for(300ms);
  EXPECT_TRUE(link.is_aborted);
}

TEST_F(PageSessionTest, ResetsALateTransferOnlyIfItHasVisiblyStopped) {
  const test::Camera camera(mesh, nodes[0]);
  mesh.run_for(20s);
  link.outstanding_bytes = 1000;
  link.uses_receipts = true;
  start_watching();
  mesh.run_for(4s);
  EXPECT_FALSE(link.is_aborted);
  link.uses_receipts = false;
  mesh.run_for(300ms);
  EXPECT_TRUE(link.is_aborted);
}

TEST_F(PageSessionTest, ResetsAConnectionThatSendsMalformedMessages) {
  for (const char* text : {"", "[]", "{}", R"({"state":"x"})", R"({"state":"playing","watch":3})",
                           R"({"state":"idle","catalog":[]})"}) {
    link.is_aborted = false;
    session.on_text(text);
    EXPECT_TRUE(link.is_aborted) << text;
  }
}

TEST_F(PageSessionTest, CountsTheWholeSessionOfAPageThatHasRoamedHere) {
  publish_clip();
  const auto count_sessions = [&] { return sum_stages(pole.get_audience().count_sessions()); };
  session.on_text(R"({"state":"playing","request":1,"segment":1,"buffer_ms":2000,
    "session":[1000,40000,500,1],"watch":{"name":"/site/video"}})");
  mesh.run_for(5s);
  EXPECT_EQ(count_sessions().frozen_count, 1);
  EXPECT_EQ(count_sessions().viewer_count, 1);
  mesh.run_for(6s);
  EXPECT_EQ(count_sessions().good_count, 1);
  session.on_text(R"({"state":"idle",
    "ended":[["/site/video",[1e99,-1,0,3]],["/site/missing",[0,1,0,1]]]})");
  EXPECT_EQ(count_sessions(), (audience::AudienceCounts{.session_count = 1,
                                                        .refused_count = 1,
                                                        .slow_start_count = 1,
                                                        .startup_deciseconds = 300}));
}

}  // namespace
}  // namespace ridgecast::gateway
