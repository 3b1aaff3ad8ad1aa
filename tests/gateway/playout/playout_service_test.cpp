#include "gateway/playout/playout_service.hpp"

#include <gmock/gmock.h>

#include "base/memory_storage.hpp"
#include "gateway/playout/thumbnail_fetch.hpp"
#include "gateway/playout/tuning.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::gateway {
namespace {

using ::testing::ElementsAre;

/// Records each call, which the test then completes.
class ScriptedConsumer final : public Consumer {
 public:
  struct Fetch {
    FetchRequest request;
    Callback<Segment> on_done;
  };

  MOCK_METHOD(OperationHandle, start_session, (const ndn::Name&, SessionObserver&), (override));
  MOCK_METHOD(OperationHandle, resolve_name, (const ndn::Name&, Duration, Callback<StreamPtr>),
              (override));
  MOCK_METHOD(OperationHandle, measure_replaced_feed,
              (StreamPtr, std::function<void(const StreamPtr&)>), (override));
  OperationHandle fetch_segment(FetchRequest request, Callback<Segment> on_done) override {
    fetches.push_back({std::move(request), std::move(on_done)});
    return std::make_unique<Operation>();
  }
  OperationHandle find_live_edge(StreamPtr, Duration, Callback<SegmentNumber> on_done) override {
    edge_queries.push_back(std::move(on_done));
    return std::make_unique<Operation>();
  }
  unsigned choose_layer_count(const StreamPtr&) override { return 3; }

  std::vector<Fetch> fetches;
  std::vector<Callback<SegmentNumber>> edge_queries;
};

Segment create_segment(std::size_t layer_count) {
  return {
      std::make_shared<Manifest>(Manifest{.layers = std::vector<Manifest::Layer>(kMaxLayerCount)}),
      std::vector<LayerPackets>(layer_count)};
}

class PlayoutServiceTest : public ::testing::Test {
 protected:
  /// Appends the layer count of the answer to `answers`, or 0 for an error.
  void request_segment(PlayerRequest request) {
    request.stream = stream;
    operations.push_back(service.fetch_segment(
        request, cell::plan_layers(request, std::nullopt), [this](const Result<Segment>& result) {
          answers.push_back(result ? result->layers.size() : 0);
        }));
    run_for(0s);
  }
  void request_live_edge() {
    operations.push_back(service.find_live_edge(stream, [this](const Result<SegmentNumber>& edge) {
      answers.push_back(edge.value_or(0));
    }));
    run_for(0s);
  }
  void complete_fetch(std::size_t index, const Result<Segment>& result) {
    consumer.fetches.at(index).on_done(result);
    run_for(0s);
  }
  void run_for(Duration duration) { scheduler.run_until(scheduler.now() + duration); }

  Scheduler scheduler;
  SeededRandom random{1};
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Environment environment{scheduler, random, storage, observer};
  ScriptedConsumer consumer;
  test::TestMesh mesh;
  PlayoutService service{environment, consumer,
                         mesh.get_node(mesh.add_node(NodeRole::phone)).get_transport(), nullptr};
  std::shared_ptr<Stream> stream = std::make_shared<Stream>();
  std::vector<OperationHandle> operations;
  std::vector<std::size_t> answers;
};

TEST_F(PlayoutServiceTest, StartsWithAnUrgentBaseLayerThenPrefetchesTheChosenLayers) {
  request_segment({.segment = 7});
  EXPECT_EQ(consumer.fetches.at(0).request.layer_count, 1);
  EXPECT_TRUE(consumer.fetches.at(0).request.is_urgent);
  complete_fetch(0, create_segment(1));
  ASSERT_EQ(consumer.fetches.size(), 3);
  EXPECT_EQ(consumer.fetches[2].request.segment, 9);
  EXPECT_EQ(consumer.fetches[2].request.layer_count, 3);

  complete_fetch(1, create_segment(3));
  request_segment({.segment = 8});
  EXPECT_THAT(answers, ElementsAre(1, 3));
}

TEST_F(PlayoutServiceTest, PlayersShareOneFetchAndEachKeepsItsOwnLimits) {
  request_segment({.enhancement_timeout = 5s});
  request_segment({.enhancement_timeout = 1s});
  request_segment({.max_layer_count = 1, .enhancement_timeout = 5s});
  ASSERT_EQ(consumer.fetches.size(), 1);
  consumer.fetches[0].request.on_progress(create_segment(2));
  run_for(999ms);
  EXPECT_THAT(answers, ElementsAre(1));
  run_for(1ms);
  complete_fetch(0, create_segment(3));
  EXPECT_THAT(answers, ElementsAre(1, 2, 3));
}

TEST_F(PlayoutServiceTest, AFailedFetchIsRepeatedForTheNextRequest) {
  request_segment({});
  complete_fetch(0, make_error(ErrorCode::no_route, ""));
  request_segment({});
  complete_fetch(1, create_segment(1));
  EXPECT_THAT(answers, ElementsAre(0, 1));
}

TEST_F(PlayoutServiceTest, ARequestEndsByItsDeadlineWhenAnotherRestartsItsFetch) {
  request_segment({});
  run_for(9s);
  request_segment({.enhancement_timeout = 5s});
  run_for(1s);
  EXPECT_THAT(answers, ElementsAre(0));
}

TEST_F(PlayoutServiceTest, AnAbandonedRequestGetsNoAnswer) {
  request_segment({});
  operations.clear();
  complete_fetch(0, create_segment(1));
  EXPECT_TRUE(answers.empty());
}

TEST_F(PlayoutServiceTest, ABaseLayerAloneIsPrefetchedOnlyForARunningFeed) {
  request_segment({.segment = 0, .max_layer_count = 1});
  complete_fetch(0, create_segment(1));
  EXPECT_EQ(consumer.fetches.size(), 3);
  stream->segment_count = 100;
  request_segment({.segment = 50, .max_layer_count = 1});
  complete_fetch(3, create_segment(1));
  EXPECT_EQ(consumer.fetches.size(), 4);
}

TEST_F(PlayoutServiceTest, NothingIsPrefetchedPastTheEndOfAClip) {
  stream->segment_count = 2;
  request_segment({});
  complete_fetch(0, create_segment(1));
  EXPECT_EQ(consumer.fetches.size(), 2);
}

TEST_F(PlayoutServiceTest, AFullFetchTableStillServesRequests) {
  for (SegmentNumber segment = 1000; segment < 1300; ++segment)
    request_segment({.segment = segment});
  request_segment({});
  complete_fetch(300, create_segment(1));
  EXPECT_THAT(answers, ElementsAre(1));
  EXPECT_EQ(environment.counters.get_value("drop.gateway_prefetch_table_full"), 1);
}

TEST_F(PlayoutServiceTest, LiveEdgeQueriesAreMergedAndArrivalsAdvanceTheEdge) {
  request_live_edge();
  request_live_edge();
  consumer.edge_queries.at(0)(40);
  request_segment({.segment = 41});
  run_for(1900ms);
  complete_fetch(0, create_segment(1));
  run_for(1s);
  request_live_edge();
  EXPECT_THAT(answers, ElementsAre(40, 40, 1, 41));
  EXPECT_EQ(consumer.edge_queries.size(), 1);

  run_for(20s);
  request_live_edge();
  consumer.edge_queries.at(1)(51);
  run_for(0s);
  EXPECT_EQ(answers.back(), 51);
}

TEST_F(PlayoutServiceTest, TheLivePositionStopsSoonAfterTheNewestSegmentAndQueriesTheEdge) {
  stream->kind = StreamKind::live;
  run_for(1min);
  const TimePoint published_at = scheduler.now();
  const auto estimate_position = [&] {
    return service.get_live_edges().estimate_live_position(stream, 9, published_at);
  };
  run_for(500ms);
  EXPECT_EQ(estimate_position(), 20'500ms);
  EXPECT_TRUE(consumer.edge_queries.empty());
  run_for(9500ms);
  EXPECT_EQ(estimate_position(), 20s + kTuning.max_edge_age);
  consumer.edge_queries.at(0)(14);
  EXPECT_EQ(estimate_position(), 30s);
}

TEST_F(PlayoutServiceTest, ALiveThumbnailIsABaseLayerThatAllGatewaysShare) {
  stream->kind = StreamKind::live;
  operations.push_back(fetch_thumbnail_segment(consumer, mesh.get_node(0).get_directory(),
                                               service.get_live_edges(), stream,
                                               [](const Result<Segment>&) {}));
  consumer.edge_queries.at(0)(3 * kTuning.thumbnail_interval - 1);
  run_for(0s);
  const FetchRequest& request = consumer.fetches.at(0).request;
  EXPECT_EQ(request.segment, 2 * kTuning.thumbnail_interval);
  EXPECT_EQ(request.layer_count, 1);
  EXPECT_EQ(request.purpose, Purpose::transfer);
}

TEST_F(PlayoutServiceTest, ALiveThumbnailQueriesTheEdgeOnlyOnceItsSegmentMayHaveChanged) {
  stream->kind = StreamKind::live;
  const auto fetch_thumbnail = [&] {
    operations.push_back(fetch_thumbnail_segment(consumer, mesh.get_node(0).get_directory(),
                                                 service.get_live_edges(), stream,
                                                 [](const Result<Segment>&) {}));
  };
  fetch_thumbnail();
  consumer.edge_queries.at(0)(3 * kTuning.thumbnail_interval - 5);
  run_for(9s);
  fetch_thumbnail();
  EXPECT_EQ(consumer.edge_queries.size(), 1);
  EXPECT_EQ(consumer.fetches.at(1).request.segment, 2 * kTuning.thumbnail_interval);
  run_for(1s);
  fetch_thumbnail();
  EXPECT_EQ(consumer.edge_queries.size(), 2);
}

TEST_F(PlayoutServiceTest, RequestsTheNextSegmentsWhileAnUrgentOneIsSlow) {
  request_segment({.segment = 3});
  run_for(400ms);
  EXPECT_EQ(consumer.fetches.size(), 1);
  run_for(200ms);
  ASSERT_EQ(consumer.fetches.size(), 3);
  EXPECT_EQ(consumer.fetches[1].request.segment, 4);
}

}  // namespace
}  // namespace ridgecast::gateway
