#include "routing/tree_path.hpp"

#include <gtest/gtest.h>

namespace ridgecast::routing {
namespace {

constexpr TreeHop kOwnHop{.receiver = 1, .cost = 64};

TreeHop make_carried_hop(ShortId receiver, float viewer_count, bool is_junction = true) {
  return {receiver, true, is_junction, 64, viewer_count, 2};
}

double compute_added_cost(const TreePath& path, const TreePath& current, double viewer_count) {
  return evaluate_path(path, current, viewer_count, 0).added_cost;
}

TEST(TreePathTest, SharedHopCostsOnlyTheAddedRate) {
  // 15, 65 and 80 viewers have the relative rates 2, 2.85 and 3.
  EXPECT_DOUBLE_EQ(compute_added_cost({kOwnHop}, {}, 15), 64 * 2.2);
  EXPECT_DOUBLE_EQ(compute_added_cost({kOwnHop, {.receiver = 2, .cost = 64}}, {}, 15), 64 * 4.4);
  EXPECT_NEAR(compute_added_cost({kOwnHop, make_carried_hop(2, 65)}, {}, 15), 64 * 2.55, 0.1);
}

TEST(TreePathTest, CurrentPathCostsWhatLeavingItSaves) {
  const TreePath current{kOwnHop, make_carried_hop(2, 17, false), make_carried_hop(3, 80)};
  EXPECT_NEAR(compute_added_cost(current, current, 15), 64 * 4.75, 0.1);
  EXPECT_NEAR(evaluate_path(current, current, 15, 0).shared_rate, 2.85, 0.001);
  // The stale viewer count of the common hop is ignored.
  EXPECT_NEAR(compute_added_cost({kOwnHop, make_carried_hop(3, 1)}, current, 15), 64 * 2.55, 0.1);
}

TEST(TreePathTest, HopThatLacksALayerCostsMoreThanANewOne) {
  const TreePath path{kOwnHop, make_carried_hop(2, 65)};
  EXPECT_NEAR(evaluate_path(path, {}, 15, 2).added_cost, 64 * 2.55, 0.1);
  EXPECT_DOUBLE_EQ(evaluate_path(path, {}, 15, 3).added_cost, 64 * 6.4);
}

TEST(TreePathTest, LongPathKeepsItsTotalCost) {
  TreePath path;
  for (ShortId receiver = 1; receiver <= 30; ++receiver)
    path = extend_path({.receiver = receiver, .cost = 64}, path);
  EXPECT_EQ(path.front().receiver, 30);
  EXPECT_DOUBLE_EQ(compute_added_cost(path, {}, 15), 30 * 64 * 2.2);
}

TEST(TreePathTest, DecodesItsEncodingAndRejectsTooManyHops) {
  const TreePath path{kOwnHop, make_carried_hop(2, 16, false), make_carried_hop(0xffff, 128)};
  Bytes bytes;
  ByteWriter writer(bytes);
  write_path(writer, path);
  ByteReader reader(bytes);
  const TreePath decoded = read_path(reader);
  ASSERT_TRUE(reader.is_complete());
  EXPECT_EQ(decoded.back().layer_count, 2);
  EXPECT_EQ(decoded.back().receiver, 0xffff);
  EXPECT_EQ(compute_added_cost(decoded, {}, 9), compute_added_cost(path, {}, 9));
  EXPECT_EQ(compute_added_cost(decoded, decoded, 9), compute_added_cost(path, path, 9));

  const Bytes oversized(100, TreePath::capacity() + 1);
  ByteReader oversized_reader(oversized);
  EXPECT_TRUE(read_path(oversized_reader).empty());
  EXPECT_FALSE(oversized_reader.is_valid());
}

}  // namespace
}  // namespace ridgecast::routing
