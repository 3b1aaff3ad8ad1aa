#include <gtest/gtest.h>

#include "link/messages.hpp"
#include "support/test_mesh.hpp"

namespace ridgecast::test {
namespace {

/// A restarted pole has lost its feasibility distances, so it can choose a next hop whose route
/// leads through a neighbour that still holds its previous advertisement.
TEST(RestartLoopTest, RestartedPoleForwardsNoRequestOfAStaleSession) {
  TestMesh mesh;
  std::vector<std::size_t> chain{mesh.add_node(NodeRole::publisher)};
  for (std::size_t index = 1; index <= 3; ++index) {
    chain.push_back(mesh.add_node(NodeRole::relay, {.custody_bytes = 0}));
    mesh.set_link(chain[index - 1], chain[index]);
  }
  const std::size_t restarted = chain[1];
  const std::size_t stale = chain[2];
  const std::size_t farthest = chain[3];
  mesh.run_for(5s);
  const StreamPtr stream = mesh.publish_clip(chain[0], "/site/clip", {make_payloads(1)});
  mesh.run_for(5s);

  bool has_forwarded_request = false;
  mesh.frame_filter = [&](std::size_t sender, std::size_t receiver, Bytes& wire) {
    bool is_handshake = false;
    visit_messages(decode_frame(wire).value(), [&](MessageType type, ByteSpan body) {
      is_handshake |= type == MessageType::handshake;
      has_forwarded_request |= sender == restarted && type == MessageType::block_request &&
                               decode_block_request(body)->playback_layer_count > 0;
    });
    return !is_handshake || (sender != stale && receiver != stale);
  };
  mesh.kill_node(chain[0]);
  mesh.kill_node(restarted);
  mesh.set_link(restarted, farthest);
  mesh.start_node(restarted);
  const auto has_route = [&](std::size_t node) {
    return mesh.get_node(node).get_router().find_route(stream->origin).has_value();
  };
  ASSERT_TRUE(mesh.run_until([&] { return has_route(restarted); }, 1s));
  mesh.run_for(1s);
  ASSERT_TRUE(has_route(restarted) && has_route(stale) && has_route(farthest));

  const OperationHandle fetch = mesh.get_node(stale).get_consumer().fetch_segment(
      {.stream = stream}, [](const Result<Segment>&) {});
  mesh.run_for(200ms);
  EXPECT_FALSE(has_forwarded_request);
  EXPECT_GT(mesh.get_counter(restarted, "drop.message_unauthenticated"), 0);
}

}  // namespace
}  // namespace ridgecast::test
