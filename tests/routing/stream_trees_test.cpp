#include "routing/stream_trees.hpp"

#include <gtest/gtest.h>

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
    tree.add_viewers(mesh, 15, kPoleCount);
    mesh.run_for(5s);
  }

  RouterMesh mesh{kLoadedMesh};
  TestTree tree;
};

TEST_F(StreamTreesTest, TreeIsSmallerThanShortestPathsAndThenStable) {
  const TestTree::Shape shortest = tree.request_segment(mesh, std::nullopt);
  const TestTree::Shape shape = tree.play_segments(mesh, kStream, 15);
  EXPECT_LT(shape.link_count, 0.8 * shortest.link_count);
  EXPECT_LE(shape.depth, 2 * shortest.depth);
  for (RouterNode* viewer : tree.viewers) {
    EXPECT_EQ(mesh.trace_path(*viewer, tree.origin, kStream).back()->get_id(), tree.origin);
  }
  const std::uint64_t change_count = mesh.sum_counter("routing.parent_changes");
  tree.play_segments(mesh, kStream, 10);
  EXPECT_LE(mesh.sum_counter("routing.parent_changes"), change_count + 3);
}

TEST_F(StreamTreesTest, ExcludedParentIsReplacedForLaterSegments) {
  Router& router = mesh.nodes[55].get_router();
  const Neighbor parent = router.select_next_hop(tree.origin, kStream, {}).value();
  const Neighbor alternate = router.select_next_hop(tree.origin, kStream, {&parent, 1}).value();
  EXPECT_NE(alternate, parent);
  EXPECT_EQ(router.select_next_hop(tree.origin, kStream, {}), alternate);
}

TEST(StreamTrunkTest, PoleMovesToTheParentThatServesACrowd) {
  constexpr StreamId kStream{1};
  RouterMesh mesh;
  const NodeId origin = mesh.add_publisher({0, 0}).get_id();
  RouterNode& north = mesh.add_pole({60, 50});
  RouterNode& south = mesh.add_pole({60, -50});
  RouterNode& child = mesh.add_pole({120, 0});
  mesh.run_for(5s);
  for (const RouterNode* trunk : {&north, &south}) {
    for (int segment = 0; segment < 5; ++segment) {
      for (RouterNode* pole : {&north, &south, &child}) {
        Router& router = pole->get_router();
        ASSERT_TRUE(router.select_next_hop(origin, kStream, {}));
        router.mark_stream_watched(kStream, origin);
        router.set_stream_viewer_count(kStream, origin, pole == trunk ? 100 : 1);
      }
      mesh.run_for(2s);
    }
    EXPECT_EQ(child.get_router().select_next_hop(origin, kStream, {}), trunk->to_neighbor());
  }
}

TEST_F(StreamTreesTest, FullTableStillRoutesAndEmptiesAgain) {
  RouterNode& pole = mesh.nodes[55];
  const auto select_next_hops = [&](std::uint64_t first_stream, std::size_t count) {
    for (std::uint64_t stream = first_stream; stream < first_stream + count; ++stream) {
      ASSERT_TRUE(pole.get_router().select_next_hop(tree.origin, StreamId{stream}, {}));
    }
  };
  select_next_hops(0, StreamTrees::kMaxTreeCount + 10);
  EXPECT_EQ(pole.get_counter("drop.tree_table_full"), 10);
  mesh.run_for(15s);
  const std::uint64_t drop_count = pole.get_counter("drop.tree_table_full");
  select_next_hops(1000, StreamTrees::kMaxTreeCount);
  EXPECT_EQ(pole.get_counter("drop.tree_table_full"), drop_count);
}

}  // namespace
}  // namespace ridgecast::routing::test
