#include <gtest/gtest.h>

#include "consumer/consumer_context.hpp"
#include "support/camera.hpp"

namespace ridgecast::test {
namespace {

/// A node's transport behind a link that becomes full.
class RefusingTransport final : public SegmentTransport {
 public:
  explicit RefusingTransport(Node& node) : node_(node) {}

  OperationHandle fetch_segment(FetchRequest request, Callback<Segment> on_done) override {
    return node_.get_transport().fetch_segment(
        std::move(request), [this, on_done = std::move(on_done)](const Result<Segment>& segment) {
          on_done(is_full ? make_error(ErrorCode::congestion, "the link is full") : segment);
        });
  }
  OperationHandle find_live_edge(StreamPtr stream, Duration timeout,
                                 Callback<SegmentNumber> on_done) override {
    return node_.get_transport().find_live_edge(
        std::move(stream), timeout, [this, on_done](const Result<SegmentNumber>& edge) {
          on_done(is_full ? make_error(ErrorCode::congestion, "the link is full") : edge);
        });
  }
  void insert_segment(const StreamPtr&, const Segment&) override {}
  unsigned get_layer_ceiling(const Stream&) const override { return 1; }
  unsigned get_cached_layer_count(SegmentKey) const override { return 0; }
  void purge_stream(StreamId) override {}
  void clear_cache() override {}
  TransportUsage get_usage() const override { return {}; }

  bool is_full = false;

 private:
  Node& node_;
};

struct ClipViewer final : SessionObserver {
  explicit ClipViewer(Consumer& consumer)
      : session(consumer.start_session(*ndn::Name::parse_uri("/site/video"), *this)) {}

  void on_stream_resolved(const StreamPtr&) override {}
  void on_segment_ready(SegmentNumber, const Segment&) override { has_played = true; }
  void on_session_ended(const Result<>& result) override {
    is_refused = !result && result.error().code == ErrorCode::congestion;
  }

  bool has_played = false;
  bool is_refused = false;
  OperationHandle session;
};

TEST(SessionRefusalTest, RefusedQueryForTheLiveEdgeEndsANewSession) {
  TestMesh mesh;
  const std::vector<std::size_t> chain = mesh.add_chain(2, 0);
  mesh.run_for(5s);
  const Camera camera(mesh, chain[0]);
  mesh.run_for(6s);
  Node& node = mesh.get_node(chain.back());
  RefusingTransport transport(node);
  transport.is_full = true;
  const auto consumer = create_consumer(
      {node.get_environment(), node.get_directory(), transport, create_ceiling_policy});
  const ClipViewer viewer(*consumer);
  EXPECT_TRUE(mesh.run_until([&] { return viewer.is_refused; }, 1s));
}

TEST(SessionRefusalTest, OnlyOneSuccessorOfAStoppedSessionRetries) {
  TestMesh mesh;
  const std::vector<std::size_t> chain = mesh.add_chain(4, 0);
  mesh.run_for(5s);
  mesh.publish_clip(chain[0], "/site/video", std::vector(10, make_payloads(1)));
  Node& node = mesh.get_node(chain.back());
  RefusingTransport transport(node);
  const auto consumer = create_consumer(
      {node.get_environment(), node.get_directory(), transport, create_ceiling_policy});
  {
    const ClipViewer first(*consumer);
    ASSERT_TRUE(mesh.run_until([&] { return first.has_played; }));
  }
  transport.is_full = true;
  {
    const ClipViewer abandoned(*consumer);
    mesh.run_for(1s);
  }
  const ClipViewer successor(*consumer);
  mesh.run_for(1s);
  const ClipViewer newcomer(*consumer);
  mesh.run_for(1s);
  EXPECT_TRUE(newcomer.is_refused);
  EXPECT_FALSE(successor.is_refused);
  transport.is_full = false;
  EXPECT_TRUE(mesh.run_until([&] { return successor.has_played; }, 5s));
}

}  // namespace
}  // namespace ridgecast::test
