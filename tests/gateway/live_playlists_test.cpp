#include "gateway/live_playlists.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <sstream>

#include "consumer/stream_follower.hpp"
#include "link/site_limits.hpp"
#include "support/feed_site.hpp"

namespace ridgecast::gateway {
namespace {

/// The live playlists of one pole, with no memory of earlier requests.
struct PlaylistGateway {
  explicit PlaylistGateway(Node& pole) : node(pole) {}

  Node& node;
  LiveEdgeTracker live_edges{node.get_environment(), node.get_consumer()};
  LivePlaylists playlists{node.get_environment().scheduler, node.get_directory(), live_edges,
                          node.get_inventory_service()};
};

class LivePlaylistsTest : public test::FeedSite, public testing::Test {
 protected:
  std::string fetch_playlist(PlaylistGateway& source, std::optional<std::uint64_t> version) {
    const LivePlaylists::Request request{name, version,
                                         mesh.await_result<StreamPtr>([&](auto on_done) {
                                               return source.node.get_consumer().resolve_name(
                                                   name, 2s, on_done);
                                             })
                                             .value()};
    return mesh
        .await_result<std::string>(
            [&](auto on_done) { return source.playlists.build_playlist(request, on_done); })
        .value();
  }

  /// Reloads the playlist, and expects that no sequence number changes its segment or is retracted.
  std::string reload_playlist(PlaylistGateway& source) {
    std::string playlist = fetch_playlist(source, first_version);
    std::istringstream lines(playlist);
    SegmentNumber sequence = 0;
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with("#EXT-X-MEDIA-SEQUENCE:")) sequence = std::stoul(line.substr(22));
      if (line.starts_with('#')) continue;
      EXPECT_EQ(uris.try_emplace(sequence, line).first->second, line);
      ++sequence;
    }
    // Another gateway can have listed the newest segment first.
    EXPECT_GE(sequence, uris.rbegin()->first);
    return playlist;
  }

  std::string follow_playlist(Duration duration) {
    for (const TimePoint end = mesh.scheduler.now() + duration; mesh.scheduler.now() < end;) {
      reload_playlist(gateway);
      mesh.run_for(500ms);
    }
    return reload_playlist(gateway);
  }

  /// Expects that `playlist` goes on, and ends with a segment of what the name resolves to.
  void expect_live_playlist(const std::string& playlist) {
    EXPECT_THAT(playlist, testing::Not(testing::HasSubstr("ENDLIST")));
    EXPECT_THAT(uris.rbegin()->second, testing::HasSubstr(get_head()->versioned_name.to_uri()));
  }

  /// Expects that a gateway that rebuilds the timeline gives the newest segment the same number.
  void expect_agreement() {
    PlaylistGateway other(mesh.get_node(poles[1]));
    const auto [sequence, uri] = *uris.rbegin();
    EXPECT_THAT(fetch_playlist(other, first_version), testing::HasSubstr(uri + "\n")) << sequence;
  }

  PlaylistGateway gateway{mesh.get_node(poles.back())};
  std::unique_ptr<test::Camera> camera = start_camera(main_node, 20s);
  std::optional<std::uint64_t> first_version = get_head()->version;
  std::map<SegmentNumber, std::string> uris;
};

TEST_F(LivePlaylistsTest, AnEstimatedEndWaitsForSilentPolesAndThenFails) {
  const std::vector<std::size_t> silent_poles = kill_extra_poles(kCustodyCopyCount);
  follow_playlist(4s);
  interrupt_feed(camera);
  while (get_head()->is_running_feed()) follow_playlist(1s);
  EXPECT_THAT(follow_playlist(kUnknownEndTimeout), testing::Not(testing::HasSubstr("ENDLIST")));
  const auto build_playlist = [&] {
    const LivePlaylists::Request request{name, first_version, get_head()};
    return mesh.await_result<std::string>(
        [&](auto on_done) { return gateway.playlists.build_playlist(request, on_done); });
  };
  const auto poll_playlist = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2s) {
      (void)build_playlist();
      mesh.run_for(2s);
    }
    return build_playlist();
  };
  const Result<std::string> overdue = poll_playlist(20s);
  ASSERT_FALSE(overdue);
  EXPECT_EQ(overdue.error().code, ErrorCode::not_ready);

  for (const std::size_t pole : silent_poles) mesh.start_node(pole);
  EXPECT_THAT(poll_playlist(30s).value(), testing::HasSubstr("ENDLIST"));
}

TEST_F(LivePlaylistsTest, AnotherGatewayRebuildsTheNumberingAfterRestarts) {
  for (const bool is_finished : {false, true, false}) {
    follow_playlist(14s);
    if (is_finished) camera->finish_feed();
    camera.reset();
    follow_playlist(3s);
    camera = start_camera(main_node, 1s);
    follow_playlist(6s);
    PlaylistGateway other(mesh.get_node(poles[1]));
    expect_live_playlist(reload_playlist(other));
  }
}

TEST_F(LivePlaylistsTest, APlaylistWithoutAFirstVersionContinuesAndThenServesTheNextFeed) {
  first_version.reset();
  follow_playlist(4s);
  camera.reset();
  camera = start_camera(main_node, 1s);
  expect_live_playlist(follow_playlist(6s));
  PlaylistGateway other(mesh.get_node(poles[1]));
  expect_live_playlist(reload_playlist(other));
  camera->finish_feed();
  EXPECT_THAT(follow_playlist(8s), testing::EndsWith("ENDLIST\n"));
  uris.clear();
  camera = start_camera(main_node, 5s);
  expect_live_playlist(reload_playlist(gateway));
}

TEST_F(LivePlaylistsTest, AnEndedPlaylistWithoutAFirstVersionListsTheWholeFeed) {
  first_version.reset();
  follow_playlist(120s);
  camera->finish_feed();
  const std::string playlist = follow_playlist(8s);
  EXPECT_THAT(playlist, testing::HasSubstr("/0.m4s?pad=1\n"));
  EXPECT_THAT(playlist, testing::EndsWith("ENDLIST\n"));
}

TEST_F(LivePlaylistsTest, AClipReplacesAPlaylistWithoutAFirstVersionAtOnce) {
  first_version.reset();
  for (const Duration off_air_time : {1s, 8s}) {
    follow_playlist(2s);
    camera->finish_feed();
    follow_playlist(off_air_time);
    mesh.publish_clip(spare_node, name.to_uri(), {test::make_payloads(1)});
    mesh.run_for(1s);
    ASSERT_EQ(get_head()->kind, StreamKind::clip);
    if (off_air_time < kTakeoverTime) {
      // The feed's players still reload the playlist, so its numbers must go on.
      const std::size_t count = uris.size();
      const std::string playlist = reload_playlist(gateway);
      EXPECT_EQ(uris.size(), count + 1);
      EXPECT_THAT(playlist, testing::HasSubstr(fmt::format("SEQUENCE:{}\n", uris.rbegin()->first)));
      EXPECT_THAT(uris.rbegin()->second,
                  testing::HasSubstr(get_head()->versioned_name.to_uri() + "/0.m4s"));
      EXPECT_THAT(playlist, testing::EndsWith("ENDLIST\n"));
    } else {
      EXPECT_FALSE(gateway.playlists.is_live_request({name, std::nullopt, get_head()}));
    }
    mesh.run_for(31s);
    uris.clear();
    camera = start_camera(main_node, 10s);
  }
}

TEST_F(LivePlaylistsTest, GatewaysAgreeOnTheEndWhenNoRequestSawTheWholeTimeOffTheAir) {
  follow_playlist(2s);
  camera->finish_feed();
  mesh.run_for(2s);
  follow_playlist(3s);
  mesh.run_for(2s);
  camera = start_camera(main_node, 3s);
  const std::string playlist = reload_playlist(gateway);
  EXPECT_THAT(playlist, testing::EndsWith("ENDLIST\n"));
  PlaylistGateway other(mesh.get_node(poles[1]));
  EXPECT_EQ(reload_playlist(other), playlist);
}

TEST_F(LivePlaylistsTest, AVersionThatNoRequestSawRunningRestartsTheTimeOffTheAir) {
  follow_playlist(2s);
  camera->finish_feed();
  follow_playlist(3s);
  camera = start_camera(main_node, 2500ms);
  camera->finish_feed();
  mesh.run_for(500ms);
  EXPECT_THAT(follow_playlist(3s), testing::Not(testing::HasSubstr("ENDLIST")));
  camera = start_camera(main_node, 1s);
  expect_live_playlist(follow_playlist(4s));
  expect_agreement();
}

TEST_F(LivePlaylistsTest, ItReturnsToTheFirstCameraWhenTheSecondEnds) {
  follow_playlist(2s);
  const auto spare = start_camera(spare_node, 100ms);
  expect_live_playlist(follow_playlist(10s));
  spare->finish_feed();
  expect_live_playlist(follow_playlist(12s));
}

TEST_F(LivePlaylistsTest, AVersionThatHasRunForLongIsJoinedNearItsEnd) {
  follow_playlist(2s);
  const auto thief = start_camera(spare_node, 100ms);
  follow_playlist(40s);
  const std::size_t count = uris.size();
  revoke_key(*get_head());
  expect_live_playlist(follow_playlist(kSegmentDuration));
  EXPECT_LE(uris.size(), count + 3);
  const std::string& newest_uri = uris.rbegin()->second;
  const SegmentNumber newest_segment = std::stoul(newest_uri.substr(newest_uri.rfind('/') + 1));
  EXPECT_THAT(camera->get_segment_count() - 1 - newest_segment, testing::Le(2U)) << newest_uri;
  EXPECT_EQ(uris.size(), uris.rbegin()->first + 1);
  expect_agreement();
}

TEST_F(LivePlaylistsTest, GatewaysAgreeAfterAReturnToAVersionBeforeTheFirst) {
  const auto thief = start_camera(spare_node, 3s);
  first_version = get_head()->version;
  follow_playlist(10s);
  revoke_key(*get_head());
  expect_live_playlist(follow_playlist(4s));
  EXPECT_EQ(uris.size(), uris.rbegin()->first + 1);
  expect_agreement();
}

TEST_F(LivePlaylistsTest, GatewaysAgreeAfterALateJoinAndTheNextRestart) {
  follow_playlist(2s);
  for (int restart = 0; restart < 2; ++restart) {
    camera.reset();
    const std::size_t count = uris.size();
    camera = start_camera(main_node, 20s);
    expect_live_playlist(reload_playlist(gateway));
    EXPECT_EQ(uris.size(), count + 3);
    expect_agreement();
  }
}

TEST_F(LivePlaylistsTest, GatewaysAgreeAfterPlayersMissedAWholeVersion) {
  follow_playlist(2s);
  for (const Duration running_time : {10s, 3s}) {
    camera.reset();
    camera = start_camera(main_node, running_time);
  }
  expect_live_playlist(follow_playlist(2s));
  expect_agreement();
}

TEST_F(LivePlaylistsTest, NothingChangesAfterEndlistOnAnyGateway) {
  follow_playlist(2s);
  camera->finish_feed();
  const std::string playlist = follow_playlist(8s);
  EXPECT_THAT(playlist, testing::EndsWith("ENDLIST\n"));
  camera = start_camera(main_node, 6s);
  EXPECT_EQ(reload_playlist(gateway), playlist);
  PlaylistGateway other(mesh.get_node(poles[1]));
  EXPECT_EQ(reload_playlist(other), playlist);
}

TEST_F(LivePlaylistsTest, AnotherGatewayContinuesAfterTheFirstVersionIsRevoked) {
  follow_playlist(2s);
  const StreamPtr first = get_head();
  camera->finish_feed();
  camera = start_camera(main_node, 1s);
  follow_playlist(6s);
  revoke_key(*first);
  PlaylistGateway other(mesh.get_node(poles[1]));
  expect_live_playlist(reload_playlist(other));
}

TEST_F(LivePlaylistsTest, AnotherGatewayKeepsTheNumberingAfterACutoffShortensTheFirstVersion) {
  follow_playlist(10s);
  const StreamPtr first = get_head();
  const auto spare = start_camera(spare_node, 100ms);
  follow_playlist(6s);
  revoke_key(*first, 3);
  PlaylistGateway other(mesh.get_node(poles[1]));
  expect_live_playlist(reload_playlist(other));
}

TEST_F(LivePlaylistsTest, GatewaysAgreeWhenASpareFollowsACutoff) {
  follow_playlist(10s);
  revoke_key(*get_head(), 3);
  follow_playlist(2s);
  const auto spare = start_camera(spare_node, 100ms);
  expect_live_playlist(follow_playlist(6s));
  PlaylistGateway other(mesh.get_node(poles[1]));
  expect_live_playlist(reload_playlist(other));
}

TEST_F(LivePlaylistsTest, AReturnToADeadCameraListsNoSegmentTwice) {
  follow_playlist(2s);
  camera.reset();
  const auto thief = start_camera(spare_node, 100ms);
  follow_playlist(10s);
  revoke_key(*get_head());
  follow_playlist(4s);
  std::set<std::string> paths;
  for (const auto& [sequence, uri] : uris)
    EXPECT_TRUE(paths.insert(uri.substr(0, uri.find('?'))).second) << uri;
}

TEST_F(LivePlaylistsTest, OnlyAPlaylistThatCannotLoseSegmentsIsVod) {
  camera = start_camera(main_node, 4s, 60s);
  camera->finish_feed();
  mesh.run_for(2s);
  EXPECT_THAT(build_vod_playlist(get_head()), testing::HasSubstr("TYPE:VOD"));
  EXPECT_THAT(
      build_vod_playlist(get_head(), {.is_start_fixed = false}),
      testing::AllOf(testing::Not(testing::HasSubstr("TYPE")), testing::EndsWith("ENDLIST\n")));
}

TEST_F(LivePlaylistsTest, AFeedThatARevocationKeepsEndsWithAnyFirstVersion) {
  follow_playlist(2s);
  revoke_key(*get_head(), camera->get_segment_count());
  EXPECT_THAT(follow_playlist(8s), testing::EndsWith("ENDLIST\n"));
  EXPECT_THAT(fetch_playlist(gateway, 1), testing::EndsWith("ENDLIST\n"));
}

TEST_F(LivePlaylistsTest, APhonesGatewayFollowsAThiefAndTheReturnOfTheFirstCamera) {
  PlaylistGateway phone_gateway(mesh.get_node(phone));
  reload_playlist(phone_gateway);
  const auto thief = start_camera(spare_node, 5s);
  expect_live_playlist(reload_playlist(phone_gateway));
  revoke_key(*get_head());
  // The thief's segments have taken the numbers up to the first camera's live edge.
  EXPECT_THAT(reload_playlist(phone_gateway), testing::Not(testing::HasSubstr("ENDLIST")));
  mesh.run_for(2 * kSegmentDuration);
  expect_live_playlist(reload_playlist(phone_gateway));
}

TEST_F(LivePlaylistsTest, OtherRequestsDoNotEvictATimelineThatIsInUse) {
  follow_playlist(2s);
  const auto thief = start_camera(spare_node, 100ms);
  follow_playlist(10s);
  revoke_key(*get_head());
  follow_playlist(2s);
  for (std::uint64_t version = 1; version <= 2 * kMaxFeedCount; ++version)
    fetch_playlist(gateway, version);
  expect_live_playlist(reload_playlist(gateway));
}

}  // namespace
}  // namespace ridgecast::gateway
