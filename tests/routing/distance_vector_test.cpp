#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "routing/router_mesh.hpp"

namespace ridgecast::routing::test {
namespace {

/// Adds `pole_count` poles on a circle, each in range of two others.
void add_ring(RouterMesh& mesh, int pole_count) {
  const double step = 2 * std::numbers::pi / pole_count;
  const double radius = 40 / std::sin(step / 2);
  for (int index = 0; index < pole_count; ++index) {
    mesh.add_pole({radius * std::cos(step * index), radius * std::sin(step * index)});
  }
}

/// Adds a publisher that is in range of only the first pole of a ring.
RouterNode& add_ring_publisher(RouterMesh& mesh) {
  return mesh.add_publisher({mesh.nodes[0].position.x + 70, 0});
}

/// Returns every next hop that `node` would use for `destination`, except neighbours that have
/// restarted and lost the session with `node`. Those drop its messages; see RestartLoopTest.
std::vector<Neighbor> list_next_hops(RouterMesh& mesh, RouterNode& node, NodeId destination) {
  std::vector<Neighbor> next_hops;
  if (!node.is_running()) return next_hops;
  while (const auto next_hop = node.get_router().select_next_hop(destination, {}, next_hops)) {
    next_hops.push_back(*next_hop);
  }
  std::erase_if(next_hops, [&](Neighbor next_hop) {
    return node.has_stale_session(mesh.get_node(next_hop.address));
  });
  return next_hops;
}

/// Returns true if the graph of all next hops to `destination` has a cycle.
bool has_loop(RouterMesh& mesh, NodeId destination) {
  std::map<Neighbor, std::vector<Neighbor>> graph;
  for (RouterNode& node : mesh.nodes)
    graph[node.to_neighbor()] = list_next_hops(mesh, node, destination);
  const auto is_sink = [&](const auto& entry) {
    return std::ranges::none_of(entry.second, [&](Neighbor next) { return graph.contains(next); });
  };
  while (std::erase_if(graph, is_sink) > 0) {
  }
  return !graph.empty();
}

bool wait_for_convergence(RouterMesh& mesh, Duration timeout) {
  return mesh.run_until([&] { return mesh.has_converged(); }, timeout);
}

TEST(DistanceVectorTest, LoadedGridConvergesAndThenUsesLittleAirtime) {
  RouterMesh mesh(kLoadedMesh);
  mesh.add_grid(20, 6);
  EXPECT_TRUE(wait_for_convergence(mesh, 5s));
  mesh.run_for(5s);
  mesh.take_peak_airtime();
  mesh.run_for(20s);
  EXPECT_LT(to_seconds(mesh.take_peak_airtime()) / 20, 0.015);
}

TEST(DistanceVectorTest, PublisherIsAdvertisedAndRetractedQuickly) {
  RouterMesh mesh(kLoadedMesh);
  mesh.add_grid(20, 4);
  mesh.run_for(6s);
  RouterNode& publisher = mesh.add_publisher({0, 70});
  EXPECT_TRUE(mesh.run_until([&] { return mesh.is_reachable_everywhere(publisher); }, 1s));
  mesh.run_for(2s);
  publisher.kill_router();
  EXPECT_TRUE(wait_for_convergence(mesh, 6s));
}

TEST(DistanceVectorTest, PublisherCarriesNoTransitTraffic) {
  RouterMesh mesh;
  RouterNode& left = mesh.add_pole({0, 0});
  RouterNode& publisher = mesh.add_publisher({80, 0});
  RouterNode& right = mesh.add_pole({160, 0});
  mesh.run_for(3s);
  EXPECT_EQ(publisher.get_router().list_routes().size(), 2);
  EXPECT_EQ(left.get_router().select_next_hop(right.get_id(), {}, {}), std::nullopt);
}

TEST(DistanceVectorTest, RoutesOverSixtyHops) {
  RouterMesh mesh({.broadcast_loss = 0.4, .unicast_loss = 0.1});
  mesh.add_chain(61);
  EXPECT_TRUE(wait_for_convergence(mesh, 20s));
  EXPECT_EQ(mesh.trace_path(mesh.nodes[0], mesh.nodes[60].get_id()).size(), 61);
}

TEST(DistanceVectorTest, SilenceReportSwitchesToAlternateAtOnce) {
  RouterMesh mesh;
  RouterNode& source = mesh.add_pole({0, 0});
  mesh.add_pole({60, 30});
  mesh.add_pole({60, -30});
  RouterNode& publisher = mesh.add_publisher({120, 0});
  mesh.run_for(2s);
  RouterNode& relay = *mesh.trace_path(source, publisher.get_id(), StreamId{1})[1];
  relay.kill_router();
  source.get_router().report_silence(relay.to_neighbor());
  EXPECT_EQ(mesh.trace_path(source, publisher.get_id(), StreamId{1}).back(), &publisher);
}

/// A ring of poles with a publisher beside pole 0. Pole 2 loses its only feasible next hop.
class StarvationTest : public testing::Test {
 protected:
  void SetUp() override {
    add_ring(mesh, 12);
    publisher = &add_ring_publisher(mesh);
    mesh.run_for(5s);
    mesh.nodes[1].kill_router();
    mesh.nodes[2].get_router().report_silence(mesh.nodes[1].to_neighbor());
  }
  bool wait_for_path(Duration timeout) {
    return mesh.run_until(
        [&] { return mesh.trace_path(mesh.nodes[2], publisher->get_id()).back() == publisher; },
        timeout);
  }

  RouterMesh mesh{kLoadedMesh};
  RouterNode* publisher = nullptr;
};

TEST_F(StarvationTest, SeqnoRequestOpensLongerPath) {
  EXPECT_TRUE(wait_for_path(1s));
  EXPECT_EQ(publisher->get_counter("routing.seqno_increases"), 1);
}

TEST_F(StarvationTest, PublisherRestartedElsewhereWithoutItsSeqnoLeavesNoStaleRoute) {
  ASSERT_TRUE(wait_for_path(5s));
  publisher->position.x = mesh.nodes[6].position.x - 70;
  publisher->start_router();
  EXPECT_TRUE(mesh.run_until([&] { return mesh.is_reachable_everywhere(*publisher); }, 1500ms));
}

/// A ring in which pole 2 is 3 hops from the origin one way, and 5 hops the other way.
class DetourTest : public testing::Test {
 protected:
  DetourTest() {
    add_ring(mesh, 6);
    origin = add_ring_publisher(mesh).get_id();
    mesh.run_for(3s);
  }
  std::size_t count_hops() {
    return mesh.trace_path(mesh.nodes[2], origin, StreamId{1}).size() - 1;
  }

  RouterMesh mesh;
  NodeId origin{};
};

TEST_F(DetourTest, LowBatteryDivertsTransitTraffic) {
  EXPECT_EQ(count_hops(), 3);
  mesh.nodes[1].get_router().set_battery_low(true);
  mesh.run_for(10s);
  EXPECT_EQ(count_hops(), 5);
  mesh.nodes[1].get_router().set_battery_low(false);
  mesh.run_for(10s);
  EXPECT_EQ(count_hops(), 3);
}

TEST_F(DetourTest, RepeatedSilenceMovesTrafficToLongerPathForAWhile) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(count_hops(), 3);
    mesh.nodes[2].get_router().report_silence(mesh.nodes[1].to_neighbor());
    mesh.run_for(300ms);
  }
  EXPECT_TRUE(mesh.run_until([&] { return count_hops() == 5; }, 2500ms));
  mesh.run_for(30s);
  EXPECT_EQ(count_hops(), 5);
  mesh.run_for(30s);
  EXPECT_EQ(count_hops(), 3);
}

TEST(DistanceVectorTest, CostIncreaseOnOnlyPathDoesNotInterruptIt) {
  RouterMesh mesh;
  mesh.add_chain(8);
  RouterNode& publisher = mesh.add_publisher({-60, 0});
  mesh.run_for(3s);
  mesh.nodes[2].get_router().set_battery_low(true);
  EXPECT_FALSE(mesh.run_until([&] { return !mesh.is_reachable_everywhere(publisher); }, 250ms));
}

TEST(DistanceVectorTest, CountersExplainMissingRoute) {
  RouterMesh mesh;
  RouterNode& pole = mesh.add_pole({});
  RouterNode& publisher = mesh.add_publisher({});
  pole.get_trust_store().revoke_key(publisher.get_id());
  mesh.run_for(2s);
  EXPECT_TRUE(pole.get_router().list_routes().empty());
  EXPECT_GT(pole.get_counter("drop.handshake_certificate"), 0);
}

class RandomFaultTest : public testing::TestWithParam<int> {
 protected:
  void inject_fault() {
    RouterNode& node = mesh.nodes[mesh.random.draw_index(mesh.nodes.size())];
    if (!node.is_running()) return node.set_paused(false);
    switch (mesh.random.draw_index(8)) {
      case 0:
        return node.kill_router();
      case 1:
        return node.start_router();
      case 2:
      case 3:
        return node.set_paused(true);
      case 4:
        return node.get_router().set_battery_low(mesh.random.draw_index(2) == 0);
      case 5:
        node.position = {300 * mesh.random.draw_fraction(), 150 * mesh.random.draw_fraction()};
        return;
      default:
        for (const NeighborInfo& info : node.get_router().list_neighbors()) {
          node.get_router().report_silence(info.neighbor);
        }
    }
  }

  RouterMesh mesh{{.seed = static_cast<std::uint64_t>(GetParam()),
                   .range_m = 75,
                   .broadcast_loss = 0.5,
                   .unicast_loss = 0.1,
                   .jitter = 30ms}};
};

TEST_P(RandomFaultTest, NextHopsNeverFormLoopAndRecover) {
  mesh.add_grid(7, 4);
  RouterNode& publisher = mesh.add_publisher({20, 20});
  std::vector<Position> positions;
  for (const RouterNode& node : mesh.nodes) positions.push_back(node.position);
  for (int step = 0; step < 1000; ++step) {
    if (step % 12 == 0) inject_fault();
    mesh.run_for(30ms);
    ASSERT_FALSE(has_loop(mesh, publisher.get_id())) << "step " << step;
    ASSERT_FALSE(has_loop(mesh, mesh.nodes[27].get_id())) << "step " << step;
  }
  for (std::size_t index = 0; index < positions.size(); ++index) {
    RouterNode& node = mesh.nodes[index];
    node.position = positions[index];
    node.set_paused(false);
    if (!node.is_running()) node.start_router();
  }
  mesh.run_for(10s);
  for (RouterNode& node : mesh.nodes) EXPECT_TRUE(mesh.is_reachable_everywhere(node));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(1, 9));

}  // namespace
}  // namespace ridgecast::routing::test
