#include "baselines/baselines.hpp"

#include <gmock/gmock.h>

#include "support/test_mesh.hpp"

namespace ridgecast {
namespace {

/// A publisher and five poles in a chain. No pole takes custody, so each fetch crosses every hop.
class BaselineTest : public testing::Test {
 protected:
  static constexpr std::size_t kLastPole = 5;

  BaselineTest() {
    add_node(NodeRole::publisher);
    while (add_node(NodeRole::relay) < kLastPole) {
    }
    set_loss(0);
    mesh.run_for(8s);
  }

  std::size_t add_node(NodeRole role) {
    NodeConfig config;
    if (role == NodeRole::relay) config.custody_bytes = 0;
    return mesh.add_node(role, config, create_strategy("ndn").value());
  }
  void set_loss(double loss_ratio) {
    for (std::size_t index = 0; index < kLastPole; ++index)
      mesh.set_link(index, index + 1, loss_ratio);
  }

  test::TestMesh mesh;
};

TEST_F(BaselineTest, IsNoSlowerThanNfdOverFiveHops) {
  constexpr SegmentNumber kTrialCount = 5;
  const auto payloads = test::make_payloads(1, {250'000, 1, 1, 1});
  const StreamPtr stream = mesh.publish_clip(0, "/site/clip", {3 * kTrialCount, payloads});
  SegmentNumber number = 0;
  // NFD 24.07 with link reliability and a window of 64, at 2 ms a hop.
  for (const auto& [loss_ratio, nfd_seconds] : {std::pair{0.05, 0.36}, {0.2, 1.31}, {0.4, 3.31}}) {
    set_loss(loss_ratio);
    const TimePoint start = mesh.scheduler.now();
    for (SegmentNumber trial = 0; trial < kTrialCount; ++trial) {
      const auto segment = mesh.fetch_segment(kLastPole, {stream, number++, 1});
      EXPECT_EQ(assemble_layer(segment.value(), 0), payloads[0]);
    }
    const double seconds = to_seconds(mesh.scheduler.now() - start) / kTrialCount;
    RecordProperty("seconds_at_loss_" + std::to_string(loss_ratio), std::to_string(seconds));
    EXPECT_LE(seconds, nfd_seconds) << loss_ratio;
  }
}

TEST_F(BaselineTest, PoleMergesTheRequestsOfPhonesForALiveSegment) {
  const auto camera = mesh.start_publication(0, "/site/live", StreamKind::live);
  ASSERT_TRUE(camera->append_segment(test::make_payloads(1)));
  mesh.run_for(2s);
  std::vector<OperationHandle> fetches;
  std::size_t layer_count = 0;
  for (int count = 0; count < 5; ++count) {
    const std::size_t phone = add_node(NodeRole::phone);
    mesh.set_link(kLastPole, phone);
    fetches.push_back(mesh.get_node(phone).get_consumer().fetch_segment(
        {mesh.resolve_name(phone, "/site/live").value(), 1},
        [&](const Result<Segment>& segment) { layer_count += segment.value().layers.size(); }));
  }
  std::size_t backbone_bytes = 0;
  mesh.frame_filter = [&](std::size_t sender, std::size_t receiver, Bytes& wire) {
    if (sender == kLastPole - 1 && receiver == kLastPole) backbone_bytes += wire.size();
    return true;
  };
  ASSERT_TRUE(camera->append_segment(test::make_payloads(2, {10'000, 10'000, 10'000, 70'000})));
  EXPECT_TRUE(mesh.run_until([&] { return layer_count == 5 * kMaxLayerCount; }, 2s));
  EXPECT_LT(backbone_bytes, 150'000);
}

TEST_F(BaselineTest, RecoversFromAlteredPackets) {
  const auto payloads = test::make_payloads(1);
  const StreamPtr stream = mesh.publish_clip(0, "/site/clip", {payloads});
  mesh.frame_filter = [&](std::size_t sender, std::size_t, Bytes& wire) {
    if (sender == 2 && mesh.random.draw_index(10) == 0) wire[wire.size() / 2] ^= 1;
    return true;
  };
  const Segment segment = mesh.fetch_segment(kLastPole, {stream}).value();
  ASSERT_EQ(segment.layers.size(), kMaxLayerCount);
  EXPECT_EQ(assemble_layer(segment, 3), payloads[3]);
  EXPECT_GT(mesh.get_counter(3, "drop.verification_failed"), 0);
}

TEST(StrategyTest, UnknownNameListsTheChoices) {
  EXPECT_THAT(create_strategy("tcp").error().message, testing::HasSubstr("ridgecast, ndn or cdn"));
}

}  // namespace
}  // namespace ridgecast
