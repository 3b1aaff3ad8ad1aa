#include <gmock/gmock.h>

#include "support/camera.hpp"

namespace ridgecast::test {
namespace {

class SessionTest : public testing::Test, public SessionObserver {
 protected:
  SessionTest() {
    mesh.set_link(phone, chain.back(), 0.2);
    mesh.run_for(5s);
  }

  void start_watching() {
    session = mesh.get_node(phone).get_consumer().start_session(
        *ndn::Name::parse_uri("/site/video"), *this);
  }
  void on_stream_resolved(const StreamPtr& stream) override { streams.push_back(stream); }
  void on_segment_ready(SegmentNumber number, const Segment& segment) override {
    EXPECT_EQ(segment.manifest->key.stream, streams.back()->id);
    const TimePoint now = mesh.scheduler.now();
    if (!numbers.empty()) stall_time += std::max(now - playback_end, Duration{});
    playback_end = std::max(now, playback_end) + kSegmentDuration;
    numbers.push_back(number);
    layer_counts.push_back(segment.layers.size());
  }
  void on_session_ended(const Result<>& session_result) override { result = session_result; }

  TestMesh mesh;
  std::vector<std::size_t> chain = mesh.add_chain(5, 0.1);
  std::size_t phone = mesh.add_node(NodeRole::phone);
  OperationHandle session;
  std::vector<StreamPtr> streams;
  std::vector<SegmentNumber> numbers;
  std::vector<std::size_t> layer_counts;
  TimePoint playback_end;
  Duration stall_time{};
  std::optional<Result<>> result;
};

TEST_F(SessionTest, PlaysAClipInOrderStartingWithTheBaseLayer) {
  mesh.publish_clip(chain[0], "/site/video", std::vector(4, make_payloads(1)));
  start_watching();
  ASSERT_TRUE(mesh.run_until([&] { return result.has_value(); }));
  EXPECT_TRUE(*result);
  EXPECT_THAT(numbers, testing::ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(layer_counts, testing::ElementsAre(1, 4, 4, 4));
  EXPECT_EQ(stall_time, 0s);
}

TEST_F(SessionTest, SkipsABacklogThatIsStillBeingAppended) {
  constexpr SegmentNumber kLastSegment = 15;
  const auto feed = mesh.start_publication(chain[0], "/site/video", StreamKind::live);
  mesh.run_for(1s);
  start_watching();
  for (SegmentNumber segment = 0; segment <= kLastSegment; ++segment) {
    ASSERT_TRUE(feed->append_segment(make_payloads(1), false, kLastSegment - segment));
    mesh.run_for(200ms);
  }
  ASSERT_TRUE(mesh.run_until([&] { return !numbers.empty(); }, 4s));
  EXPECT_GE(numbers.front(), kLastSegment - 3);
}

TEST_F(SessionTest, EndsWithNotFoundForAMissingName) {
  start_watching();
  ASSERT_TRUE(mesh.run_until([&] { return result.has_value(); }, 6s));
  EXPECT_EQ(result->error().code, ErrorCode::not_found);
}

TEST_F(SessionTest, KeepsItsVersionWhenAClipIsPublishedAgain) {
  mesh.publish_clip(chain[0], "/site/video", std::vector(10, make_payloads(1)));
  start_watching();
  mesh.run_for(1s);
  mesh.publish_clip(chain[0], "/site/video", std::vector(10, make_payloads(2)));
  ASSERT_TRUE(mesh.run_until([&] { return result.has_value(); }));
  EXPECT_EQ(streams.size(), 1);
  EXPECT_EQ(numbers.size(), 10);
}

TEST_F(SessionTest, DoesNotStallWhenARelayOnItsPathDies) {
  const Camera camera(mesh, chain[0]);
  mesh.run_for(9s);
  start_watching();
  mesh.run_for(4s);
  const std::size_t detour = mesh.add_node(NodeRole::relay);
  mesh.set_link(chain[2], detour, 0.1);
  mesh.set_link(detour, chain[4], 0.1);
  mesh.run_for(6s);
  mesh.kill_node(chain[3]);
  mesh.run_for(20s);
  EXPECT_GE(numbers.size(), 15);
  EXPECT_EQ(stall_time, 0s);
}

TEST_F(SessionTest, SkipsToTheLiveEdgeAfterAnOutage) {
  const Camera camera(mesh, chain[0]);
  mesh.run_for(9s);
  start_watching();
  mesh.run_for(6s);
  mesh.set_link(phone, chain.back(), 1);
  mesh.run_for(30s);
  mesh.set_link(phone, chain.back(), 0.2);
  mesh.run_for(6s);
  EXPECT_TRUE(std::ranges::is_sorted(numbers, std::less_equal{}));
  EXPECT_GE(numbers.back(), 22);
  EXPECT_LT(numbers.size(), 12);
}

TEST_F(SessionTest, PlaysTheLastSegmentOfAFeedThatEndsDuringAnOutage) {
  Camera camera(mesh, chain[0]);
  mesh.run_for(10s);
  start_watching();
  mesh.run_for(10s);
  mesh.set_link(phone, chain.back(), 1);
  mesh.run_for(5s);
  const SegmentNumber last_segment = camera.finish_feed();
  mesh.run_for(20s);
  mesh.set_link(phone, chain.back(), 0.2);
  ASSERT_TRUE(mesh.run_until([&] { return result.has_value(); }, 30s));
  EXPECT_TRUE(*result);
  EXPECT_EQ(numbers.back(), last_segment);
}

TEST_F(SessionTest, LeavesTheBacklogWithWhichAVersionBegins) {
  const auto feed = mesh.start_publication(chain[0], "/site/video", StreamKind::live);
  feed->append_segment(make_payloads(0));
  mesh.run_for(300ms);
  start_watching();
  mesh.run_for(700ms);
  for (unsigned number = 1; number < 20; ++number) {
    feed->append_segment(make_payloads(number));
    mesh.run_for(number < 14 ? 100ms : kSegmentDuration);
  }
  ASSERT_GE(numbers.size(), 5);
  EXPECT_GE(numbers[1], 10);
}

TEST_F(SessionTest, FollowsASpareCameraWithinSixSeconds) {
  std::optional<Camera> camera(std::in_place, mesh, chain[0]);
  mesh.run_for(9s);
  start_watching();
  mesh.run_for(5100ms);
  camera.reset();
  mesh.kill_node(chain[0]);
  const std::size_t spare = mesh.add_node(NodeRole::publisher);
  mesh.set_link(spare, chain[1]);
  camera.emplace(mesh, spare);
  mesh.run_for(6s);
  ASSERT_EQ(streams.size(), 2);
  EXPECT_GT(streams[1]->version, streams[0]->version);
  EXPECT_LE(numbers.back(), 2);
}

}  // namespace
}  // namespace ridgecast::test
