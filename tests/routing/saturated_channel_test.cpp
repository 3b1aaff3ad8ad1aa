#include <gtest/gtest.h>

#include "routing/link_cost.hpp"
#include "routing/router_mesh.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::routing::test {
namespace {

/// Two poles, of which `peer` falls silent once the channel of `pole` has `saturation`.
struct SilentPeerSite {
  explicit SilentPeerSite(double saturation) {
    mesh.run_for(7s);
    pole.channel.saturation = saturation;
    start_probe_count = pole.get_counter("routing.probes");
    peer.kill_router();
  }

  std::uint64_t count_probes() { return pole.get_counter("routing.probes") - start_probe_count; }

  RouterMesh mesh;
  RouterNode& pole = mesh.add_pole({0, 0});
  RouterNode& peer = mesh.add_pole({50, 0});
  std::uint64_t start_probe_count = 0;
};

TEST(SaturatedChannelTest, MissedHellosStartProbesLater) {
  for (const double saturation : {0.0, 1.0}) {
    SilentPeerSite site(saturation);
    site.mesh.run_for(10s);
    EXPECT_EQ(site.count_probes() == 0, saturation == 1);
    site.mesh.run_for(20s);
    EXPECT_EQ(site.pole.get_counter("routing.neighbors_lost"), 1);
  }
}

TEST(SaturatedChannelTest, DeadNeighborIsDownAfterTheNeighborTimeout) {
  for (const double busy_ratio : {0.9, 0.995}) {
    for (const Duration request_time : {0s, 7s, 13s, 15s, 19s}) {
      SilentPeerSite site(1);
      site.pole.channel.recent_busy_ratio = busy_ratio;
      site.mesh.run_for(request_time);
      site.pole.get_router().expect_reply(site.peer.to_neighbor());
      site.pole.get_router().report_silence(site.peer.to_neighbor());
      site.mesh.run_for(kTuning.neighbor_timeout + 1ms - request_time);
      EXPECT_EQ(site.pole.get_counter("routing.neighbors_lost"), 1)
          << busy_ratio << ' ' << to_seconds(request_time);
      EXPECT_GE(site.count_probes(), kTuning.max_transmission_count - 1);
    }
  }
}

TEST(SaturatedChannelTest, LateReplyCausesNoSuspicion) {
  for (const double saturation : {0.0, 1.0}) {
    SilentPeerSite site(saturation);
    site.pole.get_router().expect_reply(site.peer.to_neighbor());
    site.mesh.run_for(3s);
    EXPECT_EQ(site.pole.get_counter("routing.suspicions"), saturation == 1 ? 0 : 1);
    site.mesh.run_for(3s);
    EXPECT_EQ(site.pole.get_counter("routing.suspicions"), 1);
  }
}

TEST(SaturatedChannelTest, RequestOnABusyChannelStartsProbesOnlyAfterMissedHellos) {
  for (const double busy_ratio : {0.5, 0.8}) {
    SilentPeerSite site(0);
    site.pole.channel.busy_ratio = busy_ratio;
    site.pole.channel.contenders.max_count = 72;
    site.pole.get_router().expect_reply(site.peer.to_neighbor());
    site.mesh.run_for(500ms);
    EXPECT_EQ(site.count_probes() == 0, busy_ratio == 0.8);
    site.mesh.run_for(6s);
    EXPECT_EQ(site.pole.get_counter("routing.neighbors_lost"), 1);
  }
}

TEST(SaturatedChannelTest, OnlyLinksIntoASaturatedAreaArePenalized) {
  const ChannelState channel{.busy_ratio = 0.95, .recent_busy_ratio = 0.95, .pause_ratio = 0.5};
  LinkCostEstimator interior({.unicast_mbps = 400});
  LinkCostEstimator boundary({.unicast_mbps = 400});
  const Cost nominal_cost = interior.get_cost();
  for (int second = 1; second < 30; ++second) {
    interior.record_channel(channel, 0.95, TimePoint(1s * second));
    boundary.record_channel(channel, 0.4, TimePoint(1s * second));
    interior.update_cost();
    boundary.update_cost();
  }
  EXPECT_EQ(interior.get_cost(), nominal_cost);
  EXPECT_GT(boundary.get_cost(), 7 * nominal_cost);
}

// It is expected to fail: see tests/open_bugs.cmake. The probes empty the control budget.
TEST(SaturatedChannelTest, ManyDeadNeighborsAreDownAfterTheNeighborTimeout) {
  RouterMesh mesh({.seed = get_test_seed(), .range_m = 200, .broadcast_mbps = 6});
  mesh.add_grid(8, 8);
  mesh.run_for(20s);
  for (RouterNode& node : mesh.nodes) {
    node.channel.recent_busy_ratio = node.channel.busy_ratio = 0.95;
    node.channel.saturation = 1;
  }
  mesh.run_for(10s);
  for (std::size_t index = 0; index < mesh.nodes.size(); ++index)
    if (index % 4 != 0) mesh.nodes[index].kill_router();
  mesh.run_for(kTuning.neighbor_timeout + 2s);
  std::size_t dead_count = 0;
  for (RouterNode& node : mesh.nodes) {
    if (!node.is_running()) continue;
    for (const NeighborInfo& info : node.get_router().list_neighbors())
      dead_count += !mesh.get_node(info.neighbor.address).is_running();
  }
  EXPECT_EQ(dead_count, 0);
}

}  // namespace
}  // namespace ridgecast::routing::test
