#include "routing/stream_trees.hpp"

#include <gtest/gtest.h>

#include "link/site_limits.hpp"
#include "routing/test_tree.hpp"

namespace ridgecast::routing::test {
namespace {

class StreamTreesTest : public testing::Test {
 protected:
  static constexpr StreamId kStream{1};
  static constexpr std::size_t kPoleCount = 100;

  StreamTreesTest() {
    mesh.add_grid(10, 10);
    tree.origin = mesh.add_publisher({25, 225}).get_id();
    mesh.run_for(5s);
  }

  RouterMesh mesh{kLoadedMesh};
  TestTree tree;
};

// The limits apply to totals, because some audiences have no tree within 80% of the shortest paths.
TEST_F(StreamTreesTest, TreeIsSmallerThanShortestPathsAndThenStable) {
  constexpr std::uint64_t kAudienceCount = 16;
  std::size_t link_count = 0;
  std::size_t shortest_link_count = 0;
  std::uint64_t late_change_count = 0;
  for (std::uint64_t index = 0; index < kAudienceCount; ++index) {
    const StreamId stream{index};
    tree.viewers.clear();
    tree.add_viewers(mesh, 15, kPoleCount);
    const TestTree::Shape shortest = tree.request_segment(mesh, std::nullopt);
    const TestTree::Shape shape = tree.play_segments(mesh, stream, 15);
    shortest_link_count += shortest.link_count;
    link_count += shape.link_count;
    EXPECT_LE(shape.depth, 2 * shortest.depth);
    for (RouterNode* viewer : tree.viewers) {
      EXPECT_EQ(mesh.trace_path(*viewer, tree.origin, stream).back()->get_id(), tree.origin);
    }
    const std::uint64_t change_count = mesh.sum_counter("routing.parent_changes");
    tree.play_segments(mesh, stream, 10);
    late_change_count += mesh.sum_counter("routing.parent_changes") - change_count;
  }
  EXPECT_LT(link_count, 0.8 * shortest_link_count);
  EXPECT_LE(late_change_count, 3 * kAudienceCount);
}

TEST_F(StreamTreesTest, ListenersThatJoinAtOnceShareFewParents) {
  constexpr std::uint64_t kStreamCount = 8;
  for (RouterNode& node : mesh.nodes) node.channel.contenders.max_count = 72;
  const auto count_first_parents = [&](bool is_listener) {
    for (RouterNode& node : mesh.nodes) node.get_router().set_listener(is_listener);
    for (int second = 0; second < 20; ++second) {
      for (std::uint64_t index = 0; index < kStreamCount; ++index)
        mesh.nodes.back().get_router().mark_stream_carried(StreamId{index}, tree.origin);
      mesh.run_for(1s);
    }
    std::set<std::pair<std::uint64_t, LinkAddress>> parents;
    for (std::uint64_t index = 0; index < kStreamCount; ++index) {
      for (std::size_t pole = 0; pole < kPoleCount; ++pole) {
        Router& router = mesh.nodes[pole].get_router();
        parents.emplace(index,
                        router.select_next_hop(tree.origin, StreamId{index}, {}).value().address);
      }
    }
    return static_cast<double>(parents.size());
  };
  const double unicast_parent_count = count_first_parents(false);
  EXPECT_LT(count_first_parents(true), 0.8 * unicast_parent_count);
}

TEST_F(StreamTreesTest, ExcludedParentIsReplacedForLaterSegments) {
  Router& router = mesh.nodes[55].get_router();
  const Neighbor parent = router.select_next_hop(tree.origin, kStream, {}).value();
  const Neighbor alternate = router.select_next_hop(tree.origin, kStream, {&parent, 1}).value();
  EXPECT_NE(alternate, parent);
  EXPECT_EQ(router.select_next_hop(tree.origin, kStream, {}), alternate);
}

TEST_F(StreamTreesTest, BranchBesideATreeAddsFewerLinksThanAWholePath) {
  // The origin is at the west edge, and poles 49 and 59 are neighbours at the east edge.
  const Router& router = mesh.nodes[59].get_router();
  EXPECT_GE(router.count_added_links(tree.origin, kStream), 5);
  tree.viewers = {&mesh.nodes[49]};
  tree.play_segments(mesh, kStream, 3);
  EXPECT_GE(router.count_added_links(tree.origin, kStream), 5) << "the tree has no viewers";
  for (RouterNode& node : mesh.nodes)
    node.get_router().set_stream_demand(kStream, tree.origin, 1, 1);
  tree.play_segments(mesh, kStream, 3);
  EXPECT_LE(router.count_added_links(tree.origin, kStream), 2);
  EXPECT_GE(router.count_added_links(tree.origin, std::nullopt), 5);
}

/// A child with two equally distant parents. All three poles have viewers.
class ParentChoiceTest : public testing::Test {
 protected:
  static constexpr StreamId kStream{1};

  ParentChoiceTest() { mesh.run_for(5s); }

  /// Returns the child's parent after `segment_count` segments. `trunk` has 100 viewers.
  std::optional<Neighbor> play_segments(int segment_count, const RouterNode* trunk = nullptr) {
    while (segment_count-- > 0) {
      for (RouterNode* pole : {&north, &south, &child}) {
        Router& router = pole->get_router();
        EXPECT_TRUE(router.select_next_hop(origin, kStream, {}));
        router.mark_stream_watched(kStream, origin);
        router.set_stream_demand(kStream, origin, pole == trunk ? 100 : 1, 0);
      }
      mesh.run_for(2s);
    }
    return child.get_router().select_next_hop(origin, kStream, {});
  }

  /// Gives each parent the state `loaded` in turn, and expects the child at the other.
  void expect_avoidance(const ChannelState& loaded) {
    north.channel = loaded;
    for (const RouterNode* expected : {&south, &north, &south}) {
      EXPECT_EQ(play_segments(15), expected->to_neighbor());
      std::swap(north.channel, south.channel);
    }
  }

  RouterMesh mesh;
  NodeId origin = mesh.add_publisher({0, 0}).get_id();
  RouterNode& north = mesh.add_pole({60, 50});
  RouterNode& south = mesh.add_pole({60, -50});
  RouterNode& child = mesh.add_pole({120, 0});
};

TEST_F(ParentChoiceTest, PoleMovesToTheParentThatServesACrowd) {
  for (const RouterNode* trunk : {&north, &south})
    EXPECT_EQ(play_segments(5, trunk), trunk->to_neighbor());
}

TEST_F(ParentChoiceTest, PoleLeavesAParentWithExpensiveAirtime) {
  expect_avoidance({.neighbor_count = 2, .neighbor_total = {.price = 600}});
}

TEST_F(ParentChoiceTest, PoleLeavesAParentWithAFullQueue) {
  expect_avoidance({.unicast = {.service_seconds = 1e-3, .allocated_rate = 800}});
}

TEST_F(ParentChoiceTest, PoleLeavesAParentOnAJammedChannel) {
  expect_avoidance({.busy_ratio = 0.88});
}

TEST_F(ParentChoiceTest, SmallLoadDifferenceChangesNoParent) {
  const Neighbor parent = play_segments(1).value();
  mesh.get_node(parent.address).channel.busy_ratio = 0.1;
  EXPECT_EQ(play_segments(15), parent);
}

TEST_F(StreamTreesTest, FullTableStillRoutesAndEmptiesAgain) {
  RouterNode& pole = mesh.nodes[55];
  const auto select_next_hops = [&](std::uint64_t first_stream, std::size_t count) {
    for (std::uint64_t stream = first_stream; stream < first_stream + count; ++stream) {
      ASSERT_TRUE(pole.get_router().select_next_hop(tree.origin, StreamId{stream}, {}));
    }
  };
  select_next_hops(0, kMaxFeedCount + 10);
  EXPECT_EQ(pole.get_counter("drop.tree_table_full"), 10);
  mesh.run_for(15s);
  const std::uint64_t drop_count = pole.get_counter("drop.tree_table_full");
  select_next_hops(1000, kMaxFeedCount);
  EXPECT_EQ(pole.get_counter("drop.tree_table_full"), drop_count);
}

}  // namespace
}  // namespace ridgecast::routing::test
