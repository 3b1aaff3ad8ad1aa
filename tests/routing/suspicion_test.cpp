#include <gtest/gtest.h>

#include "routing/router_mesh.hpp"

namespace ridgecast::routing::test {
namespace {

/// Silences two poles, and returns how many probes the other poles send within 900 ms of one
/// unanswered request. Missed hellos would start a probe only later.
std::uint64_t count_spread_probes(double busy_ratio) {
  RouterMesh mesh;
  RouterNode& requester = mesh.add_pole({0, 0});
  RouterNode& peer = mesh.add_pole({50, 0});
  RouterNode& other_peer = mesh.add_pole({50, 10});
  RouterNode& bystander = mesh.add_pole({50, 60});
  mesh.run_for(7s);
  for (RouterNode* node : {&requester, &bystander}) node->channel.recent_busy_ratio = busy_ratio;
  const std::uint64_t start_count = bystander.get_counter("routing.probes");
  peer.kill_router();
  other_peer.kill_router();
  mesh.run_for(500ms);
  requester.get_router().expect_reply(peer.to_neighbor());
  mesh.run_for(900ms);
  EXPECT_GE(requester.get_counter("routing.suspicions"), 1);
  return bystander.get_counter("routing.probes") - start_count;
}

TEST(SuspicionTest, SpreadsOnlyOnAChannelWithIdleTime) {
  EXPECT_GT(count_spread_probes(0.75), 0);
  EXPECT_EQ(count_spread_probes(0.85), 0);
}

}  // namespace
}  // namespace ridgecast::routing::test
