// Pauses of enhancement layers between whole nodes.

#include <gmock/gmock.h>

#include "link/link_layer.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Node 0 publishes, and nodes 1 to kLastPole form a chain.
class PauseTest : public testing::Test {
 protected:
  static constexpr std::size_t kLastPole = 6;

  PauseTest() {
    mesh.add_chain(kLastPole);
    mesh.run_for(5s);
    clip = mesh.publish_clip(0, "/site/clip", {make_payloads(1), make_payloads(2)});
  }

  /// The last pole fetches a segment for 3 s, and receives none of its symbols.
  OperationHandle start_starved_fetch(Purpose purpose = Purpose::playback) {
    mesh.frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
      return receiver != kLastPole ||
             find_first_message_type(decode_frame(wire).value()) != MessageType::block_symbol;
    };
    return mesh.get_node(kLastPole).get_consumer().fetch_segment(
        {.stream = clip, .purpose = purpose, .timeout = 3s}, [](const auto&) {});
  }

  /// Returns how long pole 4 takes to serve `layer_count` layers to pole 5.
  Duration measure_fetch_time(unsigned layer_count) {
    const TimePoint start = mesh.scheduler.now();
    const FetchRequest request{
        .stream = clip, .segment = 1, .layer_count = layer_count, .timeout = 5s};
    EXPECT_EQ(mesh.fetch_segment(5, request).value().layers.size(), layer_count);
    return mesh.scheduler.now() - start;
  }

  /// Returns the nodes that have ever paused their backbone radio.
  std::vector<std::size_t> list_paused_nodes() {
    std::vector<std::size_t> nodes;
    for (std::size_t node = 0; node <= kLastPole; ++node) {
      Face& face = mesh.get_node(node).get_link_layer().get_face(0);
      if (face.get_pause().get_end() > TimePoint{}) nodes.push_back(node);
    }
    return nodes;
  }

  TestMesh mesh;
  StreamPtr clip;
};

TEST_F(PauseTest, LateBaseLayerPausesThreeHopsLongBeforeItsDeadline) {
  const OperationHandle fetch = start_starved_fetch();
  mesh.run_for(600ms);
  EXPECT_THAT(list_paused_nodes(), IsEmpty());
  mesh.run_for(700ms);
  EXPECT_THAT(list_paused_nodes(), ElementsAre(3, 4, 5, 6));
  mesh.run_for(5s);
  EXPECT_THAT(list_paused_nodes(), ElementsAre(3, 4, 5, 6));
}

TEST_F(PauseTest, PauseHoldsOnlyEnhancementLayersAndEnds) {
  const OperationHandle fetch = start_starved_fetch();
  mesh.run_for(1s);
  EXPECT_LT(measure_fetch_time(1), 200ms);
  const Duration fetch_time = measure_fetch_time(2);
  EXPECT_GT(fetch_time, 2s);
  EXPECT_LT(fetch_time, 3200ms);
}

TEST_F(PauseTest, WaitingViewerPausesItsWholePathButNotForLong) {
  mesh.frame_filter = [](std::size_t sender, std::size_t, Bytes& wire) {
    return sender != 1 || classify_frame(decode_frame(wire).value()) != TrafficClass::data;
  };
  const StreamPtr other_clip = mesh.publish_clip(0, "/site/other", {make_payloads(3)});
  mesh.run_for(5s);
  const OperationHandle fetch = mesh.get_node(kLastPole).get_consumer().fetch_segment(
      {.stream = other_clip, .timeout = 8s, .is_urgent = true}, [](const auto&) {});
  mesh.run_for(600ms);
  EXPECT_THAT(list_paused_nodes(), testing::IsSupersetOf({2, 3, 4, 5, 6}));
  mesh.run_for(4s);
  EXPECT_LT(mesh.get_node(kLastPole).get_link_layer().get_face(0).get_pause().get_end(),
            mesh.scheduler.now());
}

TEST_F(PauseTest, LateTransferCausesNoPause) {
  const OperationHandle fetch = start_starved_fetch(Purpose::transfer);
  mesh.run_for(4s);
  EXPECT_THAT(list_paused_nodes(), IsEmpty());
}

TEST_F(PauseTest, UnpublishedSegmentsCauseNoPause) {
  const auto feed = mesh.start_publication(0, "/site/live", StreamKind::live);
  feed->append_segment(make_payloads(3));
  mesh.run_for(5s);
  FetchRequest request{.stream = feed->get_status().stream, .segment = 20, .timeout = 2s};
  EXPECT_EQ(mesh.fetch_segment(kLastPole, request).error().code, ErrorCode::timeout);
  ASSERT_TRUE(mesh.fetch_segment(kLastPole, {.stream = request.stream}));
  EXPECT_EQ(mesh.fetch_segment(kLastPole, request).error().code, ErrorCode::timeout);
  mesh.run_for(5s);
  request.segment = 1;
  EXPECT_EQ(mesh.fetch_segment(kLastPole, request).error().code, ErrorCode::timeout);
  EXPECT_THAT(list_paused_nodes(), IsEmpty());
}

TEST_F(PauseTest, SegmentThatNeverBeginsToArriveCausesNoLastingPause) {
  mesh.frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver != kLastPole ||
           classify_frame(decode_frame(wire).value()) != TrafficClass::data;
  };
  for (int second = 0; second < 25; ++second)
    ASSERT_FALSE(mesh.fetch_segment(kLastPole, {.stream = clip, .timeout = 1s}));
  const OperationHandle fetch = mesh.get_node(kLastPole).get_consumer().fetch_segment(
      {.stream = clip, .timeout = 2s}, [](const auto&) {});
  mesh.run_for(1s);
  EXPECT_LT(measure_fetch_time(2), 200ms);
}

TEST_F(PauseTest, MalformedAirtimeReportIsDropped) {
  mesh.get_node(1).get_router().set_airtime_report(0, Bytes{255}, true);
  mesh.run_for(100ms);
  EXPECT_GE(mesh.get_counter(2, "drop.malformed_airtime_report"), 1);
  EXPECT_THAT(list_paused_nodes(), IsEmpty());
}

}  // namespace
}  // namespace ridgecast::test
