// Each event in the life of a feed, against a session and a page, on a pole and on a phone.
#include <gmock/gmock.h>

#include "content/naming.hpp"
#include "control/json.hpp"
#include "gateway/playout/page_session.hpp"
#include "gateway/playout/playout_service.hpp"
#include "support/feed_site.hpp"

namespace ridgecast::gateway {
namespace {

/// What a viewer has been given.
struct ViewerLog {
  std::vector<std::pair<std::uint64_t, SegmentNumber>> positions;
  /// Empty while it plays, "end", or an error code.
  std::string ending;
  std::uint64_t version = 0;
};

class SessionViewer final : public Operation, public SessionObserver {
 public:
  SessionViewer(Node& node, const ndn::Name& name, ViewerLog& log)
      : log_(log), session_(node.get_consumer().start_session(name, *this)) {}

  void on_stream_resolved(const StreamPtr& stream) override { log_.version = stream->version; }
  void on_segment_ready(SegmentNumber number, const Segment&) override {
    log_.positions.emplace_back(log_.version, number);
  }
  void on_session_ended(const Result<>& result) override {
    log_.ending = result ? "end" : to_string(result.error().code);
  }

 private:
  ViewerLog& log_;
  OperationHandle session_;
};

class PageViewer final : public Operation, public PageLink {
 public:
  PageViewer(Node& node, const Json& subscription, int segment, ViewerLog& log)
      : log_(log),
        playout_(node.get_environment(), node.get_consumer(), node.get_transport(),
                 node.get_cell()),
        pages_(node, playout_),
        session_(pages_, *this, std::nullopt) {
    session_.on_text(Json{
        {"state", "starting"},
        {"request", 1},
        {"segment", segment},
        {"watch", subscription},
        {"catalog", ""}}.dump());
  }

  void send_text(const std::string& text) override {
    const Json message = Json::parse(text);
    if (message["type"] == "stream") log_.version = message["stream"]["version"];
    if (message["type"] == "end") log_.ending = "end";
    if (message["type"] == "error") log_.ending = message["code"];
    last_messages[message["type"]] = message;
  }
  Result<> send_init_segment(const StreamPtr&, bool) override { return {}; }
  Result<SegmentMessage> send_segment(SegmentMessage header, const PlayerResponse& response,
                                      bool) override {
    header.layer_count = response.segment->layers.size();
    header.size = 1000;
    log_.positions.emplace_back(log_.version, header.number);
    return header;
  }
  std::size_t get_outstanding_bytes() override { return 0; }
  bool is_progress_visible() const override { return true; }
  void abort_connection() override { log_.ending = "aborted"; }

  /// By type.
  std::map<std::string, Json> last_messages;

 private:
  ViewerLog& log_;
  PlayoutService playout_;
  PageService pages_;
  PageSession session_;
};

class ViewerFixture : public test::FeedSite {
 protected:
  bool wait_for_version(std::uint64_t version, Duration timeout) {
    return mesh.run_until(
        [&] { return !log.positions.empty() && log.positions.back().first == version; }, timeout);
  }
  bool wait_for_ending(Duration timeout) {
    return mesh.run_until([&] { return !log.ending.empty(); }, timeout);
  }

  ViewerLog log;
};

/// The parameters are: a page instead of a session, and on a phone instead of a pole.
class ViewerEventsTest : public ViewerFixture,
                         public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static bool is_page() { return std::get<0>(GetParam()); }
  static bool is_on_phone() { return std::get<1>(GetParam()); }

  void start_viewer(const ndn::Name& viewer_name) {
    Node& node = mesh.get_node(is_on_phone() ? phone : poles.back());
    const Json subscription{{"name", viewer_name}, {"is_live", !parse_version(viewer_name)}};
    if (is_page()) {
      viewer = std::make_unique<PageViewer>(node, subscription, -1, log);
    } else {
      viewer = std::make_unique<SessionViewer>(node, viewer_name, log);
    }
    ASSERT_TRUE(mesh.run_until([&] { return log.positions.size() >= 2; }, 15s));
  }
  /// Expects that the viewer keeps up with whatever the name resolves to.
  void expect_live_playback() {
    ASSERT_TRUE(wait_for_version(get_head()->version, 8s));
    const std::size_t count = log.positions.size();
    mesh.run_for(10s);
    EXPECT_GE(log.positions.size(), count + 4);
    EXPECT_EQ(log.positions.back().first, get_head()->version);
    EXPECT_EQ(log.ending, "");
  }

  OperationHandle viewer;
};

TEST_P(ViewerEventsTest, ALiveViewerFollowsARestartAfterAFinalRecord) {
  const auto first = start_camera(main_node, 10s);
  start_viewer(name);
  set_viewer_loss(is_on_phone(), 1);
  mesh.run_for(20s);
  first->finish_feed();
  const auto second = start_camera(main_node, 8s);
  set_viewer_loss(is_on_phone(), 0);
  mesh.run_for(4s);
  expect_live_playback();
}

TEST_P(ViewerEventsTest, ALiveViewerFollowsASpareCameraAfterMissingItsBroadcasts) {
  const auto first = start_camera(main_node, 10s);
  start_viewer(name);
  mesh.set_link(phone, poles.back(), 1);
  const auto spare = start_camera(spare_node, 1300ms);
  mesh.set_link(phone, poles.back(), 0);
  EXPECT_TRUE(wait_for_version(get_head()->version, 6s));
}

TEST_P(ViewerEventsTest, ALiveViewerReturnsWhenTheReplacingKeyIsRevoked) {
  const auto genuine = start_camera(main_node, 10s);
  const std::uint64_t genuine_version = get_head()->version;
  start_viewer(name);
  const auto thief = start_camera(spare_node, 4s);
  ASSERT_TRUE(wait_for_version(get_head()->version, 8s));
  revoke_key(*get_head());
  ASSERT_EQ(get_head()->version, genuine_version);
  expect_live_playback();
}

TEST_P(ViewerEventsTest, AViewerThatReturnsToADeadCameraGetsNoSegmentTwice) {
  auto genuine = start_camera(main_node, 10s);
  const std::uint64_t genuine_version = get_head()->version;
  start_viewer(name);
  genuine.reset();
  mesh.kill_node(main_node);
  mesh.run_for(8s);
  const auto thief = start_camera(spare_node, 4s);
  ASSERT_TRUE(wait_for_version(get_head()->version, 8s));
  revoke_key(*get_head());
  mesh.run_for(15s);
  EXPECT_EQ(log.version, genuine_version);
  EXPECT_EQ(std::set(log.positions.begin(), log.positions.end()).size(), log.positions.size());
}

TEST_P(ViewerEventsTest, AReplacedVersionWhoseCameraLostPowerPlaysAsARecording) {
  auto first = start_camera(main_node, 21s);
  const StreamPtr stream = get_head();
  const SegmentNumber segment_count = first->get_segment_count();
  first.reset();
  mesh.kill_node(main_node);
  const auto spare = start_camera(spare_node, 4s);
  start_viewer(stream->versioned_name);
  ASSERT_TRUE(wait_for_ending(40s));
  EXPECT_EQ(log.ending, "end");
  EXPECT_EQ(log.positions.size(), segment_count);
  EXPECT_EQ(log.positions.back(), std::pair(stream->version, segment_count - 1));
}

TEST_P(ViewerEventsTest, AReplacedVersionsRecordingSkipsNothingAfterAnOutage) {
  auto first = start_camera(main_node, 61s);
  const StreamPtr stream = get_head();
  const SegmentNumber segment_count = first->get_segment_count();
  first.reset();
  mesh.kill_node(main_node);
  const auto spare = start_camera(spare_node, 4s);
  start_viewer(stream->versioned_name);
  set_viewer_loss(is_on_phone(), 1);
  mesh.run_for(32s);
  set_viewer_loss(is_on_phone(), 0);
  ASSERT_TRUE(mesh.run_until([&] { return log.ending == "end"; }, 120s)) << log.ending;
  EXPECT_EQ(log.positions.size(), segment_count);
}

TEST_P(ViewerEventsTest, AnEstimatedEndIsConfirmedIfSilentPolesReturnSoonAfterIt) {
  const std::vector<std::size_t> silent_poles = kill_extra_poles(kCustodyCopyCount);
  auto camera = start_camera(main_node, 20s);
  start_viewer(name);
  interrupt_feed(camera);
  ASSERT_TRUE(mesh.run_until([&] { return !get_head()->is_running_feed(); }, 90s));
  mesh.run_for(15s);
  for (const std::size_t pole : silent_poles) mesh.start_node(pole);
  EXPECT_TRUE(mesh.run_until([&] { return log.ending == "end"; }, 40s)) << log.ending;
}

TEST_P(ViewerEventsTest, APinnedViewerGetsTheEndWhenItsDeadCameraIsReplaced) {
  auto first = start_camera(main_node, 11s);
  start_viewer(get_head()->versioned_name);
  const SegmentNumber segment_count = first->get_segment_count();
  mesh.run_for(500ms);
  first.reset();
  mesh.kill_node(main_node);
  EXPECT_FALSE(wait_for_ending(30s));
  const auto spare = start_camera(spare_node, 1s);
  ASSERT_TRUE(wait_for_ending(40s));
  EXPECT_EQ(log.ending, "end");
  EXPECT_GE(log.positions.back().second + 1, segment_count);
}

TEST_P(ViewerEventsTest, AReplacedVersionWhoseCameraRunsStaysLive) {
  const auto first = start_camera(main_node, 20s);
  const StreamPtr stream = get_head();
  const auto spare = start_camera(spare_node, 4s);
  start_viewer(stream->versioned_name);
  EXPECT_GT(log.positions.front().second, 5);
  EXPECT_FALSE(wait_for_ending(40s));
}

TEST_P(ViewerEventsTest, ALiveViewerReturnsAfterMissingTheRevocation) {
  const auto genuine = start_camera(main_node, 10s);
  start_viewer(name);
  const auto thief = start_camera(spare_node, 4s);
  ASSERT_TRUE(wait_for_version(get_head()->version, 8s));
  mesh.set_link(phone, poles.back(), 1);
  revoke_key(*get_head());
  mesh.set_link(phone, poles.back(), 0);
  expect_live_playback();
}

TEST_P(ViewerEventsTest, ALiveViewerDoesNotReplayASpareCamerasRecording) {
  const auto first = start_camera(main_node, 10s);
  mesh.set_link(spare_node, poles[0], 1);
  const auto spare = start_camera(spare_node, 40s);
  spare->finish_feed();
  start_viewer(name);
  mesh.set_link(spare_node, poles[0], 0);
  mesh.run_for(15s);
  expect_live_playback();
  EXPECT_THAT(log.positions,
              testing::Each(testing::Key(testing::Ne(spare->get_stream()->version))));
}

TEST_P(ViewerEventsTest, APinnedViewerKeepsItsVersionAndGetsItsEnd) {
  const auto first = start_camera(main_node, 10s);
  const StreamPtr stream = get_head();
  start_viewer(stream->versioned_name);
  const auto spare = start_camera(spare_node, 10s);
  const SegmentNumber last_segment = first->finish_feed();
  ASSERT_TRUE(wait_for_ending(15s));
  EXPECT_EQ(log.ending, "end");
  EXPECT_THAT(log.positions, testing::Each(testing::Key(stream->version)));
  EXPECT_EQ(log.positions.back().second, last_segment);
}

TEST_P(ViewerEventsTest, APinnedViewerOfARevokedVersionGetsAnError) {
  const auto genuine = start_camera(main_node, 4s);
  const auto thief = start_camera(spare_node, 10s);
  start_viewer(get_head()->versioned_name);
  revoke_key(*get_head());
  ASSERT_TRUE(wait_for_ending(6s));
  EXPECT_EQ(log.ending, "withdrawn");
}

TEST_P(ViewerEventsTest, ALiveViewerGetsTheEndOfAFeedThatARevocationKeeps) {
  const auto camera = start_camera(main_node, 20s);
  start_viewer(name);
  const SegmentNumber limit = camera->get_segment_count();
  revoke_key(*get_head(), limit);
  ASSERT_TRUE(wait_for_ending(15s));
  EXPECT_EQ(log.ending, "end");
  EXPECT_EQ(log.positions.back().second, limit - 1);
}

TEST_P(ViewerEventsTest, AReplayStopsAtARevocationsCutoff) {
  const auto camera = start_camera(main_node, 4s);
  const StreamPtr running = get_head();
  mesh.run_for(60s);
  camera->finish_feed();
  mesh.run_for(3s);
  start_viewer(name);
  revoke_key(*running, 10);
  ASSERT_TRUE(wait_for_ending(30s));
  EXPECT_EQ(log.ending, "end");
  EXPECT_EQ(log.positions.back().second, 9);
}

TEST_P(ViewerEventsTest, AViewerGetsTheEndOfAFeedWhoseKeyExpires) {
  const SiteTime key_end = mesh.site.certificate->not_before + 24h;
  const auto camera = start_camera(main_node, 10s, std::nullopt, key_end);
  start_viewer(name);
  publish_site_record(*sign_site_time({1, key_end + 1h}, mesh.site));
  ASSERT_TRUE(wait_for_ending(60s));
  EXPECT_EQ(log.ending, "end");
}

TEST_P(ViewerEventsTest, AnEstimatedEndIsAnErrorWhileThreePolesAreSilent) {
  kill_extra_poles(kCustodyCopyCount);
  auto camera = start_camera(main_node, 20s);
  start_viewer(name);
  interrupt_feed(camera);
  ASSERT_TRUE(wait_for_ending(90s));
  EXPECT_EQ(log.ending, "not_ready");
}

TEST_P(ViewerEventsTest, AnEstimatedEndIsConfirmedWhileOnePoleIsSilent) {
  kill_extra_poles(1);
  auto camera = start_camera(main_node, 20s);
  start_viewer(name);
  interrupt_feed(camera);
  ASSERT_TRUE(wait_for_ending(90s));
  EXPECT_TRUE(get_head()->is_length_estimated);
  EXPECT_EQ(log.ending, "end");
}

TEST_P(ViewerEventsTest, AMissingNameIsAnErrorWhileThreePolesAreSilent) {
  kill_extra_poles(kCustodyCopyCount);
  Node& node = mesh.get_node(is_on_phone() ? phone : poles.back());
  if (is_page()) {
    viewer = std::make_unique<PageViewer>(node, Json{{"name", name}}, -1, log);
  } else {
    viewer = std::make_unique<SessionViewer>(node, name, log);
  }
  ASSERT_TRUE(wait_for_ending(8s));
  EXPECT_EQ(log.ending, "not_ready");
}

TEST_P(ViewerEventsTest, AReplaySkipsExpiredSegments) {
  const auto camera = start_camera(main_node, 120s, /*retention=*/100s);
  const SegmentNumber last_segment = camera->finish_feed();
  mesh.run_for(2s);
  start_viewer(name);
  EXPECT_GT(log.positions.front().second, 0);
  mesh.set_link(phone, poles.back(), 1);
  mesh.run_for(30s);
  mesh.set_link(phone, poles.back(), 0);
  ASSERT_TRUE(wait_for_ending(120s));
  EXPECT_EQ(log.ending, "end");
  EXPECT_EQ(log.positions.back().second, last_segment);
}

INSTANTIATE_TEST_SUITE_P(Viewers, ViewerEventsTest,
                         testing::Combine(testing::Bool(), testing::Bool()), [](const auto& info) {
                           return std::string(std::get<0>(info.param) ? "Page" : "Session") +
                                  (std::get<1>(info.param) ? "OnPhone" : "OnPole");
                         });

class PageEventsTest : public ViewerFixture, public testing::Test {
 protected:
  Node& pole = mesh.get_node(poles.back());
};

TEST_F(PageEventsTest, ALivePageThatReconnectsLeavesAnEndedOrRevokedVersion) {
  const auto first = start_camera(main_node, 20s);
  first->finish_feed();
  const auto second = start_camera(main_node, 10s);
  const auto thief = start_camera(spare_node, 10s);
  revoke_key(*get_head());
  for (const auto* camera : {first.get(), thief.get()}) {
    log = {};
    const PageViewer page(
        pole, {{"name", camera->get_stream()->versioned_name}, {"has_played_live", true}}, 2, log);
    mesh.run_for(3s);
    ASSERT_FALSE(log.positions.empty());
    EXPECT_THAT(log.positions, testing::Each(testing::Key(second->get_stream()->version)));
  }
}

TEST_F(PageEventsTest, AClientThatOpensAnEndedVersionKeepsItByDefault) {
  const auto first = start_camera(main_node, 20s);
  const SegmentNumber last_segment = first->finish_feed();
  const auto second = start_camera(main_node, 10s);
  for (const int segment : {-1, 2}) {
    log = {};
    const PageViewer page(pole, {{"name", first->get_stream()->versioned_name}}, segment, log);
    ASSERT_TRUE(wait_for_ending(30s));
    EXPECT_EQ(log.ending, "end");
    EXPECT_THAT(log.positions, testing::Each(testing::Key(first->get_stream()->version)));
    EXPECT_EQ(log.positions.back().second, last_segment);
  }
}

TEST_F(PageEventsTest, AReplacedFeedWithAnUnknownEndIsReportedOnlyIfItsSuccessorIsReachable) {
  std::vector<std::size_t> dead_poles;
  for (unsigned index = 0; index < kCustodyCopyCount; ++index) {
    dead_poles.push_back(mesh.add_node(NodeRole::relay));
    mesh.set_link(dead_poles.back(), poles[1]);
  }
  mesh.run_for(15s);
  for (const std::size_t node : dead_poles) mesh.kill_node(node);
  auto first = start_camera(main_node, 30s);
  const StreamPtr replaced = get_head();
  first.reset();
  mesh.kill_node(main_node);
  const auto spare = start_camera(spare_node, 10s);
  mesh.set_link(spare_node, poles[0], 1);
  mesh.run_for(20s);
  const PageViewer page(pole, {{"name", replaced->versioned_name}, {"is_live", false}}, 8, log);
  EXPECT_FALSE(wait_for_ending(50s)) << log.ending;
  mesh.set_link(spare_node, poles[0], 0);
  ASSERT_TRUE(wait_for_ending(40s));
  EXPECT_EQ(log.ending, "not_ready");
  EXPECT_FALSE(page.last_messages.contains("end"));
}

TEST_F(PageEventsTest, APageGetsTheRecordOnlyIfItHoldsAnotherLength) {
  const auto camera = start_camera(main_node, 20s);
  const StreamPtr running = get_head();
  revoke_key(*running, 6);
  for (const SegmentNumber held_count : {0U, 5U, 6U}) {
    log = {};
    Json subscription{{"name", running->versioned_name}, {"revision", running->revision}};
    if (held_count > 0) subscription["segment_count"] = held_count;
    PageViewer page(pole, subscription, 2, log);
    ASSERT_TRUE(wait_for_ending(15s));
    EXPECT_EQ(page.last_messages.contains("stream"), held_count != 6) << held_count;
    EXPECT_EQ(page.last_messages["end"]["name"], running->versioned_name.to_uri());
    EXPECT_EQ(page.last_messages["end"]["is_length_estimated"], false);
  }
}

TEST_F(PageEventsTest, ASeekBeyondAReplacedFeedGetsItsStoredLength) {
  auto first = start_camera(main_node, 20s);
  const StreamPtr replaced = get_head();
  const SegmentNumber published_count = first->get_segment_count();
  first.reset();
  mesh.kill_node(main_node);
  const auto spare = start_camera(spare_node, 30s);
  PageViewer page(pole, {{"name", replaced->versioned_name}, {"is_live", false}}, 20, log);
  ASSERT_TRUE(wait_for_ending(30s));
  ASSERT_EQ(log.ending, "end");
  EXPECT_NEAR(page.last_messages["end"]["segment_count"].get<double>(), published_count, 1);
  EXPECT_EQ(page.last_messages["end"]["is_length_estimated"], true);
}

TEST_F(PageEventsTest, ALivePageReturnsFromTheMiddleOfARevokedClip) {
  const auto genuine = start_camera(main_node, 10s);
  const Identity key = issue_identity(
      mesh.site, {.role = KeyRole::publisher, .prefix = name, .label = "intruder"}, mesh.random);
  const StreamDescription description{
      .name = name, .kind = StreamKind::clip, .layer_kbps = {300, 450, 750, 1500}};
  const auto clip =
      mesh.get_node(spare_node).get_producer()->start_publication({description, key}).value();
  for (int index = 0; index < 30; ++index) clip->append_segment(test::make_payloads(index));
  clip->finish_stream(30 * kSegmentDuration);
  mesh.run_for(6s);
  const StreamPtr revoked = get_head();
  const PageViewer page(pole, {{"name", revoked->versioned_name}, {"has_played_live", true}}, 0,
                        log);
  ASSERT_TRUE(wait_for_version(revoked->version, 5s));
  revoke_key(*revoked);
  EXPECT_TRUE(wait_for_version(genuine->get_stream()->version, 8s));
  EXPECT_EQ(log.ending, "");
}

TEST_F(PageEventsTest, AWithdrawalNamesTheVersion) {
  const auto camera = start_camera(main_node, 10s);
  const StreamPtr stream = get_head();
  PageViewer page(pole, {{"name", name}}, -1, log);
  mesh.run_for(4s);
  revoke_key(*stream);
  EXPECT_EQ(log.ending, "withdrawn");
  EXPECT_EQ(page.last_messages["error"]["name"], stream->versioned_name.to_uri());
}

TEST_F(PageEventsTest, APageThatSendsNothingGetsAChangedCatalog) {
  const auto camera = start_camera(main_node, 10s);
  PageViewer page(pole, {{"name", name}}, -1, log);
  mesh.run_for(20s);
  mesh.publish_clip(spare_node, "/site/clip", {test::make_payloads(1)});
  mesh.run_for(18s);
  EXPECT_EQ(page.last_messages["catalog"]["replays"]["total_count"], 1);
}

}  // namespace
}  // namespace ridgecast::gateway
