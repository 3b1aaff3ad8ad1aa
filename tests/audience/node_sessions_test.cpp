#include <gtest/gtest.h>

#include "audience/session_reports.hpp"
#include "support/camera.hpp"

namespace ridgecast::audience {
namespace {

class Player final : public SessionObserver {
 public:
  Player(Node& node, std::string_view name)
      : session_(node.start_session(ndn::Name::parse_uri(name).value(), *this)) {}

  bool has_ended() const { return !session_; }

 private:
  void on_stream_resolved(const StreamPtr&) override {}
  void on_segment_ready(SegmentNumber, const Segment&) override {}
  void on_session_ended(const Result<>&) override { session_.reset(); }

  OperationHandle session_;
};

class NodeSessionsTest : public testing::Test {
 protected:
  NodeSessionsTest() {
    mesh.set_link(phone, first_pole);
    mesh.run_for(10s);
    camera.emplace(mesh, nodes.front());
    mesh.run_for(10s);
    mesh.frame_filter = [this](std::size_t, std::size_t, Bytes& wire) {
      visit_messages(decode_frame(wire).value(), [this](MessageType type, ByteSpan) {
        report_count += type == MessageType::session_report;
      });
      return true;
    };
  }

  AudienceCounts count_sessions(std::size_t node) {
    return sum_stages(mesh.get_node(node).get_audience().count_sessions());
  }

  test::TestMesh mesh;
  std::vector<std::size_t> nodes = mesh.add_chain(3);
  std::size_t first_pole = nodes[2];
  std::size_t second_pole = nodes[3];
  std::size_t phone = mesh.add_node(NodeRole::phone);
  std::optional<test::Camera> camera;
  unsigned report_count = 0;
};

TEST_F(NodeSessionsTest, PoleCountsAPhonesSessionOnceWhileItRunsAndAfterItsEnd) {
  std::optional<Player> player(std::in_place, mesh.get_node(phone), "/site/video");
  mesh.run_for(3s);
  for (int second = 3; second < 60; ++second, mesh.run_for(1s))
    ASSERT_EQ(count_sessions(first_pole).session_count, 1) << second;
  const auto stages = mesh.get_node(first_pole).get_audience().count_sessions();
  EXPECT_EQ(stages.at(0).stage, compute_stage_id(*camera->get_stream()));
  EXPECT_EQ(stages.at(0).counts.viewer_count, 1);
  EXPECT_GT(stages.at(0).counts.total_kbps, 0);
  player.reset();
  mesh.run_for(2min);
  const AudienceCounts counts = count_sessions(first_pole);
  EXPECT_EQ(counts.session_count, 1);
  EXPECT_EQ(counts.good_count, 1);
  EXPECT_EQ(counts.viewer_count, 0);
  EXPECT_EQ(report_count, 1min / kSessionReportInterval + 1);
}

TEST_F(NodeSessionsTest, OutageFreezesTheSession) {
  const Player player(mesh.get_node(phone), "/site/video");
  mesh.run_for(15s);
  ASSERT_EQ(count_sessions(first_pole).good_count, 1);
  mesh.set_link(nodes[0], nodes[1], 1);
  mesh.run_for(25s);
  const AudienceCounts counts = count_sessions(first_pole);
  EXPECT_EQ(counts.frozen_count, 1);
  EXPECT_EQ(counts.good_count, 0);
  EXPECT_EQ(counts.viewer_count, 0);
}

TEST_F(NodeSessionsTest, RoamingSessionMovesToTheNewPole) {
  const Player player(mesh.get_node(phone), "/site/video");
  mesh.run_for(15s);
  mesh.set_link(phone, first_pole, 1);
  mesh.set_link(phone, second_pole);
  mesh.run_for(2 * kSessionReportInterval);
  EXPECT_EQ(count_sessions(first_pole).session_count, 0);
  EXPECT_EQ(count_sessions(second_pole).session_count, 1);
}

TEST_F(NodeSessionsTest, ClipThatPlaysToItsEndIsOneGoodReplay) {
  mesh.publish_clip(nodes.front(), "/site/clip", std::vector(3, test::make_payloads(1)));
  for (const std::size_t node : {phone, second_pole}) {
    const Player player(mesh.get_node(node), "/site/clip");
    ASSERT_TRUE(mesh.run_until([&] { return player.has_ended(); }));
    mesh.run_for(20s);
    const auto stages =
        mesh.get_node(node == phone ? first_pole : node).get_audience().count_sessions();
    ASSERT_EQ(stages.size(), 1);
    EXPECT_EQ(stages[0].stage, StageId::replays);
    EXPECT_EQ(stages[0].counts.session_count, 1);
    EXPECT_EQ(stages[0].counts.good_count, 1);
  }
}

TEST_F(NodeSessionsTest, DownloadAndUnknownNameAreNoSessions) {
  const StreamPtr stream = mesh.resolve_name(phone, "/site/video").value();
  ASSERT_TRUE(mesh.fetch_segment(phone, {.stream = stream, .segment = 1, .layer_count = 1}));
  const Player player(mesh.get_node(phone), "/site/unknown");
  mesh.run_for(1min);
  EXPECT_EQ(count_sessions(first_pole), AudienceCounts());
  EXPECT_EQ(report_count, 0);
}

TEST(SessionReportTest, RefusesTruncatedAndOversizedReports) {
  const SessionSample sample{.outcome = {.watched_time = 70'000, .has_started = true}, .kbps = 300};
  const Bytes body = encode_session_report({.running = sample});
  EXPECT_EQ(decode_session_report(body).value().running.value().outcome.watched_time, 70'000);
  for (std::size_t size = 1; size < body.size(); ++size)
    EXPECT_FALSE(decode_session_report(ByteSpan(body).first(size))) << size;
  EXPECT_TRUE(decode_session_report(encode_session_report({sample, std::vector(4, sample)})));
  EXPECT_FALSE(decode_session_report(encode_session_report({sample, std::vector(5, sample)})));
}

}  // namespace
}  // namespace ridgecast::audience
