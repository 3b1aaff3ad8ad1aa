// One client's Interests neither end nor starve the requests of others.

#include "content/naming.hpp"
#include "interest/test_application.hpp"

namespace ridgecast::interest {
namespace {

/// A camera and a crew at one end of a chain of three custodians and three other poles.
class ClientIsolationTest : public testing::Test {
 protected:
  static constexpr std::size_t kCamera = 0;
  static constexpr std::size_t kLastPole = 6;

  ClientIsolationTest() {
    mesh.add_chain(3);
    for (std::size_t pole = 4; pole <= kLastPole; ++pole)
      mesh.set_link(mesh.add_node(NodeRole::relay, {.custody_bytes = 0}), pole - 1);
    crew = mesh.add_node(NodeRole::publisher);
    mesh.set_link(crew, 1);
    mesh.run_for(8s);
  }

  static std::vector<Bytes> make_small_payloads(SegmentNumber segment) {
    return test::make_payloads(segment, {500, 500, 500, 500});
  }

  void append_segments(SegmentNumber count, Duration interval = kSegmentDuration) {
    if (!feed) feed = mesh.start_publication(kCamera, "/site/live", StreamKind::live);
    for (; count > 0; --count) {
      ASSERT_TRUE(feed->append_segment(make_small_payloads(feed->get_status().segment_count)));
      mesh.run_for(interval);
    }
    live_stream = feed->get_status().stream;
  }

  /// Leaves a clip and a feed of `segment_count` segments in custody and in no cache. The clip's
  /// publisher is gone.
  void publish_video(SegmentNumber segment_count) {
    clip = mesh.publish_clip(crew, "/site/clip", {make_small_payloads(0)});
    mesh.run_for(20s);
    mesh.kill_node(crew);
    append_segments(segment_count);
    mesh.run_for(15s);
    for (std::size_t node = 0; node <= kLastPole; ++node)
      mesh.get_node(node).get_transport().clear_cache();
  }

  /// From now on, four clients of `node` send 2,000 Interests a second for segments of the feed
  /// that do not exist.
  void start_flood(std::size_t node) {
    while (clients.size() < 4) clients.emplace_back(mesh.get_node(node));
    flood_timer.start_after(0s);
    mesh.run_for(4s);
  }

  void send_flood_interests() {
    for (int count = 0; count < 50; ++count) {
      for (TestApplication& client : clients)
        client.send_interest(
            {.name = make_manifest_name(live_stream->versioned_name, next_segment++),
             .lifetime = 10s});
    }
    flood_timer.start_after(100ms);
  }

  void expect_segment(std::size_t node, const StreamPtr& stream, SegmentNumber number,
                      Purpose purpose) {
    const Result<Segment> segment =
        mesh.fetch_segment(node, {.stream = stream, .segment = number, .purpose = purpose});
    ASSERT_TRUE(segment) << segment.error().message;
    EXPECT_EQ(assemble_layer(*segment, 0), make_small_payloads(number)[0]);
  }

  test::TestMesh mesh;
  std::size_t crew = 0;
  std::unique_ptr<Publication> feed;
  StreamPtr live_stream;
  StreamPtr clip;
  std::list<TestApplication> clients;
  SegmentNumber next_segment = 1000;
  Timer flood_timer{mesh.scheduler, [this] { send_flood_interests(); }};
};

TEST_F(ClientIsolationTest, InterestsForFutureSegmentsStartNoSearchAndHideNoVideo) {
  publish_video(3);
  const std::uint64_t query_count = mesh.get_counter(kLastPole, "routing.search_queries");
  start_flood(kLastPole);
  EXPECT_EQ(mesh.get_counter(kLastPole, "routing.search_queries"), query_count);
  for (const TestApplication& client : clients)
    EXPECT_THAT(client.nacks, testing::Each(NackReason::congestion));
  expect_segment(kLastPole, clip, 0, Purpose::transfer);
  append_segments(1);
  expect_segment(kLastPole, live_stream, 3, Purpose::playback);

  TestApplication other_client(mesh.get_node(kLastPole));
  other_client.send_interest({make_manifest_name(live_stream->versioned_name, 1)});
  EXPECT_TRUE(mesh.run_until([&] { return !other_client.data.empty(); }, 2s));
}

TEST_F(ClientIsolationTest, InterestsForADeadCamerasFeedHideNeitherItsOwnPastNorOtherVideo) {
  publish_video(50);
  feed.reset();
  mesh.kill_node(kCamera);
  mesh.run_for(10s);
  start_flood(kLastPole);
  expect_segment(kLastPole, clip, 0, Purpose::playback);
  for (const SegmentNumber segment : {49, 5, 35})
    expect_segment(kLastPole, live_stream, segment, Purpose::transfer);
  EXPECT_EQ(mesh.get_counter(kLastPole - 1, "drop.search_table_full"), 0);
}

TEST_F(ClientIsolationTest, InterestsAtTheCameraLeaveRoomForViewersAndCustody) {
  append_segments(3);
  start_flood(kCamera);
  append_segments(3);
  expect_segment(kLastPole, live_stream, 5, Purpose::playback);
  EXPECT_TRUE(mesh.run_until([&] { return feed->get_status().fully_acknowledged_count == 6; }, 8s));
  EXPECT_EQ(mesh.get_counter(kCamera, "drop.neighbor_quota"), 0);
}

TEST_F(ClientIsolationTest, RequestsThatWaitForASearchFollowTheRouteOnceItReturns) {
  append_segments(1);
  mesh.set_link(kLastPole, kLastPole - 1, 1);
  append_segments(25);
  constexpr SegmentNumber kFetchCount = 25;
  std::vector<OperationHandle> fetches;
  SegmentNumber delivered_count = 0;
  const auto start_fetches = [&] {
    fetches.clear();
    for (SegmentNumber segment = 0; segment < kFetchCount; ++segment) {
      fetches.push_back(mesh.get_node(kLastPole).get_consumer().fetch_segment(
          {.stream = live_stream, .segment = segment},
          [&](const Result<Segment>& result) { delivered_count += result ? 1 : 0; }));
    }
  };
  start_fetches();
  mesh.run_for(5s);
  start_fetches();
  mesh.run_for(1s);
  // No search can succeed, so only the origin can answer.
  for (const std::size_t pole : {1, 2, 3})
    mesh.get_node(pole).get_router().set_held_layer_counter([](const HolderQuery&) { return 0; });
  mesh.set_link(kLastPole, kLastPole - 1);
  mesh.run_for(6s);
  EXPECT_GT(mesh.get_counter(kLastPole, "forwarder.search_delayed"), 0);
  EXPECT_GE(delivered_count, kFetchCount - 3);  // Those whose search ends before the route returns.
}

TEST_F(ClientIsolationTest, SegmentsOfABurstFarBeyondTheKnownEdgeAreServed) {
  append_segments(2);
  expect_segment(kLastPole, live_stream, 1, Purpose::playback);
  for (const std::size_t pole : {2, 3}) mesh.set_link(pole, pole - 1, 1);
  append_segments(200, 1ms);
  for (const std::size_t pole : {2, 3}) mesh.set_link(pole, pole - 1);
  const TimePoint start = mesh.scheduler.now();
  for (const SegmentNumber segment : {100, 150, 200})
    expect_segment(kLastPole, live_stream, segment, Purpose::playback);
  EXPECT_LT(mesh.scheduler.now() - start, 5s);
}

TEST_F(ClientIsolationTest, ExpiredSegmentOfARunningFeedGetsNoRoute) {
  const StreamDescription description{
      .name = parse_name("/site/live"), .kind = StreamKind::live, .layer_kbps = {1, 1, 1, 1}};
  Node& camera = mesh.get_node(kCamera);
  feed =
      camera.get_producer()->start_publication({description, mesh.create_publisher(), 10s}).value();
  append_segments(30);
  ASSERT_TRUE(camera.get_directory().is_segment_expired({live_stream->id, 0}));
  TestApplication client(camera);
  for (const SegmentNumber segment : {0, 29})
    client.send_interest({make_manifest_name(live_stream->versioned_name, segment)});
  mesh.run_for(1s);
  EXPECT_THAT(client.nacks, ElementsAre(NackReason::no_route));
  EXPECT_THAT(client.data, SizeIs(1));
}

TEST_F(ClientIsolationTest, InterestOfTheMaximumSizeCrossesTheMesh) {
  TestApplication producer(mesh.get_node(kCamera));
  producer.send_command("register", "/site/app", &*mesh.get_node(kCamera).get_config().identity);
  mesh.run_for(3s);
  const auto encode_interest = [](std::size_t text_size) {
    return ndn::encode_interest(
        {.name = parse_name("/site/app").append_text(std::string(text_size, 'n')), .nonce = 1});
  };
  const std::size_t overhead = encode_interest(8000).size() - 8000;
  TestApplication client(mesh.get_node(kLastPole));
  client.send_bytes(encode_interest(ndn::kMaxPacketSize - overhead));
  mesh.run_for(1s);
  EXPECT_EQ(producer.interests.size(), 1);
}

/// The parameter is the HopLimit of one of two clients that ask for the same name.
class LowHopLimitTest : public ClientIsolationTest, public testing::WithParamInterface<int> {
 protected:
  LowHopLimitTest() {
    producer.send_command("register", "/site/app", &key);
    mesh.run_for(3s);
  }

  void send_low_interest() {
    low_client.send_interest({.name = name, .lifetime = 8s, .hop_limit = GetParam()});
  }

  void expect_data() {
    mesh.run_for(100ms);
    producer.send_bytes(sign_data({name}, key));
    mesh.run_for(1s);
    EXPECT_THAT(client.nacks, IsEmpty());
    EXPECT_THAT(client.data, SizeIs(1));
  }

  const Identity& key = *mesh.get_node(kCamera).get_config().identity;
  ndn::Name name = parse_name("/site/app/item");
  TestApplication producer{mesh.get_node(kCamera)};
  TestApplication client{mesh.get_node(kLastPole)};
  TestApplication low_client{mesh.get_node(kLastPole)};
};

TEST_P(LowHopLimitTest, DoesNotEndAnEarlierInterest) {
  client.send_interest({name});
  mesh.run_for(100ms);
  send_low_interest();
  expect_data();
}

TEST_P(LowHopLimitTest, DoesNotEndALaterInterest) {
  send_low_interest();
  client.send_interest({name});
  expect_data();
}

INSTANTIATE_TEST_SUITE_P(Limits, LowHopLimitTest, testing::Values(1, 2, 4));

}  // namespace
}  // namespace ridgecast::interest
