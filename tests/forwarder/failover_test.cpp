// A node leaves a link, pole or peer that answers but cannot deliver.

#include <gtest/gtest.h>

#include "link/frame.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

class FailoverTest : public testing::Test {
 protected:
  std::size_t add_node(NodeRole role, const std::vector<std::size_t>& neighbors) {
    const std::size_t node = mesh.add_node(role, {.custody_bytes = 0});
    for (const std::size_t neighbor : neighbors) mesh.set_link(node, neighbor);
    return node;
  }

  void publish_clip() {
    mesh.run_for(8s);
    const std::vector<Bytes> payloads = make_payloads(0, {40000, 40000, 40000, 40000});
    stream = mesh.publish_clip(camera, "/site/clip", {payloads, payloads});
    mesh.run_for(20s);
    for (const std::size_t pole : {root, left, right})
      mesh.get_node(pole).get_transport().clear_cache();
  }

  std::size_t count_fetched_layers(std::size_t node, SegmentNumber number,
                                   unsigned layer_count = kMaxLayerCount) {
    const Result<Segment> segment = mesh.fetch_segment(node, {.stream = stream,
                                                              .segment = number,
                                                              .layer_count = layer_count,
                                                              .purpose = Purpose::transfer});
    return segment ? segment->layers.size() : 0;
  }

  void drop_large_frames(std::size_t sender, std::size_t receiver) {
    mesh.frame_filter = [=](std::size_t from, std::size_t to, Bytes& wire) {
      return from != sender || to != receiver || wire.size() <= 1200;
    };
  }

  static bool is_symbol(const Bytes& wire) {
    return find_first_message_type(decode_frame(wire).value()) == MessageType::block_symbol;
  }

  std::size_t find_next_hop(std::size_t pole) {
    const RouteInfo route = mesh.get_node(pole).get_router().find_route(stream->origin).value();
    return static_cast<std::size_t>(route.next_hop.address);
  }

  std::size_t find_pole(std::size_t phone) {
    return static_cast<std::size_t>(mesh.get_node(phone).get_router().find_pole().value().address);
  }

  TestMesh mesh;
  std::size_t camera = mesh.add_node(NodeRole::publisher);
  std::size_t root = add_node(NodeRole::relay, {camera});
  std::size_t left = add_node(NodeRole::relay, {root});
  std::size_t right = add_node(NodeRole::relay, {root});
  StreamPtr stream;
};

TEST_F(FailoverTest, PoleLeavesALinkThatDropsLargeFrames) {
  const std::size_t pole = add_node(NodeRole::relay, {left, right});
  publish_clip();
  mesh.get_node(pole).get_transport().clear_cache();
  drop_large_frames(find_next_hop(pole), pole);
  EXPECT_EQ(count_fetched_layers(pole, 0), kMaxLayerCount);
  const TimePoint start = mesh.scheduler.now();
  EXPECT_EQ(count_fetched_layers(pole, 1), kMaxLayerCount);
  EXPECT_LT(mesh.scheduler.now() - start, 1s);
}

TEST_F(FailoverTest, PoleThatHasTheBaseLayerLeavesALinkThatDropsLargeFrames) {
  const std::size_t pole = add_node(NodeRole::relay, {left, right});
  publish_clip();
  mesh.get_node(pole).get_transport().clear_cache();
  ASSERT_EQ(count_fetched_layers(pole, 0, 1), 1);
  drop_large_frames(find_next_hop(pole), pole);
  EXPECT_EQ(count_fetched_layers(pole, 0), kMaxLayerCount);
}

TEST_F(FailoverTest, PoleDoesNotBlameANeighborThatWaitsForEnhancementLayers) {
  const std::size_t viewer = add_node(NodeRole::relay, {left});
  publish_clip();
  mesh.get_node(viewer).get_transport().clear_cache();
  ASSERT_EQ(count_fetched_layers(viewer, 0, 1), 1);
  drop_large_frames(root, left);
  EXPECT_LT(count_fetched_layers(viewer, 0), kMaxLayerCount);
  EXPECT_GT(mesh.get_counter(left, "forwarder.delivery_failed"), 0);
  EXPECT_EQ(mesh.get_counter(viewer, "forwarder.delivery_failed"), 0);
}

TEST_F(FailoverTest, PoleTakesALongerPathThanALinkThatDropsLargeFrames) {
  const std::size_t detour = add_node(NodeRole::relay, {add_node(NodeRole::relay, {right})});
  mesh.set_link(left, detour);
  const std::size_t viewer = add_node(NodeRole::relay, {left});
  publish_clip();
  mesh.get_node(viewer).get_transport().clear_cache();
  drop_large_frames(root, left);
  EXPECT_EQ(count_fetched_layers(viewer, 0), kMaxLayerCount);
  EXPECT_EQ(count_fetched_layers(viewer, 1), kMaxLayerCount);
  EXPECT_EQ(mesh.get_counter(viewer, "forwarder.delivery_failed"), 0);
}

TEST_F(FailoverTest, PoleLeavesANeighborWhoseSymbolsAreAllCorrupt) {
  const std::size_t pole = add_node(NodeRole::relay, {left, right});
  publish_clip();
  mesh.get_node(pole).get_transport().clear_cache();
  const std::size_t parent = find_next_hop(pole);
  mesh.frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    if (sender == parent && is_symbol(wire)) wire.back() ^= 1;
    return true;
  };
  EXPECT_EQ(count_fetched_layers(pole, 0), kMaxLayerCount);
}

TEST_F(FailoverTest, ForgedSymbolsDoNotDivertRequestsFromAnHonestPole) {
  const std::size_t pole = add_node(NodeRole::relay, {left, right});
  publish_clip();
  mesh.get_node(pole).get_transport().clear_cache();
  const std::size_t parent = find_next_hop(pole);
  std::size_t diverted_count = 0;
  std::size_t symbol_count = 0;
  // The receiver cannot tell an altered symbol from one that another device has sent.
  mesh.frame_filter = [&](std::size_t sender, std::size_t receiver, Bytes& wire) {
    if (receiver != pole || !is_symbol(wire)) return true;
    diverted_count += sender != parent ? 1 : 0;
    if (++symbol_count % 7 == 0) wire.back() ^= 1;
    return true;
  };
  for (const SegmentNumber segment : {0, 1})
    EXPECT_EQ(count_fetched_layers(pole, segment), kMaxLayerCount);
  EXPECT_GT(mesh.get_counter(pole, "drop.verification_failed"), 4);
  EXPECT_EQ(diverted_count, 0);
}

TEST_F(FailoverTest, PhoneLeavesAPoleThatHasLostItsBackbone) {
  const std::size_t phone = add_node(NodeRole::phone, {left, right});
  publish_clip();
  ASSERT_EQ(count_fetched_layers(phone, 0), kMaxLayerCount);
  mesh.set_link(root, find_pole(phone), 1);
  mesh.run_for(5s);
  EXPECT_EQ(count_fetched_layers(phone, 1), kMaxLayerCount);
}

TEST_F(FailoverTest, PhoneGetsNoRouteAndSettlesIfNoPoleReachesTheSegment) {
  const std::size_t phone = add_node(NodeRole::phone, {left, right});
  publish_clip();
  mesh.kill_node(camera);
  mesh.run_for(5s);
  const TimePoint start = mesh.scheduler.now();
  while (mesh.scheduler.now() < start + 30s)
    ASSERT_EQ(mesh.fetch_segment(phone, {.stream = stream}).error().code, ErrorCode::no_route);
  EXPECT_LE(mesh.get_counter(phone, "routing.attachments"), 1 + 2 * 3);  // Two in 10 s.
}

/// The phone's pole works, the other in range has no backbone, and no pole can get `missing_clip`.
class CutOffPoleTest : public FailoverTest {
 protected:
  CutOffPoleTest() {
    const std::size_t other_camera = mesh.add_node(NodeRole::publisher);
    mesh.set_link(other_camera, root);
    publish_clip();
    const std::vector<Bytes> payloads = make_payloads(0, {900, 900, 900, 900});
    stream = mesh.publish_clip(camera, "/site/long", std::vector(kSegmentCount, payloads));
    missing_clip = mesh.publish_clip(other_camera, "/site/missing", {payloads});
    mesh.run_for(10s);
    EXPECT_TRUE(mesh.resolve_name(phone, "/site/missing"));
    mesh.kill_node(other_camera);
    EXPECT_EQ(count_fetched_layers(phone, 0), kMaxLayerCount);
    working_pole = find_pole(phone);
    mesh.set_link(root, working_pole == left ? right : left, 1);
    mesh.run_for(15s);
    for (const std::size_t pole : {root, left, right})
      mesh.get_node(pole).get_transport().clear_cache();
  }

  void expect_no_route() {
    const Result<Segment> segment = mesh.fetch_segment(phone, {.stream = missing_clip});
    ASSERT_FALSE(segment);
    EXPECT_EQ(segment.error().code, ErrorCode::no_route);
  }

  static constexpr SegmentNumber kSegmentCount = 20;
  std::size_t phone = add_node(NodeRole::phone, {left, right});
  std::size_t working_pole = 0;
  StreamPtr missing_clip;
};

TEST_F(CutOffPoleTest, MissingClipDoesNotMoveAViewerOfAnotherStream) {
  const std::uint64_t attachment_count = mesh.get_counter(phone, "routing.attachments");
  OperationHandle request;
  for (SegmentNumber segment = 1; segment < kSegmentCount; ++segment) {
    ASSERT_TRUE(mesh.fetch_segment(
        phone, {.stream = stream, .segment = segment, .purpose = Purpose::playback}));
    if (segment % 4 == 1) {
      request = mesh.get_node(phone).get_transport().fetch_segment(
          {.stream = missing_clip, .purpose = Purpose::transfer}, [](const Result<Segment>&) {});
    }
    mesh.run_for(kSegmentDuration);
  }
  EXPECT_EQ(mesh.get_counter(phone, "routing.attachments"), attachment_count);
}

TEST_F(CutOffPoleTest, DownloadSucceedsAfterBothPolesHaveRefusedAnotherClip) {
  for (SegmentNumber segment = 1; segment < kSegmentCount; ++segment) {
    expect_no_route();
    ASSERT_EQ(count_fetched_layers(phone, segment), kMaxLayerCount) << segment;
  }
}

TEST_F(CutOffPoleTest, PhoneReturnsToItsPoleAfterBothHaveRefused) {
  expect_no_route();
  EXPECT_EQ(find_pole(phone), working_pole);
}

TEST_F(FailoverTest, DownloadLeavesPeersThatHaveOnlyTheBaseLayer) {
  const std::size_t base_holder = add_node(NodeRole::phone, {left});
  const std::size_t other_base_holder = add_node(NodeRole::phone, {left, base_holder});
  const std::size_t full_holder = add_node(NodeRole::phone, {left});
  publish_clip();
  for (const std::size_t holder : {base_holder, other_base_holder, full_holder})
    ASSERT_TRUE(mesh.resolve_name(holder, "/site/clip"));
  for (const std::size_t holder : {base_holder, other_base_holder}) {
    ASSERT_EQ(count_fetched_layers(holder, 0, 1), 1);
    ASSERT_EQ(count_fetched_layers(holder, 1, 1), 1);
  }
  ASSERT_EQ(count_fetched_layers(full_holder, 1), kMaxLayerCount);
  mesh.kill_node(left);
  mesh.run_for(5s);
  const std::size_t phone = add_node(NodeRole::phone, {base_holder, other_base_holder});
  ASSERT_EQ(count_fetched_layers(phone, 0, 1), 1);
  mesh.set_link(phone, full_holder);
  EXPECT_EQ(count_fetched_layers(phone, 1), kMaxLayerCount);
}

}  // namespace
}  // namespace ridgecast::test
