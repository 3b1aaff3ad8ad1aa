#include "forwarder/base_distress.hpp"

#include <gmock/gmock.h>

#include "link/messages.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Node 0 publishes, and nodes 1 to kLastPole form a chain.
class BaseDistressTest : public testing::Test {
 protected:
  static constexpr std::size_t kLastPole = 6;

  BaseDistressTest() {
    mesh.add_chain(kLastPole);
    mesh.run_for(5s);
    clip = mesh.publish_clip(0, "/site/clip", {make_payloads(1), make_payloads(2)});
  }

  OperationHandle start_fetch(std::size_t node, const FetchRequest& request) {
    return mesh.get_node(node).get_consumer().fetch_segment(request, [](const auto&) {});
  }

  /// The last pole fetches a segment for 3 s, and receives none of its symbols.
  OperationHandle start_starved_fetch(Purpose purpose = Purpose::playback) {
    mesh.frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
      return receiver != kLastPole ||
             find_first_message_type(decode_frame(wire).value()) != MessageType::block_symbol;
    };
    return start_fetch(kLastPole, {.stream = clip, .purpose = purpose, .timeout = 3s});
  }

  /// Returns how long pole 3, three hops from the last, takes to serve `layer_count` layers.
  Duration measure_download_time(unsigned layer_count) {
    const TimePoint start = mesh.scheduler.now();
    const FetchRequest request{
        .stream = clip, .segment = 1, .layer_count = layer_count, .purpose = Purpose::transfer};
    EXPECT_EQ(mesh.fetch_segment(4, request).value().layers.size(), layer_count);
    return mesh.scheduler.now() - start;
  }

  std::uint64_t get_pause_count(std::size_t node) {
    return mesh.get_counter(node, "forwarder.enhancement_pauses");
  }

  std::vector<std::size_t> list_paused_nodes() {
    std::vector<std::size_t> nodes;
    for (std::size_t node = 0; node <= kLastPole; ++node) {
      if (get_pause_count(node) > 0) nodes.push_back(node);
    }
    return nodes;
  }

  TestMesh mesh;
  StreamPtr clip;
};

TEST_F(BaseDistressTest, LateBaseLayerPausesThreeHopsLongBeforeItsDeadline) {
  for (std::size_t pole = 3; pole < kLastPole; ++pole) mesh.set_link(pole, pole + 1, 0.4);
  const OperationHandle fetch = start_starved_fetch();
  mesh.run_for(700ms);
  EXPECT_THAT(list_paused_nodes(), IsEmpty());
  mesh.run_for(500ms);
  EXPECT_THAT(list_paused_nodes(), ElementsAre(3, 4, 5, 6));
}

TEST_F(BaseDistressTest, PauseCoversTwoHopsInADenseMesh) {
  for (int count = 0; count < 7; ++count) mesh.set_link(kLastPole, mesh.add_node(NodeRole::relay));
  mesh.run_for(5s);
  const OperationHandle fetch = start_starved_fetch();
  mesh.run_for(1500ms);
  EXPECT_THAT(list_paused_nodes(), ElementsAre(4, 5, 6));
}

TEST_F(BaseDistressTest, LargeMeshPausesLaterAndOneHop) {
  for (int count = 0; count < 30; ++count) mesh.set_link(1, mesh.add_node(NodeRole::relay));
  mesh.run_for(5s);
  const OperationHandle fetch = start_starved_fetch();
  mesh.run_for(1500ms);
  EXPECT_THAT(list_paused_nodes(), IsEmpty());
  mesh.run_for(1s);
  EXPECT_THAT(list_paused_nodes(), ElementsAre(5, 6));
}

TEST_F(BaseDistressTest, PauseHoldsOnlyEnhancementLayersAndEnds) {
  const OperationHandle fetch = start_starved_fetch();
  mesh.run_for(1s);
  EXPECT_LT(measure_download_time(1), 200ms);
  const Duration time = measure_download_time(2);
  EXPECT_GT(time, 2s);
  EXPECT_LT(time, 2s + BaseDistress::kMaxPause + 200ms);
}

TEST_F(BaseDistressTest, LateTransferCausesNoPause) {
  const OperationHandle fetch = start_starved_fetch(Purpose::transfer);
  mesh.run_for(4s);
  EXPECT_THAT(list_paused_nodes(), IsEmpty());
}

TEST_F(BaseDistressTest, UnpublishedSegmentsCauseNoPause) {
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

TEST_F(BaseDistressTest, PausesForASegmentThatNeverArrivesAreLimited) {
  mesh.frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver != kLastPole ||
           classify_frame(decode_frame(wire).value()) != TrafficClass::data;
  };
  for (int second = 0; second < 25; ++second)
    ASSERT_FALSE(mesh.fetch_segment(kLastPole, {.stream = clip, .timeout = 1s}));
  EXPECT_THAT(list_paused_nodes(), ElementsAre(3, 4, 5, 6));
  const OperationHandle fetch = start_fetch(kLastPole, {.stream = clip, .timeout = 2s});
  mesh.run_for(1s);
  EXPECT_LT(measure_download_time(2), 200ms);
}

TEST_F(BaseDistressTest, MalformedAlertIsDropped) {
  mesh.get_node(1).get_router().broadcast_alert(0, Bytes{255});
  mesh.run_for(100ms);
  EXPECT_EQ(mesh.get_counter(2, "drop.malformed_alert"), 1);
  EXPECT_THAT(list_paused_nodes(), IsEmpty());
}

}  // namespace
}  // namespace ridgecast::test
