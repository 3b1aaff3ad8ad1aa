#include <gtest/gtest.h>

#include "routing/router_mesh.hpp"

namespace ridgecast::routing::test {
namespace {

TEST(RouteConvergenceTest, DenseSiteConvergesWithin30SecondsOnABusyChannel) {
  MeshOptions options = kLoadedMesh;
  options.range_m = 200;
  RouterMesh mesh(options);
  mesh.add_grid(16, 12);
  for (RouterNode& node : mesh.nodes)
    node.channel.recent_busy_ratio = node.channel.busy_ratio = 0.8;
  EXPECT_TRUE(mesh.run_until([&] { return mesh.has_converged(); }, 30s));
}

}  // namespace
}  // namespace ridgecast::routing::test
